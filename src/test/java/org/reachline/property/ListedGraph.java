package org.reachline.property;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.graph.Traverser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.reachline.model.ClaimScope;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/** A small model's whole graph, for the yardsticks of properties. It finds fair cycles by strongly connected components. */
final class ListedGraph {
    final Interpreter interpreter;
    final State initial;

    private final Map<State, List<Arc>> edges = new LinkedHashMap<>();
    private final Set<State> resting;

    record Arc(State source, Move move, State target) {
        boolean isStep() {
            return move instanceof Move.Fire;
        }

        boolean fires(StateFormula.Fires steps) {
            return move instanceof Move.Fire step
                    && step.transitions().stream().anyMatch(steps.transitions().get(source.configuration())::contains);
        }
    }

    ListedGraph(Model model, int entry) {
        interpreter = new Interpreter(model);
        initial = State.declared(model, entry);
        for (Queue<State> queue = new ArrayDeque<>(List.of(initial)); !queue.isEmpty(); ) {
            edges.computeIfAbsent(queue.remove(), state -> {
                List<Edge> leaving = interpreter.edges(state);
                leaving.forEach(edge -> queue.add(edge.target()));
                return leaving.stream()
                        .map(edge -> new Arc(state, edge.move(), edge.target()))
                        .toList();
            });
        }
        resting = where(state -> interpreter.longestWait(state) == Long.MAX_VALUE);
    }

    Set<State> states() {
        return edges.keySet();
    }

    Set<State> where(Predicate<State> wanted) {
        return states().stream().filter(wanted).collect(Collectors.toCollection(HashSet::new));
    }

    List<Arc> edges(State state) {
        return edges.get(state);
    }

    /** The edges, and each switch at each later moment. */
    List<Arc> ways(State state) {
        List<Arc> ways = new ArrayList<>(edges(state));
        Map<Integer, Arc> latest = new HashMap<>();
        for (Arc edge : ways) {
            if (edge.move() instanceof Move.Reconfigure change) {
                latest.put(change.switchIndex(), edge);
            }
        }
        for (Arc edge : atRest(state) ? List.<Arc>of() : latest.values()) {
            for (long wait = edge.move().delay() + 1; wait <= interpreter.longestWait(state); wait++) {
                ways.add(new Arc(state, edge.move().withDelay(wait), edge.target()));
            }
        }
        return ways;
    }

    boolean atRest(State state) {
        return resting.contains(state);
    }

    boolean canFire(State state, StateFormula.Fires steps) {
        return edges(state).stream().anyMatch(edge -> edge.fires(steps));
    }

    boolean isFairToEndIn(State state, ClaimScope scope) {
        return scope.fair().stream().noneMatch(steps -> canFire(state, steps));
    }

    /** Returns the arcs of each largest component that a fair path can go round, taking all of them. */
    List<List<Arc>> fairCycles(Collection<Arc> arcs, ClaimScope scope) {
        List<List<Arc>> fair = new ArrayList<>();
        for (List<Arc> cycle : components(arcs.stream()
                .filter(arc -> scope.rare().stream().noneMatch(arc::fires))
                .toList())) {
            List<StateFormula.Fires> ignored = scope.fair().stream()
                    .filter(steps -> cycle.stream().noneMatch(arc -> arc.fires(steps)))
                    .toList();
            List<Arc> left = cycle.stream()
                    .filter(arc -> ignored.stream().noneMatch(steps -> canFire(arc.source(), steps)))
                    .toList();
            fair.addAll(left.size() == cycle.size() ? List.of(cycle) : fairCycles(left, scope));
        }
        return fair;
    }

    static Set<State> reachedFrom(Collection<State> starts, Collection<Arc> arcs) {
        return ImmutableSet.copyOf(forwards(arcs).breadthFirst(starts));
    }

    static Set<State> leadingTo(Collection<State> goals, Collection<Arc> arcs) {
        ListMultimap<State, Arc> entering = Multimaps.index(arcs, Arc::target);
        return ImmutableSet.copyOf(Traverser.<State>forGraph(
                        state -> entering.get(state).stream().map(Arc::source).toList())
                .breadthFirst(goals));
    }

    /** Kosaraju's algorithm. */
    static Collection<List<Arc>> components(List<Arc> arcs) {
        ListMultimap<State, Arc> entering = Multimaps.index(arcs, Arc::target);
        Map<State, State> roots = new HashMap<>();
        Traverser<State> backwards = Traverser.forGraph(state -> entering.get(state).stream()
                .map(Arc::source)
                .filter(source -> !roots.containsKey(source))
                .toList());
        List<State> sources = arcs.stream().map(Arc::source).toList();
        for (State root : ImmutableList.copyOf(forwards(arcs).depthFirstPostOrder(sources))
                .reversed()) {
            if (!roots.containsKey(root)) {
                ImmutableList.copyOf(backwards.breadthFirst(root)).forEach(state -> roots.put(state, root));
            }
        }
        return arcs.stream()
                .filter(arc -> roots.get(arc.source()).equals(roots.get(arc.target())))
                .collect(Collectors.groupingBy(arc -> roots.get(arc.source())))
                .values();
    }

    private static Traverser<State> forwards(Collection<Arc> arcs) {
        ListMultimap<State, Arc> leaving = Multimaps.index(arcs, Arc::source);
        return Traverser.forGraph(
                state -> leaving.get(state).stream().map(Arc::target).toList());
    }
}
