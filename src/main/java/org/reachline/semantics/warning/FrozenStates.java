package org.reachline.semantics.warning;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.language.text.DependencyOrder;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * A sample of a task's reachable states in which no time can pass, with the steps between them. It holds them all if
 * the task is small; otherwise those that a seeded depth-first search meets within a fixed amount of work.
 */
public final class FrozenStates implements CycleSample {
    private static final int MOST_EDGES_OF_A_STATE = 64;

    /** Ends the sample also in the middle of a state whose steps are hard to find. */
    private static final long MOST_WORK = 20_000_000;

    private final Map<State, List<Edge>> steps = new LinkedHashMap<>();
    private boolean exhaustive;

    /** The work is counted in places and transitions looked at, summed over edges. */
    public FrozenStates(Task task, long workLimit) {
        try {
            sample(task, workLimit);
        } catch (NoVerdictException overBudget) {
            // The states so far are a sample too.
        }
    }

    private void sample(Task task, long workLimit) {
        Model model = task.model();
        Interpreter interpreter = new Interpreter(model).within(new SearchBudget(MOST_WORK));
        SplittableRandom random = new SplittableRandom(0);
        Set<State> visited = new HashSet<>();
        Deque<State> pending = new ArrayDeque<>();
        task.entries().forEach(entry -> pending.push(State.declared(model, entry)));
        long work = 0;
        boolean allEdges = true;
        while (work < workLimit && !pending.isEmpty()) {
            State state = pending.pop();
            if (!visited.add(state)) {
                continue;
            }
            List<Edge> edges = interpreter.firstEdges(state, MOST_EDGES_OF_A_STATE);
            allEdges &= edges.size() < MOST_EDGES_OF_A_STATE;
            Collections.shuffle(edges, random);
            edges.stream().filter(edge -> !edge.leadsOutside()).forEach(edge -> pending.push(edge.target()));
            if (interpreter.longestWait(state) == 0) {
                steps.put(
                        state,
                        edges.stream()
                                .filter(edge -> edge.move() instanceof Move.Fire)
                                .toList());
            }
            work += (edges.size() + 1L)
                    * (state.marking().length
                            + model.configurations()
                                    .get(state.configuration())
                                    .transitions()
                                    .size());
        }
        exhaustive = allEdges && pending.isEmpty();
    }

    /** Whether it holds them all. */
    public boolean isExhaustive() {
        return exhaustive;
    }

    @Override
    public Optional<List<Integer>> cycleIn(int configuration) {
        List<State> roots = steps.keySet().stream()
                .filter(state -> state.configuration() == configuration)
                .toList();
        return DependencyOrder.findCycle(
                        roots, state -> stepsFrom(state).map(Edge::target).toList())
                .map(this::transitionsOf);
    }

    private List<Integer> transitionsOf(List<State> cycle) {
        return IntStream.range(0, cycle.size())
                .boxed()
                .flatMap(index -> stepsFrom(cycle.get(index))
                        .filter(edge -> edge.target().equals(cycle.get((index + 1) % cycle.size())))
                        .limit(1))
                .flatMap(edge -> ((Move.Fire) edge.move()).transitions().stream())
                .distinct()
                .toList();
    }

    private Stream<Edge> stepsFrom(State state) {
        return steps.getOrDefault(state, List.of()).stream();
    }
}
