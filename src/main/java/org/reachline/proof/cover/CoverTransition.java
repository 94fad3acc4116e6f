package org.reachline.proof.cover;

import java.util.BitSet;
import java.util.List;
import org.reachline.model.Formula;
import org.reachline.model.Transition.Put;
import org.reachline.model.Transition.Take;

/**
 * A transition of a {@link CoverMode}. Its arcs and triggers mean what they do in a model.
 *
 * @param guard compares single places with numbers
 * @param option for an edge of an interface whose real step starts with a known transition that a path may choose, the index of that
 *     in {@link CoverMode#options}. Otherwise {@link #NO_OPTION}.
 * @param inputs for an edge of an interface, the {@link CoverMode#ports} whose events it takes
 */
public record CoverTransition(
        List<Take> takes,
        List<Put> puts,
        Formula guard,
        List<List<Integer>> triggers,
        boolean needsAllTriggers,
        Start start,
        Origin origin,
        int option,
        BitSet inputs) {
    public static final int NO_OPTION = -1;

    /** How the real step begins that a transition stands for. */
    public enum Start {
        /** With some other transition. */
        FORCED,
        /** With one transition that falls due. */
        DUE,
        /** With one {@code anytime} transition. */
        ANYTIME,
        /** With several transitions of one station, under concurrent firing. */
        SEVERAL
    }

    /** What a transition stands for. Only an exact one and a deadline are ever due. */
    public enum Origin {
        /** A real transition, where its guard surely holds. */
        EXACT,
        /** A real transition, where its guard depends on what the cover lacks. If it is forced, it may stay out of a step. */
        DOUBTFUL,
        /** A transition of a station that the cover lacks, without its places. If it is forced, it may stay out of a step. */
        OUTER,
        /** An edge of a station's interface. */
        EDGE,
        /** It never fires, and only stops time: where it is due, some real transition is. */
        DEADLINE
    }

    /** Returns a {@link Origin#DEADLINE}. */
    public static CoverTransition deadline(List<Take> takes, Formula guard) {
        return new CoverTransition(
                takes, List.of(), guard, List.of(), false, Start.DUE, Origin.DEADLINE, NO_OPTION, new BitSet());
    }

    boolean mayStayOut() {
        return start == Start.FORCED && (origin == Origin.DOUBTFUL || origin == Origin.OUTER);
    }
}
