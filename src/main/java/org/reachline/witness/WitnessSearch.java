package org.reachline.witness;

import static com.google.common.base.Preconditions.checkState;
import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.symbolic.RecordTable.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.reachline.semantics.Nets;
import org.reachline.shard.Sighting;
import org.reachline.symbolic.Layout;
import org.reachline.symbolic.MarkingKeys;
import org.reachline.symbolic.MarkingStore;
import org.reachline.symbolic.SetGraph;
import org.reachline.symbolic.StandstillFinder;
import org.reachline.task.Goal;
import org.reachline.task.MemoryAccount;
import org.reachline.task.MemoryPool;
import org.reachline.task.Task;
import org.reachline.task.Witness;

/**
 * Searches forwards, with sets of clock values, until it has a path to each of some goals. One thread uses it at a time.
 *
 * <p>It would visit every state in the end, but the {@link SearchOrder} makes that very rare.
 */
final class WitnessSearch implements AutoCloseable {
    private static final int STEPS_PER_SLICE = 256;

    private final MemoryAccount memory;
    private final SetGraph graph;
    private final MarkingStore markings;
    private final VisitLog log;
    private final SearchOrder order;
    private final PathBuilder paths;
    private final StandstillFinder standstills;
    private final Map<Goal, Sighting> wanted = new LinkedHashMap<>();
    private final List<Witness> found = new ArrayList<>();
    private final List<Goal> met = new ArrayList<>();
    private final IntArrayList key = new IntArrayList();
    private final IntArrayList moves = new IntArrayList();

    /** By a marking's tag: the last of its arrivals that are not yet visited. */
    private final IntArrayList lastArrivals = IntArrayList.of(VisitLog.NONE);

    /** The goals that a visit has met, and whose paths are not yet begun. */
    private final Queue<Reached> reached = new ArrayDeque<>();

    private PathBuilder.@Nullable Walk walk;
    private long movesLeft;
    private boolean cutOff;

    private record Reached(Goal goal, int visit) {}

    /** Each sighting is of a reachable state. Throws {@link org.reachline.task.NoVerdictException} without memory. */
    WitnessSearch(Task task, List<Sighting> sightings, MemoryPool pool, int mostMoves) {
        movesLeft = mostMoves;
        sightings.forEach(sighting -> wanted.put(sighting.goal(), sighting));
        memory = new MemoryAccount(pool);
        try {
            graph = new SetGraph(new MarkingKeys(new Nets(task)), memory);
            markings = new MarkingStore(graph, memory);
            log = new VisitLog(memory);
            order = new SearchOrder(graph.keys(), markings, memory);
            standstills = new StandstillFinder(graph);
            paths = new PathBuilder(graph, markings, log, standstills);
            task.entries()
                    .forEach(entry -> graph.entry(entry, (at, layout, set) -> offer(VisitLog.NONE, at, layout, set)));
        } catch (RuntimeException | Error failure) {
            memory.close();
            throw failure;
        }
    }

    /** Returns the witnesses so far. */
    List<Witness> found() {
        return List.copyOf(found);
    }

    boolean finished() {
        return wanted.isEmpty() && reached.isEmpty() && walk == null;
    }

    long visits() {
        return log.size();
    }

    /** Does a bounded amount of work. */
    void advance() {
        for (int steps = 0; steps < STEPS_PER_SLICE && !finished(); steps++) {
            log.collectIfDue(markings);
            if (walk != null) {
                walk.stepBack(movesLeft).ifPresent(this::endWalk);
            } else if (!reached.isEmpty()) {
                beginWalk(reached.remove());
            } else {
                visitNext();
            }
        }
    }

    private void visitNext() {
        int marking = order.next(wanted.values().iterator().next());
        if (marking != NONE) {
            visit(marking);
        } else {
            checkState(cutOff, "no path leads to a goal that was met");
            wanted.keySet().forEach(this::leaveOutTrace);
            wanted.clear();
        }
    }

    private void visit(int marking) {
        int arrival = lastArrivals.set(markings.tag(marking), VisitLog.NONE);
        int depth = log.arrival(arrival).depth();
        if (depth > movesLeft) {
            cutOff = true;
            markings.visit(marking);
            return;
        }
        int fresh = markings.visit(marking);
        if (fresh == EMPTY) {
            return;
        }
        order.expanded(marking);
        int visit = log.add(new VisitLog.Visit(marking, markings.layout(marking).id, fresh, arrival, depth));
        markings.readKey(marking, key);
        met.clear();
        markings.readMoves(marking, key, fresh, moves, met::add);
        Goal deadlock = new Goal(Goal.Kind.DEADLOCK, key.getInt(0), 0);
        if (wanted.containsKey(deadlock) && graph.anyDeadlock(moves, fresh)) {
            met.add(deadlock);
        }
        Goal standstill = new Goal(Goal.Kind.STANDSTILL, key.getInt(0), 0);
        if (wanted.containsKey(standstill)
                && standstills.find(key, markings.layout(marking), moves, fresh).isPresent()) {
            met.add(standstill);
        }
        graph.expand(key, moves, fresh, (target, layout, set) -> offer(visit, target, layout, set));
        for (Goal goal : met) {
            if (wanted.remove(goal) != null) {
                reached.add(new Reached(goal, visit));
            }
        }
    }

    private void beginWalk(Reached end) {
        if (log.visit(end.visit()).depth() > movesLeft) {
            leaveOutTrace(end.goal());
        } else {
            walk = paths.begin(end.goal(), end.visit());
        }
    }

    private void endWalk(Witness witness) {
        walk = null;
        found.add(witness);
        movesLeft -= witness.moves().size();
    }

    private void leaveOutTrace(Goal goal) {
        found.add(Witness.untraced(goal, Witness.Path.TOO_LONG));
    }

    private void offer(int parent, IntArrayList target, Layout layout, int set) {
        int marking = markings.intern(target);
        if (markings.tag(marking) == 0) {
            markings.setTag(marking, lastArrivals.size());
            lastArrivals.add(VisitLog.NONE);
        }
        boolean wasIdle = markings.pending(marking) == EMPTY;
        markings.offer(marking, layout, set);
        lastArrivals.set(markings.tag(marking), log.arrive(parent, lastArrivals.getInt(markings.tag(marking))));
        if (wasIdle) {
            order.add(marking, target, key);
        }
    }

    @Override
    public void close() {
        memory.close();
    }
}
