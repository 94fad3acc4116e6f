package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * States on their way from one owner to another, both named by their indexes, or in a file.
 *
 * @param sequence how many batches the sender has made for that owner before, in this epoch
 * @param plainLength the length of the content before it was compressed, or 0 if it was not
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Batch(int owner, int sender, int sequence, int plainLength, byte[] content) {
    /** Stands for a file, or for a worker that owns nothing. */
    public static final int NO_OWNER = -1;

    public Batch(int plainLength, byte[] content) {
        this(NO_OWNER, NO_OWNER, 0, plainLength, content);
    }

    public Batch addressed(int to, int from, int number) {
        return new Batch(to, from, number, plainLength, content);
    }
}
