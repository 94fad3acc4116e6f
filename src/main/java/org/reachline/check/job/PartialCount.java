package org.reachline.check.job;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.reachline.check.Counterexample;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.ClaimScope;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;

/**
 * What a count has established that has met a limit, or has had a {@link CountFocus}. Its driver has ended, and one thread uses it.
 *
 * @param found the findings that it has replayed, and {@code witnesses} their paths from their entries
 * @param answers each covers all states of its configurations
 * @param exchanged the verdicts on claims about the whole graph that several tasks have judged together, by their indexes
 * @param neverEntered configurations that are in no answer, since no run leads there
 * @param metNoLimit whether a count of the whole model might decide more
 */
record PartialCount(
        TaskPlan agenda,
        BuiltInProperties builtIn,
        Map<Goal, Counterexample> found,
        List<Witness> witnesses,
        List<PartAnswer> answers,
        Map<Integer, Verdict> exchanged,
        Set<Integer> neverEntered,
        boolean metNoLimit) {

    static PartialCount atLimit(
            TaskPlan agenda, BuiltInProperties builtIn, Map<Goal, Counterexample> found, List<Witness> witnesses) {
        return new PartialCount(
                agenda, builtIn, found, witnesses, agenda.answersOfWholeGroups(), Map.of(), Set.of(), false);
    }

    /** Returns the counts of the configurations whose states are all known. */
    Map<Integer, Share> shares() {
        Map<Integer, Share> shares = new HashMap<>();
        answers.forEach(answer -> shares.putAll(answer.shares()));
        return shares;
    }

    /** Posts the verdicts on those configurations. What needs further tasks, as {@code no_event_lost} does, stays open. */
    void postTo(Board board) {
        CountRulings rulings = new CountRulings(board.questions());
        rulings.addGoals(builtIn, found.keySet(), _ -> false);
        found.keySet().forEach(goal -> rulings.addEntering(goal.configuration(), true));
        neverEntered.forEach(index -> rulings.addEntering(index, false));
        Map<Integer, Verdict> verdicts = new HashMap<>();
        for (PartAnswer answer : answers) {
            answer.shares().forEach(rulings::add);
            rulings.addGoals(builtIn, found.keySet(), ruledOutBy(answer));
            verdicts.putAll(agenda.claims().ownVerdicts(answer));
        }
        verdicts.putAll(exchanged);
        // A verdict does not wait for its trace, which the time limit may cost.
        verdicts.forEach((property, verdict) -> {
            if (isJudged(board.questions().claim(property).scope())) {
                rulings.add(property, verdict);
            }
        });
        rulings.postTo(board);
        shares().forEach((configuration, share) -> postNet(board, configuration, share));
        Map<Question, Verdict> failures = tracedFindings(board);
        verdicts.forEach((property, verdict) -> failures.put(new Question.PropertyHolds(property), verdict));
        Interruption.untilInterrupted(() -> agenda.routed(failures).forEach((question, verdict) -> {
            Verdict.Trace trace = verdict.trace();
            if (!verdict.holds() && trace != null && trace.path() == Witness.Path.WHOLE) {
                board.fail(question, new Ruling.Failed(CountRulings.HOW, trace.moves(), trace.loop()));
            }
        }));
    }

    /** The board needs their moves, since it is all that a later driver or a cancelled job has. */
    private Map<Question, Verdict> tracedFindings(Board board) {
        Map<Goal, Witness> shortest = witnesses.stream()
                .filter(witness -> !witness.traceLeftOut()
                        && found.containsKey(witness.goal())
                        && found.get(witness.goal()).traceLeftOut() == null)
                .collect(Collectors.toMap(
                        Witness::goal,
                        witness -> witness,
                        BinaryOperator.minBy(Comparator.comparingInt(
                                witness -> witness.moves().size()))));
        Map<Question, Verdict> failures = new HashMap<>();
        for (Question question : board.questions().all()) {
            builtIn.goalOf(question)
                    .map(shortest::get)
                    .map(path -> new Verdict.Trace(path.entry(), path.moves(), Verdict.Trace.NO_LOOP, path.path()))
                    .ifPresent(trace -> failures.put(question, new Verdict(false, null, null, trace)));
        }
        return failures;
    }

    private boolean isJudged(ClaimScope scope) {
        return answers.stream()
                .flatMap(answer -> answer.shares().entrySet().stream())
                .anyMatch(share -> scope.judges(share.getKey())
                        && share.getValue().states().signum() > 0);
    }

    private static void postNet(Board board, int configuration, Share share) {
        if (share.states().signum() > 0) {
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
    }

    private Predicate<Goal> ruledOutBy(PartAnswer answer) {
        Set<Goal> met = answer.witnesses().stream().map(Witness::goal).collect(Collectors.toSet());
        Set<Integer> unknownStandstills = agenda.cutter().withUnknownStandstills(List.of(answer), agenda::mayBeEntered);
        return goal -> answer.shares().containsKey(goal.configuration())
                && !met.contains(goal)
                && (goal.kind() != Goal.Kind.TIME_LOCK || answer.knowsTimeLocks())
                && (goal.kind() != Goal.Kind.STANDSTILL || !unknownStandstills.contains(goal.configuration()));
    }
}
