package org.reachline.explore.forward;

import java.util.Deque;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.tables.Grouping;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.TableStretch;
import org.reachline.explore.tables.Visits;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;

/** What one thread does with a few markings at a time: it expands and counts their states, and looks for goals among them. */
final class Expander {
    /** Work is counted in words of new nodes. A visit and a move cost about this much besides. */
    private static final int WORK_PER_VISIT = 4;

    private static final int WORK_PER_MOVE = 2;

    final SetGraph graph;
    final Visits visits;
    final StateSets sources;
    final Moves moves;
    final GoalWatch goals;
    final CountingPlan counting;
    final WorkMeter meter = new WorkMeter();

    /** How many markings it should be given next. */
    int atOnce = 1;

    private final ClockSets clockSets;
    private final Grouping grouping;
    private final GrowthWatch growth;
    private final long workAtOnce;
    private @Nullable TableStretch uncounted;

    Expander(SetGraph graph, MarkingStore store, Visits visits, GrowthWatch growth, long workAtOnce) {
        this.graph = graph;
        this.visits = visits;
        this.growth = growth;
        this.workAtOnce = workAtOnce;
        clockSets = graph.sets().store();
        grouping = store.grouping;
        sources = visits.fresh;
        moves = graph.newMoves();
        goals = new GoalWatch(graph, sources);
        counting = new CountingPlan(graph, goals, store, visits.counts);
    }

    /** Some markings have just been visited. */
    void findMoves() {
        if (!visits.firstVisits.isEmpty()) {
            goals.seeMarkings(visits.firstVisits);
            // Only finitely many markings lie below any bound, so a sample of them shows growth.
            growth.see(graph, sources, visits.firstVisits.getInt(0));
        }
        graph.findMoves(sources, moves);
        grouping.setHashes(sources, visits.freshGroups);
    }

    void expand(BiConsumer<StateSets, Moves> takeImages) {
        boolean counts = counting.chooseEarly(sources);
        graph.findImages(sources, moves);
        if (counts) {
            counting.countExpanded(sources, moves);
        }
        takeImages.accept(sources, moves);
    }

    /** Ends so many visits, which began at some {@link ClockSets#work}. Returns their work. */
    long finish(int count, long before) {
        goals.seekDeadlocks();
        counting.recordRepetition((clockSets.work() - before) * (count - visits.firstVisits.size()) / count);
        long work = adapt(count, clockSets.work() - before);
        meter.record(visits.shards, count, work);
        return work;
    }

    /** After the search, counts a few markings of some stretches. Returns the work, or 0 if none was left. If they are {@code unseen}, it seeks all goals among them. */
    long countSome(Deque<TableStretch> stretches, @Nullable MarkingLister lister, boolean unseen) {
        sources.size = 0;
        while (sources.size < atOnce && (uncounted != null || (uncounted = stretches.poll()) != null)) {
            if (uncounted.advance(clockSets)) {
                visits.freshGroups[sources.size] = uncounted.group;
                sources.add(uncounted.table.cells, uncounted.slot, uncounted.visited());
            } else {
                uncounted = null;
            }
        }
        return sources.size == 0 ? 0 : countSources(lister, unseen);
    }

    /** Leaves the rest of its stretch to whichever thread goes on. */
    void pauseCounting(Deque<TableStretch> stretches) {
        if (uncounted != null) {
            stretches.push(uncounted);
            uncounted = null;
        }
    }

    private long countSources(@Nullable MarkingLister lister, boolean unseen) {
        long before = clockSets.work();
        graph.findMoves(sources, moves);
        grouping.setHashes(sources, visits.freshGroups);
        clockSets.prefetch(sources.sets, sources.size);
        if (unseen) {
            goals.seeAll();
        }
        if (counting.choose(sources)) {
            counting.count(sources, moves);
        }
        for (int index = 0; index < sources.size; index++) {
            goals.seekStandstill(index);
            if (lister != null) {
                lister.addIfAtRest(graph, sources, index);
            }
        }
        return adapt(sources.size, clockSets.work() - before);
    }

    /** Chooses how many markings to take next, after some have made nodes of so many words. Returns their work. */
    long adapt(int count, long words) {
        long work = words + (long) WORK_PER_VISIT * count + (long) WORK_PER_MOVE * moves.size;
        atOnce = Math.clamp(workAtOnce * count / work, 1, Math.min(2 * atOnce, sources.capacity()));
        return work;
    }
}
