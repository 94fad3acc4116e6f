package org.reachline.walk;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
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

    /** The numbers of the questions that these walks have failed, in the order of their discovery. */
    private final List<Integer> failed = new ArrayList<>();

    /** The same by {@link WalkTargets#kind}, with those that had failed before. */
    private final Map<String, List<Integer>> failedByKind = new HashMap<>();

    private WalkHabits habits;

    /** @param habits those of the walk that has found it, or null if it was known before */
    record Failure(WalkPath path, int loop, @Nullable WalkHabits habits) {}

    WalkFindings(WalkTargets targets, WalkHabits habits) {
        this.targets = targets;
        this.habits = habits;
        lengths = new int[targets.size()];
        Arrays.fill(lengths, Integer.MAX_VALUE);
        failures = new Failure[targets.size()];
        targets.earlierFailures.forEach(this::keep);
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
        keep(question, new Failure(path, loop, habits));
    }

    private void keep(int question, Failure failure) {
        if (!hasFailed(question)) {
            failedByKind
                    .computeIfAbsent(targets.kind(question), _ -> new ArrayList<>())
                    .add(question);
            if (failure.habits() != null) {
                failed.add(question);
            }
        }
        if (wants(question, failure.path().size())) {
            lengths[question] = failure.path().size();
            failures[question] = failure;
        }
    }

    /** Takes over another series' failures, where they are new or shorter. */
    void learnFrom(WalkFindings other) {
        other.failed.forEach(question -> keep(question, other.failure(question)));
    }

    /** A walk has met the goal of an {@code EF}, or the premise of a property. */
    void sight(int question) {
        sighted.set(question);
    }

    boolean knowsAnyFailure() {
        return !failedByKind.isEmpty();
    }

    int failureCount() {
        return failed.size();
    }

    /** Takes the number of a question that has failed. */
    Failure failure(int question) {
        return requireNonNull(failures[question]);
    }

    /** Draws one of the {@link #failureCount} failures that these walks have found. */
    Failure drawFailure(SplittableRandom random) {
        return failure(failed.get(random.nextInt(failed.size())));
    }

    /** Returns numbers of questions. The caller does not change the list. */
    List<Integer> failedOfKind(String kind) {
        return failedByKind.getOrDefault(kind, List.of());
    }

    Stream<Failure> ownFailures() {
        return failed.stream().map(this::failure);
    }

    /**
     * Returns the failures that the board lacks. The board replays each, which costs far more than its walk did. So one that replaces
     * another must be shorter by a factor.
     */
    Map<Question, Ruling.Failed> newsFor(Board board, double leastGain) {
        Map<Question, Ruling.Failed> news = new LinkedHashMap<>();
        for (int number : failed) {
            Question question = targets.question(number);
            Failure failure = requireNonNull(failures[number]);
            if (!(board.ruling(question).orElse(null) instanceof Ruling.Failed known)
                    || failure.path().size() * leastGain < known.length()) {
                news.put(question, new Ruling.Failed(HOW, failure.path().moves(), failure.loop()));
            }
        }
        return news;
    }

    void postSightings(Board board) {
        sighted.stream().mapToObj(targets::question).forEach(question -> {
            if (question instanceof Question.NeverTriggered(int property)) {
                board.sawTrigger(property);
            } else {
                board.pass(question, new Ruling.Passed(HOW));
            }
        });
    }
}
