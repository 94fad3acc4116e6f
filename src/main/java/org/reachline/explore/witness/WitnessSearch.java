package org.reachline.explore.witness;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.reachline.explore.witness.ReachedMarkings.NONE;
import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.FoundPaths;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.step.Nets;
import org.reachline.states.symbolic.ClockSetKind;
import org.reachline.states.symbolic.MarkingExpansion;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * Searches forwards, with sets of clock values, until it has a path to each of some goals. One thread uses it at a time.
 *
 * <p>It would visit every state in the end, but the {@link SearchOrder} makes that very rare.
 */
final class WitnessSearch implements AutoCloseable {
    private static final int STEPS_PER_SLICE = 256;

    private final MemoryAccount memory;
    private final SetGraph graph;
    private final ReachedMarkings markings;
    private final VisitLog log;
    private final SearchOrder order;
    private final PathBuilder paths;

    private final Map<Goal, Sighting> wanted = new LinkedHashMap<>();
    private final Set<Goal.Kind> kinds = EnumSet.noneOf(Goal.Kind.class);
    private final FoundPaths found;

    /** The goals that a visit has met, and whose paths are not yet begun. */
    private final Queue<Reached> reached = new ArrayDeque<>();

    private MarkingExpansion expansion;
    private PathBuilder.@Nullable Walk walk;

    // How many visits have been looked through for all wanted goals, and how many there were when goals were last
    // added.
    private int examined;
    private int visitsWhenJoined;

    // The end of the latest walk, and what it gave.
    private @Nullable Reached walked;
    private @Nullable Witness latest;

    /** No deeper goal would keep its trace. */
    private long deepest;

    private boolean cutOff;

    private record Reached(Goal goal, int visit) {
        /** Every state of a visit meets the goals that speak only of its marking. */
        boolean sharesPathWith(Reached other) {
            return visit == other.visit && goal.kind() == Goal.Kind.INVARIANT && other.goal.kind() == goal.kind();
        }
    }

    /** Each sighting is of a reachable state. Throws {@link org.reachline.platform.failure.NoVerdictException} without memory. */
    WitnessSearch(Task task, List<Sighting> sightings, MemoryPool pool, int mostMoves) {
        found = new FoundPaths(mostMoves);
        deepest = mostMoves;
        sightings.forEach(this::want);
        memory = new MemoryAccount(pool);
        try {
            Nets nets = new Nets(task);
            graph = new SetGraph(new MarkingCodec(nets, MarkingCodec.WIDEST), ClockSetKind.suiting(nets), memory);
            markings = new ReachedMarkings(graph, memory);
            log = new VisitLog(memory);
            order = new SearchOrder(graph.codec(), markings, memory);
            expansion = new MarkingExpansion(graph, wanted::containsKey);
            paths = new PathBuilder(graph, markings, log, expansion);
            task.entries().forEach(entry -> graph.entry(entry, (key, set) -> offer(VisitLog.NONE, key, key, set)));
        } catch (RuntimeException | Error failure) {
            memory.close();
            throw failure;
        }
    }

    /** Returns the witnesses so far. */
    List<Witness> found() {
        return found.list();
    }

    boolean finished() {
        return wanted.isEmpty() && reached.isEmpty() && walk == null;
    }

    /** Seeks further goals too, unless it tells that it does not. Each time costs a look through all its visits. */
    boolean join(List<Sighting> sightings) {
        if (cutOff || log.size() <= visitsWhenJoined + visitsWhenJoined / 4) {
            return false;
        }
        visitsWhenJoined = log.size();
        sightings.forEach(this::want);
        limitDepth();
        expansion = new MarkingExpansion(graph, wanted::containsKey);
        examined = 0;
        return true;
    }

    private void want(Sighting sighting) {
        kinds.add(sighting.goal().kind());
        wanted.put(sighting.goal(), sighting);
    }

    long visits() {
        return log.size();
    }

    /** Does a bounded amount of work. */
    void advance() {
        for (int steps = 0; steps < STEPS_PER_SLICE && !finished(); steps++) {
            Interruption.poll();
            graph.sets().collectIfDue(markings.size(), keep -> {
                markings.update(keep);
                log.update(keep);
            });
            if (walk != null) {
                Goal.Kind kind = requireNonNull(walked).goal().kind();
                walk.stepBack(found.mostMoves(kind), found.mostFirings(kind)).ifPresent(this::endWalk);
            } else if (!reached.isEmpty()) {
                beginWalk(reached.remove());
            } else if (examined < log.size()) {
                examineNext();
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
            wanted.keySet().forEach(goal -> leaveOutTrace(goal, deepest + 1));
            wanted.clear();
        }
    }

    private void visit(int marking) {
        int arrival = markings.lastArrival(marking);
        int depth = log.arrival(arrival).depth();
        int fresh = markings.visit(marking);
        cutOff |= depth > deepest;
        if (depth > deepest || fresh == EMPTY) {
            return;
        }
        int visit = log.add(new VisitLog.Visit(marking, fresh, arrival, depth));
        int[] key = markings.key(marking);
        examineNext();
        expansion.expand((target, set) -> offer(visit, key, target, set));
    }

    /** Opens a visit, and notes the goals that it meets. */
    private void examineNext() {
        VisitLog.Visit visit = log.visit(examined);
        for (Goal goal :
                expansion.open(markings.key(visit.marking()), visit.set()).goalsMet()) {
            if (wanted.remove(goal) != null) {
                reached.add(new Reached(goal, examined));
            }
        }
        examined++;
    }

    private void beginWalk(Reached end) {
        int depth = log.visit(end.visit()).depth();
        if (depth > found.mostMoves(end.goal().kind())) {
            leaveOutTrace(end.goal(), depth);
        } else if (walked != null && latest != null && walked.sharesPathWith(end)) {
            endWalk(new Witness(end.goal(), latest.entry(), latest.moves(), latest.path()));
        } else {
            walked = end;
            walk = paths.begin(end.goal(), end.visit());
        }
    }

    private void endWalk(Witness witness) {
        walk = null;
        latest = witness;
        found.add(witness);
        limitDepth();
    }

    private void limitDepth() {
        deepest = kinds.stream().mapToLong(found::mostMoves).max().orElseThrow();
    }

    private void leaveOutTrace(Goal goal, long leastMoves) {
        found.add(Witness.untraced(goal, Witness.Path.lackingRoom(leastMoves, 0)));
    }

    private void offer(int parent, int[] source, int[] target, int set) {
        int marking = markings.intern(target);
        boolean wasIdle = !markings.isPending(marking);
        markings.offer(marking, set, log.arrive(parent, markings.lastArrival(marking)));
        if (wasIdle) {
            order.add(marking, target, source);
        }
    }

    @Override
    public void close() {
        memory.close();
    }
}
