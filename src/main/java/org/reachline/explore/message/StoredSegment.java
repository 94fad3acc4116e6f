package org.reachline.explore.message;

import java.util.List;
import com.fasterxml.jackson.annotation.JsonFormat;

/** A segment, the attempt that wrote it, and the names of the nodes on which it is synced. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record StoredSegment(long number, long attempt, int count, List<String> holders) {}
