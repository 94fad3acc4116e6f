package org.reachline.cluster.export;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import org.jspecify.annotations.Nullable;

/** A node's answer to a {@link StretchRequest}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
public sealed interface StretchReply {
    /** Ask again. */
    @JsonTypeName("Working")
    record Working() implements StretchReply {}

    @JsonTypeName("Loaded")
    record Loaded() implements StretchReply {}

    /** The next bytes of the three files, which count from 0. The last of them come with the number of edges. */
    @JsonTypeName("Bytes")
    @SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
    record Bytes(byte[] bytes, int file, @Nullable Long edges) implements StretchReply {}

    /** The node takes no part in this export, or no longer. */
    @JsonTypeName("Declined")
    record Declined(String cause) implements StretchReply {}
}
