package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.decide.Witnesses;
import org.reachline.model.Model;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;

/**
 * Turns witnesses into the counterexamples of one result, but only after the plain interpreter has replayed them. The
 * shortest keep their traces, as far as the result has room. One whose replay is interrupted is left out. Use once.
 *
 * <p>An exit keeps nothing, so it leads to the declared marking from which the next witness starts. Each witness is
 * therefore replayed on its own and once, however many counterexamples pass through it.
 */
final class Counterexamples {
    private final Model model;
    private final Witnesses witnesses;
    private final BuiltInProperties properties;
    private final Map<Integer, Witness> lastExits;
    private final Map<Integer, Trace> tracesToEntries = new HashMap<>();

    Counterexamples(Witnesses witnesses, BuiltInProperties properties, Routes routes) {
        this.witnesses = witnesses;
        this.properties = properties;
        model = witnesses.model();
        lastExits = routes.lastExits();
        tracesToEntries.put(model.initial(), Trace.EMPTY);
    }

    /**
     * Returns a counterexample for each goal of some findings, whose entries are confirmed. They are in the order of
     * their configurations, in each with the deadlock first and then the violations by name.
     *
     * @param room all other traces of the result have asked for it
     * @throws IllegalStateException if a path is none, or does not end as its witness claims
     */
    Map<Goal, Counterexample> of(List<Witness> findings, TraceRoom room) {
        List<Map.Entry<Goal, Trace>> traces = new ArrayList<>();
        findings.forEach(finding -> traces.add(Map.entry(finding.goal(), extend(traceTo(finding.entry()), finding))));
        Comparator<Goal> reported = Comparator.comparingInt(Goal::configuration)
                .thenComparing(Goal::kind)
                .thenComparing(this::nameOf)
                .thenComparingInt(Goal::index);
        traces.sort(Comparator.<Map.Entry<Goal, Trace>>comparingLong(
                        entry -> entry.getValue().length())
                .thenComparing(Map.Entry::getKey, reported));
        Map<Goal, Trace> shortest = new LinkedHashMap<>();
        traces.forEach(entry -> shortest.putIfAbsent(entry.getKey(), entry.getValue()));
        shortest.forEach((goal, trace) -> {
            if (properties.isPlannedEnd(goal)) {
                room.askForWhatIsLeft(trace);
            } else {
                room.ask(trace);
            }
        });
        Map<Goal, Counterexample> found = new TreeMap<>(reported);
        shortest.forEach((goal, trace) -> found.put(goal, name(goal, room.holds(trace) ? trace.entries() : null)));
        return found;
    }

    private Counterexample name(Goal goal, @Nullable List<Counterexample.Entry> trace) {
        Counterexample.Kind kind = goal.kind() == Goal.Kind.DEADLOCK
                ? Counterexample.Kind.DEADLOCK
                : goal.kind() != Goal.Kind.INVARIANT || properties.lossAt(goal).isPresent()
                        ? Counterexample.Kind.PROPERTY
                        : Counterexample.Kind.INVARIANT;
        return new Counterexample(
                        kind,
                        kind == Counterexample.Kind.INVARIANT ? nameOf(goal) : null,
                        kind == Counterexample.Kind.PROPERTY ? nameOf(goal) : null,
                        model.configurations().get(goal.configuration()).name(),
                        trace == null ? List.of() : trace,
                        trace == null ? TraceRoom.LEFT_OUT : null)
                .withUnit(model.unit());
    }

    private String nameOf(Goal goal) {
        if (goal.kind() == Goal.Kind.STANDSTILL) {
            return Allowance.NO_STANDSTILL.word();
        }
        if (goal.kind() == Goal.Kind.TIME_LOCK) {
            return Allowance.NO_TIME_LOCK.word();
        }
        return goal.kind() == Goal.Kind.INVARIANT
                ? model.configurations()
                        .get(goal.configuration())
                        .invariants()
                        .get(goal.index())
                        .name()
                : "";
    }

    Trace traceTo(int entry) {
        Deque<Integer> unknown = new ArrayDeque<>();
        int known = entry;
        while (!tracesToEntries.containsKey(known)) {
            unknown.push(known);
            known = requireNonNull(lastExits.get(known)).entry();
        }
        Trace trace = requireNonNull(tracesToEntries.get(known));
        for (int next : unknown) {
            trace = extend(trace, requireNonNull(lastExits.get(next)));
            tracesToEntries.put(next, trace);
        }
        return trace;
    }

    private Trace extend(Trace start, Witness witness) {
        return Interruption.unlessInterrupted(() -> {
                    witnesses.verify(witness);
                    return start.followedBy(witness, model);
                })
                .orElseGet(() -> start.followedBy(witness.withoutMoves(), model));
    }
}
