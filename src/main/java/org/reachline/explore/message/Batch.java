package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * States on their way to the owner with an index.
 *
 * @param plainLength the length of the content before it was compressed, or 0 if it was not
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Batch(int owner, int plainLength, byte[] content) {}
