package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.reachline.explore.shard.RoundWork;

/**
 * What some owners say of one round. From that of all of them, each decides alike how to go on.
 *
 * @param mostWork the most that any of them did
 * @param collect whether any wants to collect its garbage
 * @param holds the most times that any has been told to hold
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record RoundSummary(RoundWork mostWork, boolean collect, int holds) {
    public static final RoundSummary NONE = new RoundSummary(RoundWork.NONE, false, 0);

    public RoundSummary and(RoundSummary other) {
        return new RoundSummary(mostWork.max(other.mostWork), collect || other.collect, Math.max(holds, other.holds));
    }
}
