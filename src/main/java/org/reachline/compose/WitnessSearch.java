package org.reachline.compose;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Images;
import org.reachline.compose.diagram.Relation;
import org.reachline.model.Move;
import org.reachline.task.Goal;
import org.reachline.task.Witness;

/**
 * Finds paths to goals that are known to be reachable. It runs the task forward in rounds, each a unit of time or a
 * switch, only until the goals are met, and then walks back through the rounds. So a path takes the least time, and
 * within each instant it takes the fewest steps to where it goes on from.
 */
final class WitnessSearch {
    private final SymbolicTask task;
    private final Forest forest;
    private final List<Round> rounds = new ArrayList<>();

    /** For each configuration: the moments that a round starts with, and all that steps lead to from them. */
    private record Round(List<Forest.Root> starts, List<Forest.Root> moments) {}

    private WitnessSearch(SymbolicTask task) {
        this.task = task;
        forest = task.forest;
    }

    static List<Witness> find(SymbolicTask task, List<Target> reachable) {
        WitnessSearch search = new WitnessSearch(task);
        Map<Target, Witness> found = new HashMap<>();
        while (found.size() < reachable.size()) {
            Round round = search.advance();
            for (Target target : reachable) {
                if (!found.containsKey(target)) {
                    int met = target.select()
                            .applyAsInt(round.moments()
                                    .get(target.goal().configuration())
                                    .get());
                    if (met != Forest.EMPTY) {
                        found.put(target, search.walkBack(target.goal(), met));
                    }
                }
            }
            task.forest.tidy();
        }
        return reachable.stream().map(found::get).toList();
    }

    private Round advance() {
        List<Forest.Root> starts = task.holdEach(rounds.isEmpty() ? task::start : this::nextStarts);
        rounds.add(new Round(
                starts,
                task.holdEach(
                        mode -> mode.saturation().close(starts.get(mode.index()).get()))));
        return rounds.getLast();
    }

    private int nextStarts(Mode mode) {
        List<Forest.Root> last = rounds.getLast().moments();
        int starts =
                task.images.image(last.get(mode.index()).get(), mode.dynamics().tick());
        for (Passage passage : task.passages) {
            if (passage.target() == mode.index()) {
                starts = forest.union(
                        starts, task.cross(passage, last.get(passage.source()).get()));
            }
        }
        return starts;
    }

    /** The goal is met in the last round and in none before, so no part of the path idles. */
    private Witness walkBack(Goal goal, int met) {
        Deque<Move> backward = new ArrayDeque<>();
        Mode mode = task.modes.get(goal.configuration());
        int targets = met;
        for (int index = rounds.size() - 1; ; index--) {
            int[] start = stepsWithin(rounds.get(index), mode, targets, backward);
            if (index == 0) {
                return new Witness(goal, mode.index(), List.copyOf(backward));
            }
            List<Forest.Root> before = rounds.get(index - 1).moments();
            targets = task.images.sources(
                    before.get(mode.index()).get(), mode.dynamics().tick(), forest.singleton(start));
            if (targets != Forest.EMPTY) {
                delayFirst(backward);
                continue;
            }
            for (Passage passage : task.passages) {
                if (passage.target() == mode.index()) {
                    int open = task.images.image(before.get(passage.source()).get(), passage.guard());
                    targets = task.images.image(
                            open, passage.carry().orElseThrow().leadingTo(start));
                    if (targets != Forest.EMPTY) {
                        backward.addFirst(new Move.Reconfigure(0, passage.index()));
                        mode = task.modes.get(passage.source());
                        break;
                    }
                }
            }
        }
    }

    /** Prepends the steps from one of a round's starts to one of the targets, and returns that start. */
    private int[] stepsWithin(Round round, Mode mode, int targets, Deque<Move> moves) {
        Relation step = mode.dynamics().step();
        int starts = round.starts().get(mode.index()).get();
        int moments = round.moments().get(mode.index()).get();
        List<Integer> rings = new ArrayList<>(List.of(targets));
        while (forest.intersection(starts, rings.getLast()) == Forest.EMPTY) {
            int wider = forest.union(rings.getLast(), task.images.sources(moments, step, rings.getLast()));
            checkState(wider != rings.getLast(), "a moment has no path from the start of its round");
            rings.add(wider);
        }
        int[] start = forest.first(forest.intersection(starts, rings.removeLast()));
        List<Move> steps = new ArrayList<>();
        int[] state = start;
        for (int ring : rings.reversed()) {
            int[] next = forest.first(forest.intersection(task.images.image(forest.singleton(state), step), ring));
            steps.add(new Move.Fire(
                    0, Images.labels(step, state, next).stream().sorted().toList()));
            state = next;
        }
        steps.reversed().forEach(moves::addFirst);
        return start;
    }

    /** A wait after the last move is no part of a path. */
    private static void delayFirst(Deque<Move> moves) {
        if (!moves.isEmpty()) {
            moves.addFirst(
                    switch (moves.removeFirst()) {
                        case Move.Fire fire -> new Move.Fire(fire.delay() + 1, fire.transitions());
                        case Move.Reconfigure change -> new Move.Reconfigure(change.delay() + 1, change.switchIndex());
                    });
        }
    }
}
