package org.reachline.tools.translate;

import static org.reachline.tools.translate.PeerSyntax.TCHECKER;
import static org.reachline.tools.translate.StepStatements.refuseUnless;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.Rules;
import org.reachline.model.Transition;
import org.reachline.tools.translate.InstanceAutomaton.Jump;

/**
 * Writes a model as timed automata for TChecker. All intervals are closed, so its dense time reaches the same markings as
 * whole units do.
 *
 * <p>An instance with a spontaneous transition is an {@link InstanceAutomaton}. The others are variables of the process
 * {@code Data}. A step is a synchronisation of all that take part. The process {@code Due} stops time while a transition
 * is due because of a condition.
 */
public final class TimedAutomataWriter {
    /** The label of a location that is reachable exactly if the invariant can be violated. */
    public static final String VIOLATED = "violated";

    /** An automaton's part in a step, as its answer to the transitions of its own that the step triggers. */
    private record Part(InstanceAutomaton automaton, List<Integer> triggered, String label, List<Jump> jumps) {}

    private final Configuration net;
    private final StepStatements steps;
    private final List<InstanceAutomaton> automata = new ArrayList<>();
    private final Set<Integer> inAutomata = new HashSet<>();
    private final Set<String> readByDue = new HashSet<>();
    private final Map<String, String> events = new HashMap<>();
    private final List<String> lines = new ArrayList<>(List.of("system:plant"));

    private TimedAutomataWriter(Model model) {
        steps = new StepStatements(model, TCHECKER);
        net = model.configurations().getFirst();
    }

    /** Returns the automata, or throws {@link IllegalArgumentException} with the feature that has no translation. */
    public static String write(Model model, Formula invariant) {
        TimedAutomataWriter writer = new TimedAutomataWriter(model);
        writer.declareInstances(model.rules().timing() == Rules.Timing.WINDOWS, invariant);
        writer.declareDue();
        writer.automata.forEach(writer::writeSteps);
        return String.join("\n", writer.lines) + """

                event:violate
                process:Observer
                location:Observer:good{initial:}
                location:Observer:bad{labels:%s}
                edge:Observer:good:bad:violate{provided:%s}
                """.formatted(VIOLATED, TCHECKER.of(new Formula.Not(invariant)));
    }

    private void declareInstances(boolean windows, Formula invariant) {
        List<Instance> active = new ArrayList<>();
        Set<Integer> published = new HashSet<>(invariant.places().toList());
        for (Instance instance : Traverser.forTree(Instance::children).depthFirstPreOrder(net.instances())) {
            List<Transition> own = transitions(instance.transitions());
            own.stream()
                    .flatMapToInt(Transition::testedPlaces)
                    .filter(place -> !instance.places().contains(place))
                    .forEach(published::add);
            if (own.stream().anyMatch(Transition::spontaneous)) {
                active.add(instance);
                inAutomata.addAll(instance.transitions());
            } else {
                published.addAll(instance.places());
            }
        }
        refuseOtherFeatures();
        active.forEach(instance ->
                automata.add(new InstanceAutomaton(net, instance, "A" + automata.size(), windows, published)));
        Map<String, Integer> values = new TreeMap<>();
        published.forEach(
                place -> values.put("p" + place, net.places().get(place).tokens()));
        automata.forEach(automaton -> values.putAll(automaton.initialValues()));
        values.forEach(
                (variable, value) -> lines.add("int:1:0:%s:%s:%s".formatted(Integer.MAX_VALUE, value, variable)));
        // Processes run their statements in the order of their declarations: Data reads old values, and Due new ones.
        lines.addAll(List.of("process:Data", "location:Data:l0{initial:}"));
        automata.forEach(automaton -> lines.addAll(automaton.declarations()));
    }

    private void refuseOtherFeatures() {
        for (Transition transition : net.transitions()) {
            refuseUnless(!transition.anytime(), "an 'anytime' transition");
            refuseUnless(
                    InstanceAutomaton.intervals(transition).count() <= (transition.spontaneous() ? 1 : 0),
                    "two intervals on a transition, or one on a forced transition");
        }
        for (Transition transition : transitions(List.copyOf(inAutomata))) {
            refuseUnless(transition.choices().isEmpty(), "'or' in the guard of " + transition.name());
            refuseUnless(
                    transition.triggers().stream().allMatch(inAutomata::containsAll),
                    "an event from an instance that never moves by itself to " + transition.name());
        }
    }

    private void declareDue() {
        int[] marking = net.places().stream().mapToInt(Place::tokens).toArray();
        List<String> reasons = new ArrayList<>();
        boolean dueAtFirst = false;
        for (InstanceAutomaton automaton : automata) {
            List<Formula> awaited = automaton.awaited();
            readByDue.add(automaton.awaitedIndex());
            dueAtFirst |= awaited.get(automaton.initialValues().getOrDefault(automaton.awaitedIndex(), 0))
                    .holds(marking);
            for (int index = 1; index < awaited.size(); index++) {
                reasons.add(
                        TCHECKER.choice(automaton.awaitedIndex() + "==" + index, TCHECKER.of(awaited.get(index)), "0"));
                awaited.get(index).places().forEach(place -> readByDue.add("p" + place));
            }
        }
        lines.add("""
                int:1:0:1:%s:due
                event:look
                process:Due
                location:Due:l0{initial: : invariant:due==0}
                location:Due:l1{initial: : urgent: : invariant:due==1}""".formatted(dueAtFirst ? 1 : 0));
        for (String ends : List.of("l0:l0", "l0:l1", "l1:l0", "l1:l1")) {
            lines.add("edge:Due:%s:look{do:due=%s}".formatted(ends, TCHECKER.any(reasons)));
        }
    }

    private void writeSteps(InstanceAutomaton automaton) {
        extend(List.of(), Set.of(), new Part(automaton, List.of(), "ripen", automaton.ripening()));
        automaton.transitions().stream()
                .filter(index -> net.transitions().get(index).spontaneous())
                .forEach(index -> extend(List.of(), Set.of(index), firing(automaton, List.of(), index)));
    }

    /** Adds a part to a step, and writes each way in which the other automata may then take part. */
    private void extend(List<Part> earlier, Set<Integer> fired, Part part) {
        if (part.jumps().isEmpty()) {
            return;
        }
        List<Part> parts =
                ImmutableList.<Part>builder().addAll(earlier).add(part).build();
        refuseUnless(
                parts.stream().allMatch(one -> one.triggered().equals(triggered(one.automaton(), fired))),
                "a step that comes back to an instance");
        for (InstanceAutomaton listener : automata) {
            List<Integer> triggered = triggered(listener, fired);
            if (!triggered.isEmpty()
                    && parts.stream().noneMatch(one -> one.automaton().equals(listener))) {
                triggered.forEach(
                        index -> extend(parts, Sets.union(fired, Set.of(index)), firing(listener, triggered, index)));
                extend(
                        parts,
                        fired,
                        new Part(listener, triggered, "ignore" + triggered, listener.ignoring(transitions(triggered))));
                return;
            }
        }
        synchronise(parts, String.join(";", steps.react(fired, inAutomata)));
    }

    private void synchronise(List<Part> parts, String data) {
        List<String> vector = new ArrayList<>();
        if (!data.isEmpty()) {
            vector.add(event("Data", data, event -> lines.add("edge:Data:l0:l0:%s{do:%s}".formatted(event, data))));
        }
        for (Part part : parts) {
            String process = part.automaton().name();
            vector.add(event(
                    process, part.label(), event -> part.jumps().forEach(jump -> writeEdge(process, event, jump))));
        }
        if (!data.isEmpty()
                || parts.stream()
                        .flatMap(part -> part.jumps().stream())
                        .anyMatch(jump -> !Collections.disjoint(jump.values().keySet(), readByDue))) {
            vector.add("Due@look");
        }
        if (vector.size() > 1) {
            lines.add("sync:" + String.join(":", vector));
        }
    }

    /** Names a process's event, and declares it with its edges when it is first used. */
    private String event(String process, String label, Consumer<String> writeEdges) {
        String fresh = "e" + events.size();
        return events.computeIfAbsent(process + " " + label, _ -> {
            lines.add("event:" + fresh);
            writeEdges.accept(fresh);
            return process + "@" + fresh;
        });
    }

    private void writeEdge(String process, String event, Jump jump) {
        String statements = jump.values().isEmpty()
                ? "nop"
                : Joiner.on(';').withKeyValueSeparator('=').join(jump.values());
        lines.add("edge:%s:l%s:l%s:%s{provided:%s : do:%s}"
                .formatted(process, jump.source(), jump.target(), event, jump.guard(), statements));
    }

    private Part firing(InstanceAutomaton automaton, List<Integer> triggered, int index) {
        return new Part(
                automaton,
                triggered,
                "fire" + index,
                automaton.firing(net.transitions().get(index)));
    }

    private List<Integer> triggered(InstanceAutomaton automaton, Set<Integer> fired) {
        return automaton.transitions().stream()
                .filter(index -> !net.transitions().get(index).spontaneous()
                        && net.transitions().get(index).isTriggeredBy(fired::contains))
                .toList();
    }

    private List<Transition> transitions(List<Integer> indexes) {
        return indexes.stream().map(net.transitions()::get).toList();
    }
}
