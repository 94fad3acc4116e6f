package org.reachline.testing;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/** A small model's graph, on which the built-in properties are read off their definitions. */
public final class WholeGraph {
    private final ParsedModel parsed;
    private final Model model;
    private final Map<State, List<Edge>> edges = new LinkedHashMap<>();

    public WholeGraph(ParsedModel parsed) {
        this.parsed = parsed;
        model = parsed.model();
        Interpreter interpreter = new Interpreter(model);
        Deque<State> pending = new ArrayDeque<>(List.of(interpreter.initial()));
        while (!pending.isEmpty()) {
            State state = pending.remove();
            if (!edges.containsKey(state)) {
                edges.put(state, interpreter.edges(state));
                edges.get(state).forEach(edge -> pending.add(edge.target()));
            }
        }
    }

    public Set<State> states() {
        return edges.keySet();
    }

    public Set<State> standstills() {
        Set<State> moving = leastSet((state, set) ->
                edges.get(state).stream().anyMatch(edge -> set.contains(edge.target()) || fallsDue(state, edge)));
        return Sets.filter(
                        edges.keySet(),
                        state -> !moving.contains(state) && !edges.get(state).isEmpty())
                .stream()
                .collect(Collectors.toSet());
    }

    public Set<State> unplannedStandstills() {
        Set<State> ending = leastSet((state, set) -> edges.get(state).isEmpty()
                ? parsed.findingRules()
                        .allows(Allowance.DEADLOCK, configuration(state).name())
                : edges.get(state).stream().allMatch(edge -> set.contains(edge.target())));
        return Set.copyOf(Sets.difference(standstills(), ending));
    }

    public Set<State> timeLocks() {
        Interpreter interpreter = new Interpreter(model);
        Set<State> free = leastSet((state, set) -> interpreter.longestWait(state) > 0
                || isUrgent(state)
                || allClocksHaveStopped(state)
                || edges.get(state).stream()
                        .anyMatch(edge -> edge.move() instanceof Move.Fire && set.contains(edge.target())));
        return Set.copyOf(Sets.difference(edges.keySet(), free));
    }

    /** Returns the states from which steps can go on for ever through states in which no time can pass. */
    public Set<State> zeroTimeCycles() {
        Interpreter interpreter = new Interpreter(model);
        Set<State> ending = leastSet((state, set) -> interpreter.longestWait(state) > 0
                || edges.get(state).stream()
                        .allMatch(edge -> edge.move() instanceof Move.Reconfigure || set.contains(edge.target())));
        return Set.copyOf(Sets.difference(edges.keySet(), ending));
    }

    private boolean allClocksHaveStopped(State state) {
        long[] stops = configuration(state).clockStops();
        return IntStream.range(0, stops.length)
                .allMatch(place -> state.marking()[place] == 0 || state.clocks()[place] == stops[place]);
    }

    private boolean isUrgent(State state) {
        return model.switches().stream()
                .anyMatch(change -> change.urgent()
                        && change.source() == state.configuration()
                        && change.guard().holds(state.marking()));
    }

    public Set<String> configurationsOf(Stream<State> states) {
        return states.map(state -> configuration(state).name()).collect(Collectors.toSet());
    }

    private Set<State> leastSet(BiPredicate<State, Set<State>> belongs) {
        Set<State> set = new HashSet<>();
        for (int before = -1; before < set.size(); ) {
            before = set.size();
            edges.keySet().stream().filter(state -> belongs.test(state, set)).forEach(set::add);
        }
        return set;
    }

    private boolean fallsDue(State state, Edge edge) {
        return edge.move() instanceof Move.Fire fire
                && fire.transitions().stream()
                        .map(configuration(state).transitions()::get)
                        .anyMatch(Transition::fallsDue);
    }

    private Configuration configuration(State state) {
        return model.configurations().get(state.configuration());
    }
}
