package org.reachline.check.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * Looks for ways out of a group by a few short random walks, which move only at the bounds of windows. What it finds is certain, so the entries that it leads to
 * are confirmed before the group is answered. All the searches of a job share a limit on their work. Not thread-safe.
 */
final class ExitProbe {
    private static final long WORK_OF_A_SEARCH = 10_000_000;
    private static final long WORK_OF_A_JOB = 100_000_000;
    private static final int FIRST_WALK_STEPS = 32;
    private static final int MAX_WALKS = 16;

    /** A switch has an edge for many waits, so it would crowd out the steps if all edges were equally likely. */
    private static final int STEPS_PER_SWITCH = 8;

    private final Model model;
    private final KeepGroups groups;
    private final Interpreter interpreter;
    private long workLeft = WORK_OF_A_JOB;

    ExitProbe(Model model, KeepGroups groups, Interpreter interpreter) {
        this.model = model;
        this.groups = groups;
        this.interpreter = interpreter;
    }

    /** Returns witnesses for some of the exits that lead from an entry's group to other entries than the known ones. */
    List<Witness> search(int entry, Set<Integer> known) {
        if (workLeft <= 0) {
            return List.of();
        }
        List<Integer> configurations = groups.closureWithinGroup(Set.of(entry));
        Set<Integer> exits = groups.exitsFrom(configurations);
        workLeft -= (long) FIRST_WALK_STEPS * (configurations.size() + exits.size());
        exits.removeIf(exit -> known.contains(groups.target(exit)));
        Search search = new Search(entry, exits);
        try {
            for (int walk = 1; walk <= MAX_WALKS && !exits.isEmpty(); walk++) {
                search.walk(walk * FIRST_WALK_STEPS);
            }
        } catch (NoVerdictException overflowOrOverBudget) {
            // What was found until then still holds.
        }
        workLeft -= WORK_OF_A_SEARCH - search.budget.workLeft();
        return search.found;
    }

    private final class Search {
        private final int entry;
        private final Set<Integer> missing;
        private final SearchBudget budget = new SearchBudget(WORK_OF_A_SEARCH);
        private final SplittableRandom random = new SplittableRandom(0);
        private final List<Witness> found = new ArrayList<>();

        Search(int entry, Set<Integer> missing) {
            this.entry = entry;
            this.missing = missing;
        }

        void walk(int length) {
            State state = State.declared(model, entry);
            List<Move> moves = new ArrayList<>();
            while (moves.size() < length && !missing.isEmpty()) {
                List<Move> steps = new ArrayList<>();
                List<Move> switches = new ArrayList<>();
                int configuration = state.configuration();
                interpreter.within(budget).forEachEdgeAtBounds(state, edge -> {
                    if (!(edge.move() instanceof Move.Reconfigure(long _, int index))) {
                        steps.add(edge.move());
                    } else if (!groups.leavesGroup(index)) {
                        switches.add(edge.move());
                    } else if (missing.remove(index)) {
                        found.add(
                                new Witness(new Goal(Goal.Kind.EXIT, configuration, index), entry, List.copyOf(moves)));
                    }
                });
                List<Move> choices = steps.isEmpty() || (!switches.isEmpty() && random.nextInt(STEPS_PER_SWITCH) == 0)
                        ? switches
                        : steps;
                if (choices.isEmpty()) {
                    return;
                }
                moves.add(choices.get(random.nextInt(choices.size())));
                state = interpreter.follow(state, moves.getLast()).orElseThrow();
            }
        }
    }
}
