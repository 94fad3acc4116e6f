package org.reachline.check.job;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.reachline.interpreter.Edge;
import org.reachline.interpreter.Interpreter;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.task.Goal;
import org.reachline.task.NoVerdictException;
import org.reachline.task.Witness;

/**
 * Looks for ways out of a group by a few short random walks. What it finds is certain, and often confirms the group's
 * other entries, which saves answering the group once without them and once with. One instance serves one search.
 */
final class ExitProbe {
    private static final int MAX_EDGES = 30_000;
    private static final int FIRST_WALK_STEPS = 32;
    private static final int MAX_WALKS = 16;

    /** A switch has an edge for each wait, so it would crowd out the steps if all edges were equally likely. */
    private static final int STEPS_PER_SWITCH = 8;

    private final Model model;
    private final KeepGroups groups;
    private final Interpreter interpreter;
    private final SplittableRandom random = new SplittableRandom(0);
    private final List<Witness> found = new ArrayList<>();
    private int edges;

    ExitProbe(Model model, KeepGroups groups, Interpreter interpreter) {
        this.model = model;
        this.groups = groups;
        this.interpreter = interpreter;
    }

    /** Returns witnesses for some of the wanted switches. */
    List<Witness> search(int entry, Set<Integer> wanted) {
        Set<Integer> missing = new HashSet<>(wanted);
        try {
            for (int walk = 1; walk <= MAX_WALKS && !missing.isEmpty(); walk++) {
                walk(entry, walk * FIRST_WALK_STEPS, missing);
            }
        } catch (NoVerdictException overflowOrOverBudget) {
            // What was found until then still holds.
        }
        return found;
    }

    private void walk(int entry, int length, Set<Integer> missing) {
        State state = State.declared(model, entry);
        List<Move> moves = new ArrayList<>();
        while (moves.size() < length && !missing.isEmpty()) {
            List<Edge> steps = new ArrayList<>();
            List<Edge> switches = new ArrayList<>();
            int configuration = state.configuration();
            interpreter.forEachEdge(state, edge -> {
                if (++edges > MAX_EDGES) {
                    throw new NoVerdictException(NoVerdictException.Reason.OVER_BUDGET, "the probe is over");
                }
                if (!(edge.move() instanceof Move.Reconfigure change)) {
                    steps.add(edge);
                } else if (!groups.leavesGroup(change.switchIndex())) {
                    switches.add(edge);
                } else if (missing.remove(change.switchIndex())) {
                    found.add(new Witness(
                            new Goal(Goal.Kind.EXIT, configuration, change.switchIndex()), entry, List.copyOf(moves)));
                }
            });
            List<Edge> choices = steps.isEmpty() || (!switches.isEmpty() && random.nextInt(STEPS_PER_SWITCH) == 0)
                    ? switches
                    : steps;
            if (choices.isEmpty()) {
                return;
            }
            Edge taken = choices.get(random.nextInt(choices.size()));
            moves.add(taken.move());
            state = taken.target();
        }
    }
}
