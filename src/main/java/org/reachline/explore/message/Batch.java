package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * States on their way to their owner.
 *
 * @param credit how many states the sender has taken in from the receiver, in all
 * @param parents where the states' parents lie, or {@link Slice#RESTORED}
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Batch(int from, int to, long credit, Slice parents, int count, byte[] states) {}
