package org.reachline.cluster.export;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import org.jspecify.annotations.Nullable;
import org.reachline.check.export.parquet.StretchWriter;

/** A node's answer to a {@link StretchRequest}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
public sealed interface StretchReply {
    /** Ask again. */
    @JsonTypeName("Working")
    record Working() implements StretchReply {}

    @JsonTypeName("Loaded")
    record Loaded() implements StretchReply {}

    /** The next bytes of the two files. The last of them come with the content. */
    @JsonTypeName("Bytes")
    @SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
    record Bytes(byte[] bytes, boolean ofStates, StretchWriter.@Nullable Content content) implements StretchReply {}

    /** The node takes no part in this export, or no longer. */
    @JsonTypeName("Declined")
    record Declined(String cause) implements StretchReply {}
}
