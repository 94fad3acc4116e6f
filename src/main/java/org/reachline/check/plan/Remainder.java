package org.reachline.check.plan;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.reachline.check.Answer;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Verdict;

/**
 * What the store leaves to be done of a task. Immutable.
 *
 * @param task the same task with only the claims that have no stored verdict
 * @param verdicts one for each claim of the whole task, which is undecided if the remaining task has it
 * @param stored the whole task's answer, if nothing is left
 */
record Remainder(byte[] task, List<Verdict> verdicts, Optional<Answer> stored) {
    /** Returns the remainder of a task of which nothing is known. */
    static Remainder allOf(byte[] task) {
        return new Remainder(task, List.of(), Optional.empty());
    }

    /** Turns an answer to the remaining task into one to the whole task. */
    Answer completed(Answer answer) {
        Outcome outcome = answer.outcome();
        if (verdicts.isEmpty() || !outcome.complete()) {
            return answer;
        }
        Iterator<Verdict> fresh = outcome.verdicts().iterator();
        List<Verdict> all = new ArrayList<>(verdicts);
        all.replaceAll(known -> known.equals(Verdict.UNDECIDED) ? fresh.next() : known);
        return answer.withOutcome(outcome.withVerdicts(all));
    }
}
