package org.reachline.check.job;

import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Claim;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Verdict;
import org.reachline.property.ReachableSets;

/**
 * Turns what a count has established into rulings on a model's questions. Its failures are without their traces, which the count
 * replays and words itself. Not thread-safe.
 */
final class CountRulings {
    static final String HOW = "a count of the states";

    private final ModelQuestions questions;
    private final Map<Question, Ruling> rulings = new LinkedHashMap<>();

    CountRulings(ModelQuestions questions) {
        this.questions = questions;
    }

    ModelQuestions questions() {
        return questions;
    }

    void add(Question question, boolean holds) {
        rulings.put(question, holds ? new Ruling.Passed(HOW) : Ruling.Failed.withoutTrace(HOW, null));
    }

    /** Takes the share of a configuration whose states are all known. */
    void add(int configuration, Share share) {
        addEntering(configuration, share.states().signum() > 0);
        add(new Question.NoSwitchOnlyState(configuration), !share.switchOnly());
    }

    void addEntering(int configuration, boolean entered) {
        rulings.put(new Question.NeverEntered(configuration), entered ? new Ruling.Seen() : new Ruling.Passed(HOW));
    }

    void addGoals(BuiltInProperties builtIn, Set<Goal> found, Predicate<Goal> ruledOut) {
        for (Question question : questions.all()) {
            builtIn.goalOf(question)
                    .filter(goal -> found.contains(goal) || ruledOut.test(goal))
                    .ifPresent(goal -> add(question, !found.contains(goal)));
        }
    }

    /** Takes the verdict on a property that is judged in some state. */
    void add(int property, Verdict verdict) {
        if (verdict.equals(Verdict.UNDECIDED)) {
            return;
        }
        Question question = new Question.PropertyHolds(property);
        boolean vacuous = verdict.holds() && verdict.vacuous();
        rulings.put(new Question.NeverTriggered(property), vacuous ? new Ruling.Passed(HOW) : new Ruling.Seen());
        if (verdict.holds() && !vacuous) {
            Verdict measured = questions.claim(property) instanceof Claim.LeadsTo
                    ? verdict.withTimesBelow(ReachableSets.LONGEST_STAY)
                    : verdict;
            rulings.put(question, new Ruling.Passed(HOW, asLong(measured.exactValue()), asLong(measured.least())));
        } else {
            add(question, verdict.holds());
        }
    }

    /** Only the number of states that a query has counted can be too large, and that is no bound. */
    private static @Nullable Long asLong(@Nullable BigInteger number) {
        return number == null || number.bitLength() >= Long.SIZE ? null : number.longValue();
    }

    boolean has(Question question) {
        return rulings.containsKey(question);
    }

    void postTo(Board board) {
        rulings.forEach(board::counted);
    }
}
