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
import org.reachline.model.Claim;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.property.ReachableSets;

/**
 * What a count has established that has met a limit, or has had a {@link CountFocus}. Its driver has ended, and one thread uses it.
 *
 * @param found the findings that it has replayed
 * @param answers each covers all states of its configurations
 * @param exchanged the verdicts on claims about the whole graph that several tasks have judged together, by their indexes
 * @param neverEntered configurations that are in no answer, since no run leads there
 * @param metNoLimit whether a count of the whole model might decide more
 */
record PartialCount(
        TaskPlan agenda,
        BuiltInProperties builtIn,
        Map<Goal, Counterexample> found,
        List<PartAnswer> answers,
        Map<Integer, Verdict> exchanged,
        Set<Integer> neverEntered,
        boolean metNoLimit) {
    static final String HOW = "a count of the states";

    static PartialCount atLimit(TaskPlan agenda, BuiltInProperties builtIn, Map<Goal, Counterexample> found) {
        return new PartialCount(agenda, builtIn, found, agenda.answersOfWholeGroups(), Map.of(), Set.of(), false);
    }

    boolean hasFinding() {
        return !found.keySet().stream().allMatch(builtIn::isPlannedEnd);
    }

    /** Returns the counts of the configurations whose states are all known. */
    Map<Integer, Share> shares() {
        Map<Integer, Share> shares = new HashMap<>();
        answers.forEach(answer -> shares.putAll(answer.shares()));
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
        neverEntered.forEach(index -> board.pass(new Question.NeverEntered(index), new Ruling.Passed(HOW)));
        for (PartAnswer answer : answers) {
            answer.shares().forEach((configuration, share) -> post(board, configuration, share));
            passUnmetGoals(board, answer);
            post(board, agenda.claims().ownVerdicts(answer));
        }
        post(board, exchanged);
    }

    private void post(Board board, Map<Integer, Verdict> verdicts) {
        Interruption.untilInterrupted(
                () -> agenda.routed(verdicts).forEach((property, verdict) -> post(board, property, verdict)));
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
        Set<Integer> unknownStandstills = agenda.cutter().withUnknownStandstills(List.of(answer), agenda::mayBeEntered);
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
            Verdict measured = board.questions().claim(property) instanceof Claim.LeadsTo
                    ? verdict.withTimesBelow(ReachableSets.LONGEST_STAY)
                    : verdict;
            Long longest = asLong(measured.exactValue());
            Long shortest = asLong(measured.least());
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
