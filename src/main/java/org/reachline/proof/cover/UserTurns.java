package org.reachline.proof.cover;

/**
 * A lemma on some users of a shared station: once the turn of one has ended by a step, it has none for some time. So if as many turns have ended within
 * a wait as there are users, and one is under way, then some user has come again, and the wait is at least that old.
 *
 * @param underWay the fact that one of them has a turn, or {@link CoverQuery#NONE} for no lemma. Each marking tells whether it holds.
 */
public record UserTurns(int underWay, int users, int leastPause) {
    public static final UserTurns NONE = new UserTurns(CoverQuery.NONE, 0, 0);

    /** Returns the number of turns that have ended after a move, up to that of the users. */
    int endedAfter(int ended, CoverGraph graph, int source, CoverMove move, int target) {
        return ended < users && move.change() == null && graph.holds(underWay, source) && !graph.holds(underWay, target)
                ? ended + 1
                : ended;
    }

    boolean allow(int ended, CoverGraph graph, int marking, int age) {
        return users == 0 || ended < users || !graph.holds(underWay, marking) || age >= leastPause;
    }
}
