package org.reachline.compose;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntBiFunction;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Images;
import org.reachline.compose.diagram.Relation;
import org.reachline.model.Move;
import org.reachline.task.Goal;
import org.reachline.task.Witness;

/**
 * Runs a task forward in rounds, each a unit of time or a switch, and keeps them so that it can walk back. A path that
 * it gives takes the fewest rounds, and within each instant the fewest steps to where it goes on from.
 */
final class Rounds implements AutoCloseable {
    private final SymbolicTask task;
    private final Forest forest;
    private final List<Round> rounds = new ArrayList<>();

    /** For each configuration: the moments that a round starts with, and all that steps lead to from them. */
    private record Round(List<Forest.Root> starts, List<Forest.Root> moments) {}

    Rounds(SymbolicTask task) {
        this.task = task;
        forest = task.forest;
    }

    /** Adds a round, which starts with those of its possible starts that {@code choice} keeps. */
    void advance(ToIntBiFunction<Mode, Integer> choice) {
        forest.tidy();
        List<Forest.Root> starts =
                task.holdEach(mode -> choice.applyAsInt(mode, rounds.isEmpty() ? task.start(mode) : nextStarts(mode)));
        rounds.add(new Round(
                starts,
                task.holdEach(
                        mode -> mode.saturation().close(starts.get(mode.index()).get()))));
    }

    /** Returns a path to a target if the last round meets it. No earlier round may do so, or the path could idle. */
    Optional<Witness> witness(Target target) {
        int met = target.select()
                .applyAsInt(rounds.getLast()
                        .moments()
                        .get(target.goal().configuration())
                        .get());
        return met == Forest.EMPTY ? Optional.empty() : Optional.of(walkBack(target.goal(), met));
    }

    @Override
    public void close() {
        for (Round round : rounds) {
            round.starts().forEach(Forest.Root::close);
            round.moments().forEach(Forest.Root::close);
        }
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
                    targets = task.uncross(passage, before.get(passage.source()).get(), forest.singleton(start));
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
            Move first = moves.removeFirst();
            moves.addFirst(Moves.withDelay(first, first.delay() + 1));
        }
    }
}
