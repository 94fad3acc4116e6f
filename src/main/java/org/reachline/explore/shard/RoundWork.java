package org.reachline.explore.shard;

import com.fasterxml.jackson.annotation.JsonFormat;

/** The work of a round on markings that were never expanded before, and on the others, in the unit of a {@link Sample}. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record RoundWork(long first, long repeated) {
    public static final RoundWork NONE = new RoundWork(0, 0);

    public RoundWork plus(RoundWork other) {
        return new RoundWork(first + other.first, repeated + other.repeated);
    }

    public RoundWork max(RoundWork other) {
        return new RoundWork(Math.max(first, other.first), Math.max(repeated, other.repeated));
    }
}
