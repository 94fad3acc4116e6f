package org.reachline.states.part;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * Names a stored part by its content, and tells what a reader must know before it loads it.
 *
 * @param digest the SHA-256 of its bytes
 * @param states see {@link GraphPart#states}
 * @param branches those of all its nodes
 * @param widths those of {@link MarkingKeys} that have room for its markings
 */
@SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
public record PartName(
        String digest,
        int configuration,
        long states,
        int markings,
        int branches,
        int[] widths,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ofZones) {}
