package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/** A segment, the attempt that wrote it, the CRC-32C of its bytes, and the names of the nodes on which it is synced. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record StoredSegment(long number, long attempt, int count, int checksum, List<String> holders) {}
