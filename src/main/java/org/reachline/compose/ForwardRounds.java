package org.reachline.compose;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntBiFunction;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.Move;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;

/**
 * Runs a task forward in rounds, each a unit of time or a switch, and keeps them so that it can walk back. A path that
 * it gives takes the fewest rounds, and within each instant the fewest steps to where it goes on from.
 */
final class ForwardRounds implements AutoCloseable {
    private final SymbolicTask task;
    private final Forest forest;
    private final List<Round> rounds = new ArrayList<>();

    /** For each configuration: the moments that a round starts with, and all that steps lead to from them. */
    private record Round(TaskSet starts, TaskSet moments) {}

    ForwardRounds(SymbolicTask task) {
        this.task = task;
        forest = task.forest;
    }

    /** Adds a round, which starts with those of its possible starts that {@code choice} keeps. */
    void advance(ToIntBiFunction<SymbolicConfiguration, Integer> choice) {
        forest.tidy();
        TaskSet starts = new TaskSet(
                task, mode -> choice.applyAsInt(mode, rounds.isEmpty() ? task.start(mode) : nextStarts(mode)));
        rounds.add(new Round(starts, new TaskSet(task, mode -> mode.saturation().close(starts.in(mode)))));
    }

    /** Returns a path to a target if the last round meets it. No earlier round may meet it, or the path could idle. */
    Optional<Witness> witness(Target target) {
        int met = target.select()
                .applyAsInt(rounds.getLast().moments().in(target.goal().configuration()));
        return met == Forest.EMPTY ? Optional.empty() : Optional.of(walkBack(target.goal(), met));
    }

    @Override
    public void close() {
        for (Round round : rounds) {
            round.starts().close();
            round.moments().close();
        }
    }

    private int nextStarts(SymbolicConfiguration mode) {
        Round last = rounds.getLast();
        int starts = task.images.image(last.moments().in(mode), mode.dynamics().tick());
        for (SymbolicSwitch passage : task.passages) {
            if (passage.target() == mode.index()) {
                starts = forest.union(starts, task.cross(passage, last.moments().in(passage.source())));
            }
        }
        return starts;
    }

    private Witness walkBack(Goal goal, int met) {
        Deque<Move> backward = new ArrayDeque<>();
        SymbolicConfiguration mode = task.modes.get(goal.configuration());
        int targets = met;
        for (int index = rounds.size() - 1; ; index--) {
            Round round = rounds.get(index);
            StepRun run = StepRun.between(
                    task, mode, round.starts().in(mode), round.moments().in(mode), targets);
            run.steps().reversed().forEach(backward::addFirst);
            int[] start = run.start();
            if (index == 0) {
                return new Witness(goal, mode.index(), List.copyOf(backward));
            }
            Round before = rounds.get(index - 1);
            targets = task.images.sources(
                    before.moments().in(mode), mode.dynamics().tick(), forest.singleton(start));
            if (targets != Forest.EMPTY) {
                delayFirst(backward);
                continue;
            }
            for (SymbolicSwitch passage : task.passages) {
                if (passage.target() == mode.index()) {
                    targets = task.uncross(passage, before.moments().in(passage.source()), forest.singleton(start));
                    if (targets != Forest.EMPTY) {
                        backward.addFirst(new Move.Reconfigure(0, passage.index()));
                        mode = task.modes.get(passage.source());
                        break;
                    }
                }
            }
        }
    }

    /** A wait after the last move is no part of a path. */
    private static void delayFirst(Deque<Move> moves) {
        if (!moves.isEmpty()) {
            Move first = moves.removeFirst();
            moves.addFirst(first.withDelay(first.delay() + 1));
        }
    }
}
