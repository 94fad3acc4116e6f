package org.reachline.check.job;

import java.math.BigInteger;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;

/**
 * What a count had established when it met its limit. Its driver has ended, and one thread uses it.
 *
 * @param found the findings that it had replayed
 */
record FailedCount(TaskPlan agenda, BuiltInProperties builtIn, Map<Goal, Counterexample> found) {
    static final String HOW = "a count of the states";

    boolean hasFinding() {
        return !found.keySet().stream().allMatch(builtIn::isPlannedEnd);
    }

    /** Returns the counts of the configurations whose states are all known. */
    Map<Integer, Share> shares() {
        Map<Integer, Share> shares = new HashMap<>();
        agenda.answersOfWholeGroups().forEach(answer -> shares.putAll(answer.shares()));
        return shares;
    }

    /** Posts the verdicts on those configurations. What needs further tasks, as {@code no_event_lost} does, stays open. */
    void postTo(Board board) {
        found.keySet().forEach(goal -> board.sawEntered(goal.configuration()));
        for (Question question : board.questions().all()) {
            if (board.ruling(question).orElse(null) instanceof Ruling.Passed
                    && builtIn.goalOf(question).filter(found::containsKey).isPresent()) {
                board.contradict(question);
            }
        }
        for (PartAnswer answer : agenda.answersOfWholeGroups()) {
            answer.shares().forEach((configuration, share) -> post(board, configuration, share));
            passUnmetGoals(board, answer);
            Interruption.untilInterrupted(() -> agenda.routed(agenda.claims().localVerdicts(answer))
                    .forEach((property, verdict) -> post(board, property, verdict)));
        }
    }

    private static void post(Board board, int configuration, Share share) {
        if (share.states().signum() == 0) {
            board.pass(new Question.NeverEntered(configuration), new Ruling.Passed(HOW));
            return;
        }
        board.sawEntered(configuration);
        BitSet idle = new BitSet();
        share.neverFired().forEach(idle::set);
        board.provedNeverToFire(configuration, idle);
        BitSet places = new BitSet();
        places.set(
                0,
                board.questions()
                        .model()
                        .configurations()
                        .get(configuration)
                        .places()
                        .size());
        board.provedBounded(configuration, places);
    }

    private void passUnmetGoals(Board board, PartAnswer answer) {
        Set<Goal> met = answer.witnesses().stream().map(Witness::goal).collect(Collectors.toSet());
        Set<Integer> unknownStandstills = agenda.cutter().withUnknownStandstills(List.of(answer));
        for (Question question : board.questions().all()) {
            builtIn.goalOf(question)
                    .filter(goal -> answer.shares().containsKey(goal.configuration()) && !met.contains(goal))
                    .filter(goal -> goal.kind() != Goal.Kind.TIME_LOCK || answer.knowsTimeLocks())
                    .filter(goal ->
                            goal.kind() != Goal.Kind.STANDSTILL || !unknownStandstills.contains(goal.configuration()))
                    .ifPresent(_ -> board.pass(question, new Ruling.Passed(HOW)));
        }
    }

    private static void post(Board board, int property, Verdict verdict) {
        Question question = new Question.PropertyHolds(property);
        Verdict.Trace trace = verdict.trace();
        if (verdict.holds() && verdict.vacuous()) {
            board.pass(question, new Ruling.Passed(HOW));
            board.pass(new Question.NeverTriggered(property), new Ruling.Passed(HOW));
        } else if (verdict.holds()) {
            Long longest = asLong(verdict.exactValue());
            Long shortest = asLong(verdict.least());
            board.pass(question, new Ruling.Passed(HOW, longest, shortest));
            Stream.of(longest, shortest).filter(Objects::nonNull).forEach(time -> board.sawValue(property, time));
        } else if (trace != null && trace.path() == Witness.Path.WHOLE) {
            board.fail(question, new Ruling.Failed(HOW, trace.moves(), trace.loop()));
        }
    }

    private static @Nullable Long asLong(@Nullable BigInteger number) {
        return number == null ? null : number.longValueExact();
    }
}
