package org.reachline.check.job;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.Replay;

/**
 * Decides the built-in properties and denied warnings that a count has left in doubt, by putting them as claims to further
 * tasks. Either method judges those on the sets of all states. Not thread-safe.
 *
 * <p>A time lock or a cycle lies within one configuration, so its part is asked, once for each entry. A standstill depends
 * on all that can follow it, so the whole model is.
 */
final class OpenFaults {
    private final ParsedModel parsed;
    private final Model model;
    private final TraceBudget traces;
    private final Map<UndecidedProperty, Witness> witnesses = new LinkedHashMap<>();
    private final Map<Integer, List<Integer>> cycles = new HashMap<>();
    private final Map<UndecidedProperty, String> unanswered = new TreeMap<>(
            Comparator.comparing(UndecidedProperty::what).thenComparingInt(UndecidedProperty::configuration));

    OpenFaults(ParsedModel parsed, TraceBudget traces) {
        this.parsed = parsed;
        this.traces = traces;
        model = ModelPart.withInvariants(parsed.model(), _ -> List.of());
    }

    /** Takes the groups by which the model was counted, and all their entries. */
    List<FollowUps.Question> questions(List<UndecidedProperty> doubts, KeepGroups groups, List<Integer> entries) {
        ListMultimap<Boolean, UndecidedProperty> byReach =
                Multimaps.index(doubts, doubt -> doubt.fault() == Claim.Fault.STANDSTILL);
        return Stream.concat(
                        entries.stream().flatMap(entry -> question(byReach.get(false), groups, entry).stream()),
                        question(byReach.get(true), new KeepGroups(model, true), model.initial()).stream())
                .toList();
    }

    /** Returns the paths to the time locks and standstills that were found. */
    Collection<Witness> witnesses() {
        return witnesses.values();
    }

    /** Answers as a {@link org.reachline.semantics.warning.CycleSample} does. */
    Optional<List<Integer>> cycleIn(int configuration) {
        return Optional.ofNullable(cycles.get(configuration));
    }

    /** Returns the doubts that remain, each with its cause. */
    Map<UndecidedProperty, String> remaining() {
        return Maps.filterKeys(
                unanswered,
                doubt -> doubt.fault() == Claim.Fault.ZERO_TIME_CYCLE
                        ? !cycles.containsKey(doubt.configuration())
                        : !witnesses.containsKey(doubt));
    }

    private Optional<FollowUps.Question> question(List<UndecidedProperty> doubts, KeepGroups groups, int entry) {
        Set<Integer> reached = Set.copyOf(groups.closureWithinGroup(Set.of(entry)));
        List<UndecidedProperty> asked = doubts.stream()
                .filter(doubt -> reached.contains(doubt.configuration()))
                .toList();
        if (asked.isEmpty()) {
            return Optional.empty();
        }
        Set<UndecidedProperty> open = new HashSet<>(asked);
        return Optional.of(new FollowUps.Question(
                () -> ModelPart.asking(
                        model, groups, entry, asked.stream().map(this::claim).toList()),
                answer -> Streams.forEachPair(asked.stream(), answer.verdicts().stream(), (doubt, verdict) -> {
                    if (!verdict.equals(Verdict.UNDECIDED)) {
                        take(doubt, entry, verdict);
                        open.remove(doubt);
                    }
                }),
                cause -> open.forEach(doubt -> unanswered.putIfAbsent(doubt, cause))));
    }

    private Claim claim(UndecidedProperty doubt) {
        return new Claim.Free(
                doubt.fault(),
                in(index -> index == doubt.configuration()),
                in(index -> doubt.fault() == Claim.Fault.STANDSTILL
                        && parsed.findingRules()
                                .isPlannedEnd(model.configurations().get(index).name())));
    }

    private StateFormula in(IntPredicate configurations) {
        return StateFormula.in(model.configurations().size(), configurations);
    }

    private void take(UndecidedProperty doubt, int entry, Verdict verdict) {
        if (verdict.holds()) {
            return;
        }
        Verdict.Trace trace = requireNonNull(verdict.trace());
        if (doubt.fault() == Claim.Fault.ZERO_TIME_CYCLE) {
            cycles.putIfAbsent(
                    doubt.configuration(), trace.path() == Witness.Path.WHOLE ? loopOf(trace, entry) : List.of());
        } else {
            Goal.Kind kind = doubt.fault() == Claim.Fault.TIME_LOCK ? Goal.Kind.TIME_LOCK : Goal.Kind.STANDSTILL;
            Goal goal = new Goal(kind, doubt.configuration(), 0);
            witnesses.computeIfAbsent(doubt, _ -> traces.admit(new Witness(goal, entry, trace.moves(), trace.path())));
        }
    }

    /** Returns the transitions of a loop, once the plain interpreter has replayed it. */
    private List<Integer> loopOf(Verdict.Trace trace, int entry) {
        Interpreter interpreter = new Interpreter(model);
        Replay lead =
                interpreter.replay(State.declared(model, entry), trace.moves().subList(0, trace.loop()));
        Set<Integer> fired = new TreeSet<>();
        State state = lead.end();
        for (Move move : trace.moves().subList(trace.loop(), trace.moves().size())) {
            checkState(interpreter.longestWait(state) == 0, "time can pass in a cycle that is said to take none");
            fired.addAll(((Move.Fire) move).transitions());
            state = interpreter.follow(state, move).orElseThrow();
        }
        checkState(lead.complete() && state.equals(lead.end()), "a cycle that takes no time does not replay");
        return List.copyOf(fired);
    }
}
