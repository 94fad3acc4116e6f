package org.reachline.explore.forward;

import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.reachline.explore.shard.RoundWork;
import org.reachline.explore.tables.SharedFrontier;
import org.reachline.explore.tables.SharedOffers;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.StateSets;

/** One thread's part in the bursts of a {@link SearchTeam}. */
final class TeamMember {
    final Expander expander;
    final MemoryAccount memory;

    /** What it did in the last burst. */
    RoundWork work = RoundWork.NONE;

    /** Closing the account frees all that only this member uses. */
    TeamMember(Expander expander, MemoryAccount memory) {
        this.expander = expander;
        this.memory = memory;
    }

    /** Searches until the burst is over, or should be. */
    void search(SharedFrontier frontier, SharedFrontier.Port port, SharedOffers offers, BooleanSupplier shouldEnd) {
        BiConsumer<StateSets, Moves> takeImages = offers::offer;
        work = RoundWork.NONE;
        port.enter();
        try {
            for (int count; (count = port.take(expander.atOnce)) > 0; ) {
                work = work.plus(visit(port, count, takeImages));
                if (shouldEnd.getAsBoolean() || offers.lacksRoom()) {
                    frontier.stop();
                }
            }
        } finally {
            frontier.stop();
        }
    }

    private RoundWork visit(SharedFrontier.Port port, int count, BiConsumer<StateSets, Moves> takeImages) {
        long before = expander.graph.sets().store().work();
        expander.visits.visit(port);
        expander.findMoves();
        expander.expand(takeImages);
        long done = expander.finish(count, before);
        long first = done * expander.visits.firstVisits.size() / count;
        return new RoundWork(first, done - first);
    }
}
