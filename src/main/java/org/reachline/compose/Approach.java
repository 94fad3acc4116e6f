package org.reachline.compose;

import java.util.ArrayList;
import java.util.List;
import org.reachline.compose.diagram.Forest;

/**
 * The moments from which a goal can be met in at most 0, 1, 2 and more rounds, up to a start of the task. A round is a
 * unit of time or a switch. The quickest way to a goal takes no needless loops, so these sets stay simple where the
 * sets reached after so many rounds do not.
 */
final class Approach implements AutoCloseable {
    private final SymbolicTask task;
    private final Forest forest;
    private final Reachability reachability;
    private final Target target;
    private final List<TaskSet> rounds = new ArrayList<>();

    Approach(SymbolicTask task, Reachability reachability, Target target) {
        this.task = task;
        this.forest = task.forest;
        this.reachability = reachability;
        this.target = target;
    }

    /** Adds a round, and returns whether that reaches a start. */
    boolean widen() {
        forest.tidy();
        rounds.add(new TaskSet(task, mode -> {
            int ends = rounds.isEmpty() ? meetingGoal(mode) : oneRoundFurther(mode);
            return mode.saturation().closeBackwards(reachability.moments(mode), ends);
        }));
        return task.modes.stream().anyMatch(mode -> onTheWay(0, mode, task.start(mode)) != Forest.EMPTY);
    }

    /** Returns those of some moments, reached after so many rounds, that lie on a quickest way to the goal. */
    int onTheWay(int roundsPassed, SymbolicConfiguration mode, int moments) {
        return forest.intersection(moments, rounds.reversed().get(roundsPassed).in(mode));
    }

    @Override
    public void close() {
        rounds.forEach(TaskSet::close);
    }

    private int meetingGoal(SymbolicConfiguration mode) {
        return mode.index() == target.goal().configuration()
                ? target.select().applyAsInt(reachability.moments(mode))
                : Forest.EMPTY;
    }

    private int oneRoundFurther(SymbolicConfiguration mode) {
        int moments = reachability.moments(mode);
        int near = rounds.getLast().in(mode);
        int further =
                forest.union(near, task.images.sources(moments, mode.dynamics().tick(), near));
        for (SymbolicSwitch passage : task.leaving(mode)) {
            if (passage.carry().isPresent()) {
                further = forest.union(
                        further, task.uncross(passage, moments, rounds.getLast().in(passage.target())));
            }
        }
        return further;
    }
}
