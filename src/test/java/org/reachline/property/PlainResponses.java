package org.reachline.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Switch;
import org.reachline.model.task.Verdict;
import org.reachline.property.ListedGraph.Arc;

/** The yardstick for one {@code leads to}. It goes forwards from the trigger, as the manual does. */
final class PlainResponses {
    private static final long NEVER = Long.MAX_VALUE;

    private final ListedGraph graph;
    private final Claim.LeadsTo claim;
    private final Set<State> triggered;
    private final Set<State> answered;
    private final Set<State> starts = new HashSet<>();
    private final Set<State> waiting;

    /** All ways from the waiting states, and those of them after which the wait goes on. */
    private final List<Arc> ways;

    private final List<Arc> goingOn;
    private boolean answersAtOnce;

    PlainResponses(ListedGraph graph, Claim.LeadsTo claim, Function<StateFormula, Set<State>> satisfying) {
        this.graph = graph;
        this.claim = claim;
        triggered = claim.trigger() instanceof Fires ? Set.of() : satisfying.apply(claim.trigger());
        answered = claim.endingStates().map(satisfying).orElse(Set.of());
        List<Arc> all = graph.states().stream()
                .filter(state -> claim.scope().covers(state.configuration()))
                .flatMap(state -> graph.ways(state).stream())
                .toList();
        starts.addAll(graph.where(this::begins));
        for (Arc arc : all.stream().filter(this::begins).toList()) {
            answersAtOnce |= answersItself(arc);
            if (!answersItself(arc)) {
                starts.add(arc.target());
            }
        }
        waiting = ListedGraph.reachedFrom(
                starts, all.stream().filter(this::goesOn).toList());
        ways = all.stream().filter(arc -> waiting.contains(arc.source())).toList();
        goingOn = ways.stream().filter(this::goesOn).toList();
    }

    Verdict verdict() {
        long least = answersAtOnce ? 0 : time(NEVER, Math::min);
        BigInteger shortest = claim.least() < 0 || least == NEVER ? null : BigInteger.valueOf(least);
        if (isMissing()) {
            return new Verdict(false, null, shortest, null);
        }
        boolean hasNoBound = waiting.stream().anyMatch(graph::atRest)
                || ListedGraph.components(goingOn).stream()
                        .flatMap(List::stream)
                        .anyMatch(arc -> arc.move().delay() > 0);
        long longest = hasNoBound ? NEVER : time(0, Math::max);
        return new Verdict(
                longest <= claim.limit() && least >= claim.least(),
                hasNoBound ? null : BigInteger.valueOf(longest),
                shortest,
                null);
    }

    private boolean isMissing() {
        Set<State> notOnlySwitching = ListedGraph.leadingTo(
                waiting.stream()
                        .filter(state -> graph.atRest(state)
                                || graph.ways(state).stream().anyMatch(arc -> progresses(arc) || !goesOn(arc)))
                        .toList(),
                goingOn);
        return !notOnlySwitching.containsAll(waiting)
                || waiting.stream().anyMatch(state -> graph.atRest(state) && graph.isFairToEndIn(state, claim.scope()))
                || graph.fairCycles(goingOn, claim.scope()).stream()
                        .flatMap(List::stream)
                        .anyMatch(PlainResponses::progresses);
    }

    /** A switch that ends the wait counts for the longest time, and not for the shortest. */
    private long time(long guess, LongBinaryOperator better) {
        Map<State, Long> times = new HashMap<>();
        waiting.forEach(state -> times.put(state, guess));
        for (boolean changed = true; changed; ) {
            changed = false;
            for (Arc arc : ways.reversed()) {
                long rest = goesOn(arc) ? times.get(arc.target()) : answers(arc) ? 0 : guess;
                long known = times.get(arc.source());
                long time = better.applyAsLong(
                        known, rest == NEVER ? NEVER : arc.move().delay() + rest);
                times.put(arc.source(), time);
                changed |= time != known;
            }
        }
        return starts.stream().mapToLong(times::get).reduce(guess, better);
    }

    /** The trace takes the slowest or the quickest response, or else waits through its loop or until it is at rest. */
    void checkTrace(Verdict verdict, List<Arc> path) {
        boolean late = verdict.value() != null && verdict.value().longValueExact() > claim.limit();
        boolean endless = isMissing() || (verdict.value() == null && claim.limit() != NEVER);
        int loop = verdict.trace().loop();
        assertThat(IntStream.rangeClosed(0, path.size())).anyMatch(position -> {
            Arc before = position == 0 ? null : path.get(position - 1);
            if (before != null && begins(before) && answersItself(before)) {
                return !late && !endless && position == path.size();
            }
            List<Arc> rest = path.subList(position, path.size());
            long waited = rest.stream().mapToLong(arc -> arc.move().delay()).sum();
            if (!(begins(before == null ? graph.initial : before.target()) || (before != null && begins(before)))) {
                return false;
            }
            if (endless) {
                return rest.stream().allMatch(this::goesOn)
                        && (loop < 0
                                ? graph.atRest(
                                        path.isEmpty()
                                                ? graph.initial
                                                : path.getLast().target())
                                : position <= loop);
            }
            return !rest.isEmpty()
                    && rest.subList(0, rest.size() - 1).stream().allMatch(this::goesOn)
                    && waited == (late ? verdict.value() : verdict.least()).longValueExact()
                    && (late || answers(rest.getLast()));
        });
        if (isMissing() && loop >= 0) {
            List<Arc> round = path.subList(loop, path.size());
            assertThat(graph.fairCycles(round, claim.scope())).as("a fair loop").containsExactly(round);
        }
    }

    private boolean begins(State state) {
        return claim.scope().judges(state.configuration()) && triggered.contains(state) && !answered.contains(state);
    }

    private boolean begins(Arc arc) {
        return claim.scope().judges(arc.source().configuration())
                && claim.trigger() instanceof Fires steps
                && arc.fires(steps);
    }

    private boolean answersItself(Arc trigger) {
        int configuration = trigger.source().configuration();
        Set<Integer> triggers =
                Set.copyOf(((Fires) claim.trigger()).transitions().get(configuration));
        boolean isCycle = claim.endingSteps()
                .filter(response ->
                        Set.copyOf(response.transitions().get(configuration)).equals(triggers))
                .isPresent();
        return isCycle ? answered.contains(trigger.target()) : answers(trigger);
    }

    private boolean answers(Arc arc) {
        return claim.endingSteps().filter(arc::fires).isPresent() || (!ends(arc) && answered.contains(arc.target()));
    }

    private boolean goesOn(Arc arc) {
        return !ends(arc) && !answers(arc);
    }

    private boolean ends(Arc arc) {
        if (!claim.scope().isLocal() || !(arc.move() instanceof Move.Reconfigure change)) {
            return false;
        }
        Model model = graph.interpreter.model();
        Switch taken = model.switches().get(change.switchIndex());
        Set<Integer> kept = taken.kept().stream().map(Switch.KeptPlace::source).collect(Collectors.toSet());
        Set<Integer> read = new HashSet<>();
        for (StateFormula side : List.of(claim.trigger(), claim.response())) {
            for (StateFormula part : side.parts().toList()) {
                if (part instanceof StateFormula.Marking marking) {
                    marking.formulas().get(taken.source()).places().forEach(read::add);
                } else if (part instanceof Fires steps) {
                    for (int transition : steps.transitions().get(taken.source())) {
                        model.configurations()
                                .get(taken.source())
                                .transitions()
                                .get(transition)
                                .touchedPlaces()
                                .forEach(read::add);
                    }
                }
            }
        }
        return kept.isEmpty() || !kept.containsAll(read) || !claim.scope().covers(taken.target());
    }

    private static boolean progresses(Arc arc) {
        return arc.isStep() || arc.move().delay() > 0;
    }
}
