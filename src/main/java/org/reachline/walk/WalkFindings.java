package org.reachline.walk;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.task.Verdict;

/** The shortest failure that one thread's walks have found for each question, and what else they have seen. Not thread-safe. */
final class WalkFindings {
    static final String HOW = "a random walk";

    private final WalkTargets targets;

    /** These are by the number of the question. A question without a failure has the largest length. */
    private final int[] lengths;

    private final @Nullable Failure[] failures;
    private final BitSet sighted = new BitSet();

    /** The numbers of the questions that have failed, in the order of their discovery. */
    private final List<Integer> failed = new ArrayList<>();

    private WalkHabits habits;

    /** @param habits those of the walk that has found it */
    record Failure(WalkPath path, int loop, WalkHabits habits) {}

    WalkFindings(WalkTargets targets, WalkHabits habits) {
        this.targets = targets;
        this.habits = habits;
        lengths = new int[targets.size()];
        Arrays.fill(lengths, Integer.MAX_VALUE);
        failures = new Failure[targets.size()];
    }

    /** Returns those of the walk in progress. */
    WalkHabits habits() {
        return habits;
    }

    void beginWalk(WalkHabits newHabits) {
        habits = newHabits;
    }

    boolean hasFailed(int question) {
        return lengths[question] != Integer.MAX_VALUE;
    }

    /** Whether a failure with so many moves would be the shortest. */
    boolean wants(int question, int length) {
        return length < lengths[question];
    }

    /** The moves that lead to the state show the question to fail. */
    void fail(int question, WalkState state) {
        if (wants(question, state.depth())) {
            fail(question, state.path(), Verdict.Trace.NO_LOOP);
        }
    }

    void fail(int question, WalkPath path, int loop) {
        if (!hasFailed(question)) {
            failed.add(question);
        }
        if (wants(question, path.size())) {
            lengths[question] = path.size();
            failures[question] = new Failure(path, loop, habits);
        }
    }

    /** A walk has met the goal of an {@code EF}, or the premise of a property. */
    void sight(int question) {
        sighted.set(question);
    }

    int failureCount() {
        return failed.size();
    }

    Failure failure(int position) {
        return requireNonNull(failures[failed.get(position)]);
    }

    /**
     * Posts what the board lacks. The board replays each failure, which costs far more than its walk did. So one that replaces
     * another must be shorter by a factor.
     */
    void post(Board board, double leastGain) {
        for (int number : failed) {
            Question question = targets.question(number);
            Failure failure = requireNonNull(failures[number]);
            if (!(board.ruling(question).orElse(null) instanceof Ruling.Failed known)
                    || failure.path().size() * leastGain < known.moves().size()) {
                board.fail(question, new Ruling.Failed(HOW, failure.path().moves(), failure.loop()));
            }
        }
        sighted.stream().mapToObj(targets::question).forEach(question -> {
            if (question instanceof Question.NeverTriggered(int property)) {
                board.sawTrigger(property);
            } else {
                board.pass(question, new Ruling.Passed(HOW));
            }
        });
    }
}
