package org.reachline.tools.translate;

import static java.util.Objects.requireNonNull;
import static org.reachline.model.Transition.Take.INFINITY;
import static org.reachline.tools.translate.PeerSyntax.TCHECKER;
import static org.reachline.tools.translate.StepStatements.refuseUnless;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;

/**
 * One basic instance as a timed automaton, with a location for each of its markings and one clock, that of its marked
 * timed place. So TChecker sees where the clock does not matter, which keeps its zones few.
 */
final class InstanceAutomaton {
    private static final int MOST_LOCATIONS = 20_000;

    /** A marking. It is ripe once its delay is over and its transitions wait only for other instances. */
    private record Phase(Multiset<Integer> marking, boolean ripe) {}

    /** An edge between numbered locations, with the new values of the clock and the variables that it sets. */
    record Jump(int source, int target, String guard, Map<String, Integer> values) {}

    private final Configuration net;
    private final Instance instance;
    private final String name;
    private final boolean windows;
    private final Set<Integer> published;
    private final long[] stops;
    private final List<Phase> phases = new ArrayList<>();
    private final Map<Phase, Integer> numbers = new HashMap<>();
    private final List<Formula> awaited = new ArrayList<>(List.of(new Formula.Or(List.of())));

    /** Explores the instance alone. It keeps a copy of its {@code published} places in variables, for others to read. */
    InstanceAutomaton(Configuration net, Instance instance, String name, boolean windows, Set<Integer> published) {
        this.net = net;
        this.instance = instance;
        this.name = name;
        this.windows = windows;
        this.published = published;
        this.stops = net.clockStops();
        Multiset<Integer> marking = HashMultiset.create();
        instance.places()
                .forEach(place -> marking.add(place, net.places().get(place).tokens()));
        add(new Phase(marking, false));
        for (int next = 0; next < phases.size(); next++) {
            Phase phase = phases.get(next);
            able(phase).forEach(transition -> add(after(phase, transition)));
            if (ripens(phase)) {
                add(new Phase(phase.marking(), true));
            }
        }
    }

    String name() {
        return name;
    }

    List<Integer> transitions() {
        return instance.transitions();
    }

    /** Returns the conditions that make a step due. The variable {@link #awaitedIndex} says which one counts. */
    List<Formula> awaited() {
        return awaited;
    }

    String awaitedIndex() {
        return "w" + name;
    }

    Map<String, Integer> initialValues() {
        return values(phases.getFirst());
    }

    List<String> declarations() {
        List<String> lines = new ArrayList<>(List.of("process:" + name));
        if (instance.places().stream().anyMatch(place -> stops[place] > 0)) {
            lines.add("clock:1:x" + name);
        }
        for (Phase phase : phases) {
            boolean urgent =
                    able(phase).anyMatch(one -> one.spontaneous() && !isConditional(one) && dueAt(phase, one) == 0);
            lines.add("location:%s:l%s{%s%sinvariant:%s}"
                    .formatted(
                            name,
                            number(phase),
                            number(phase) == 0 ? "initial: : " : "",
                            urgent ? "urgent: : " : "",
                            bound(phase) == INFINITY ? "1" : "x" + name + "<=" + bound(phase)));
        }
        return lines;
    }

    List<Jump> firing(Transition transition) {
        return phases.stream()
                .filter(phase -> fits(phase, transition))
                .map(phase -> {
                    long earliest =
                            interval(phase, transition).map(Take::earliest).orElse(0L);
                    String guard =
                            TCHECKER.of(condition(transition)) + (earliest > 0 ? "&&x" + name + ">=" + earliest : "");
                    Phase target = after(phase, transition);
                    return jump(phase, target, guard, restarts(transition, target.marking()));
                })
                .toList();
    }

    /** Returns the loops by which the instance lets a step pass in which none of its triggered transitions can fire. */
    List<Jump> ignoring(List<Transition> triggered) {
        List<Jump> loops = new ArrayList<>();
        for (Phase phase : phases) {
            List<Transition> able =
                    triggered.stream().filter(one -> fits(phase, one)).toList();
            refuseUnless(able.size() <= 1, "two reactions of " + instance.path() + " to one step");
            if (able.stream().allMatch(this::isConditional)) {
                loops.add(jump(
                        phase,
                        phase,
                        able.isEmpty() ? "1" : TCHECKER.of(new Formula.Not(condition(able.getFirst()))),
                        false));
            }
        }
        return loops;
    }

    List<Jump> ripening() {
        return phases.stream()
                .filter(this::ripens)
                .map(phase -> jump(phase, new Phase(phase.marking(), true), "x" + name + ">=" + bound(phase), false))
                .toList();
    }

    private Jump jump(Phase source, Phase target, String guard, boolean restart) {
        refuseUnless(
                restart || bound(target) >= bound(source), "a deadline that " + instance.path() + " may have passed");
        Map<String, Integer> before = values(source);
        Map<String, Integer> changes = new TreeMap<>(
                Maps.filterEntries(values(target), value -> !before.entrySet().contains(value)));
        if (restart) {
            changes.put("x" + name, 0);
        }
        return new Jump(number(source), number(target), guard, changes);
    }

    private Map<String, Integer> values(Phase phase) {
        Map<String, Integer> values = new TreeMap<>(Map.of(awaitedIndex(), awaited.indexOf(awaitedIn(phase))));
        instance.places().stream()
                .filter(published::contains)
                .forEach(place -> values.put("p" + place, phase.marking().count(place)));
        return values;
    }

    private void add(Phase phase) {
        if (numbers.putIfAbsent(phase, phases.size()) == null) {
            refuseUnless(phases.size() < MOST_LOCATIONS, "over 20,000 markings of " + instance.path());
            refuseUnless(running(phase.marking()).count() <= 1, "two running clocks in " + instance.path());
            phases.add(phase);
            if (!awaited.contains(awaitedIn(phase))) {
                awaited.add(awaitedIn(phase));
            }
        }
    }

    private int number(Phase phase) {
        return requireNonNull(numbers.get(phase));
    }

    private Phase after(Phase phase, Transition transition) {
        Multiset<Integer> marking = HashMultiset.create(phase.marking());
        transition.takes().forEach(take -> marking.remove(take.place(), take.weight()));
        transition.puts().forEach(put -> marking.add(put.place(), put.weight()));
        return new Phase(
                marking, phase.ripe() && running(marking).findAny().isPresent() && !restarts(transition, marking));
    }

    private Stream<Integer> running(Multiset<Integer> marking) {
        return marking.elementSet().stream().filter(place -> stops[place] > 0);
    }

    private boolean restarts(Transition transition, Multiset<Integer> after) {
        return transition.touchedPlaces().anyMatch(place -> stops[place] > 0 && after.contains(place));
    }

    private Formula awaitedIn(Phase phase) {
        return new Formula.Or(able(phase)
                .filter(one -> one.spontaneous() && isConditional(one) && dueAt(phase, one) == 0)
                .map(this::condition)
                .distinct()
                .toList());
    }

    /** Returns the clock's value at which a delay ends, so that the instance must move or ripen. */
    private long bound(Phase phase) {
        return delayed(phase).mapToLong(one -> dueAt(phase, one)).min().orElse(INFINITY);
    }

    private boolean ripens(Phase phase) {
        long bound = bound(phase);
        if (bound == INFINITY || delayed(phase).anyMatch(one -> !isConditional(one) && dueAt(phase, one) == bound)) {
            return false;
        }
        refuseUnless(
                own().flatMap(one -> interval(phase, one).stream())
                        .filter(take -> phase.marking().contains(take.place()))
                        .allMatch(take -> take.earliest() == bound && !take.hasDeadline()),
                "a window or two delays that depend on a condition in " + instance.path());
        return true;
    }

    private long dueAt(Phase phase, Transition transition) {
        return interval(phase, transition)
                .map(take -> windows && take.hasDeadline() ? take.latest() : take.earliest())
                .orElse(0L);
    }

    private static Optional<Take> interval(Phase phase, Transition transition) {
        return intervals(transition).filter(_ -> !phase.ripe()).findAny();
    }

    static Stream<Take> intervals(Transition transition) {
        return transition.takes().stream().filter(take -> take.earliest() > 0 || take.hasDeadline());
    }

    private Stream<Transition> own() {
        return instance.transitions().stream().map(net.transitions()::get);
    }

    private Stream<Transition> able(Phase phase) {
        return own().filter(one -> fits(phase, one));
    }

    private Stream<Transition> delayed(Phase phase) {
        return able(phase).filter(one -> interval(phase, one).isPresent());
    }

    private boolean fits(Phase phase, Transition transition) {
        return transition.takes().stream().allMatch(take -> phase.marking().count(take.place()) >= take.weight())
                && transition.requiredTests().stream()
                        .filter(this::isLocal)
                        .allMatch(test -> test.holdsWith(phase.marking().count(test.place())));
    }

    /** Returns what a transition asks of other instances. */
    private Formula condition(Transition transition) {
        return new Formula.And(transition.guard().stream()
                .filter(part -> !isLocal(part))
                .map(TokenCondition::formula)
                .toList());
    }

    private boolean isConditional(Transition transition) {
        return !transition.guard().stream().allMatch(this::isLocal);
    }

    private boolean isLocal(TokenCondition part) {
        return part.places().allMatch(instance.places()::contains);
    }
}
