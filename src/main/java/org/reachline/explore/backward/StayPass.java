package org.reachline.explore.backward;

import static org.reachline.model.Claim.LeadsTo.NO_LIMIT;
import static org.reachline.states.clocks.Sets.EMPTY;

import org.reachline.explore.shard.SetOrder;
import org.reachline.property.MoveFilter;
import org.reachline.property.ReachableSets;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.WaitEffect;

/**
 * Finds how long each state can stay within a set, as {@link org.reachline.states.clocks.ClockSets timed} sets. A larger time
 * for a state is news. For the shortest stays, the time is what a stay leaves of {@link ReachableSets#LONGEST_STAY}.
 */
final class StayPass extends BackwardPass {
    /** A search with a limit gives up after this many turns for each marking, since a limit may be very far off. */
    private static final int MOST_TURNS_PER_MARKING = 32;

    /** An owner with few markings may have more than its share of the turns. */
    private static final int SPARE_TURNS = 1_024;

    /** Stays without a bound keep coming back, so it is enough to hold some of the news to the limit. */
    private static final int TURNS_PER_CHECK = 16;

    /**
     * A brief search may do so much {@link ClockSets#work} for each marking. Only news for a marking that has had a turn count, since
     * those are what a cycle brings.
     */
    private static final int BRIEF_WORK_PER_MARKING = 64;

    /** Where many markings share small sets, memos answer most moves, which take their time all the same. */
    private static final int LEAST_WORK_PER_MOVE = 24;

    /** The owners divide so much more, which pays for the sets that are then shared. */
    private static final int SPARE_WORK = 1 << 20;

    private final StateColumn within;
    private final StateColumn ends;
    private final long limit;
    private final boolean brief;
    private final WaitEffect waits;

    /** The time of a stay that has ended. */
    private final long ended;

    private final SetColumn stays = newColumn();

    private long turnsAllowed = SPARE_TURNS;
    private long workAllowed;
    private long work;
    private boolean givenUp;

    /** See {@link SetOrder.Stays}. */
    StayPass(
            Ground ground,
            StateColumn within,
            StateColumn ends,
            MoveFilter moves,
            boolean longest,
            long limit,
            boolean brief) {
        super(ground, moves, within);
        this.limit = limit;
        this.brief = brief;
        workAllowed = (long) (SPARE_WORK * ground.share());
        this.ends = ends;
        this.within = within;
        waits = longest ? WaitEffect.ADDS : WaitEffect.SUBTRACTS;
        ended = longest ? 0 : ReachableSets.LONGEST_STAY;
    }

    @Override
    void begin(int marking) {
        int inside = within.get(marking);
        int ending = ends.get(marking);
        turnsAllowed += inside != EMPTY ? MOST_TURNS_PER_MARKING : ending != EMPTY ? 1 : 0;
        workAllowed += inside != EMPTY ? BRIEF_WORK_PER_MARKING : 0;
        givenUp |= limit != NO_LIMIT && inside != EMPTY && preimages.atRest(inside, markings.shapeOf(marking)) != EMPTY;
        offer(marking, ending == EMPTY ? EMPTY : preimages.withTime(ending, ended, waits));
        LinkLists leaving = markings.leaving();
        for (int at = leaving.first(marking); inside != EMPTY && at < leaving.limit(marking); at++) {
            int label = leaving.label(at);
            if (!takes(label) && !preimages.isSwitch(effectOf(label))) {
                offer(
                        marking,
                        preimages.timedSources(inside, markings.shapeOf(marking), effectOf(label), ended, waits));
            }
        }
    }

    @Override
    int skipScans(int marking, int states) {
        return clockSets.union(states, idleScans.leadingInto(marking, states, within::get));
    }

    @Override
    int accept(int marking, int states) {
        if (limit != NO_LIMIT && !givenUp && --turnsAllowed % TURNS_PER_CHECK == 0) {
            givenUp = turnsAllowed <= 0 || preimages.longestTime(states) > limit;
        }
        if (givenUp) {
            return EMPTY;
        }
        return addTimed(stays, marking, states);
    }

    @Override
    void follow(int source, int effect, int target, int news) {
        // Slices share their clockSets, so only differences within a turn are this pass's own.
        long before = clockSets.work();
        offer(source, preimages.sources(within.get(source), markings.shapeOf(source), effect, news, waits));
        long cost = clockSets.work() - before;
        if (brief && stays.get(source) != EMPTY) {
            work += Math.max(cost, LEAST_WORK_PER_MOVE);
            givenUp |= work > workAllowed;
        }
    }

    @Override
    int result(int marking) {
        return givenUp ? EMPTY : stays.get(marking);
    }
}
