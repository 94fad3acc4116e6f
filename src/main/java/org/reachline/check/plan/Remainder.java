package org.reachline.check.plan;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.reachline.check.Answer;
import org.reachline.check.TaskRun;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Verdict;

/**
 * What the store leaves to be done of a task. Immutable.
 *
 * @param task the same task with only the claims that have no stored verdict
 * @param verdicts one for each claim of the whole task, which is undecided if the remaining task has it
 * @param stored the whole task's answer, if nothing is left
 */
public record Remainder(byte[] task, List<Verdict> verdicts, Optional<Answer> stored) {
    /** Returns the remainder of a task of which nothing is known. */
    static Remainder allOf(byte[] task) {
        return new Remainder(task, List.of(), Optional.empty());
    }

    /** Takes an item for each claim of the whole task, or none, and returns those of the remaining claims. */
    public <T> List<T> remaining(List<T> items) {
        return verdicts.isEmpty()
                ? items
                : IntStream.range(0, items.size())
                        .filter(index -> verdicts.get(index).equals(Verdict.UNDECIDED))
                        .mapToObj(items::get)
                        .toList();
    }

    /** Turns an answer to the remaining task into one to the whole task. */
    public Answer completed(Answer answer) {
        Outcome outcome = answer.outcome();
        if (verdicts.isEmpty() || !outcome.complete()) {
            return answer;
        }
        Iterator<Verdict> fresh = outcome.verdicts().iterator();
        List<Verdict> all = new ArrayList<>(verdicts);
        all.replaceAll(known -> known.equals(Verdict.UNDECIDED) ? fresh.next() : known);
        return answer.withOutcome(outcome.withVerdicts(all));
    }

    /** Turns a run of the remaining task into one of the whole task. */
    public TaskRun completed(TaskRun run, List<String> claimNames) {
        return verdicts.isEmpty()
                ? run
                : new CompletedRun(
                        this, run, remaining(claimNames), run.answer().thenApply(this::completed));
    }

    private record CompletedRun(
            Remainder remainder, TaskRun run, List<String> claimNames, CompletableFuture<Answer> answer)
            implements TaskRun {
        @Override
        public Progress progress() {
            return run.progress().withClaimNames(claimNames);
        }

        @Override
        public List<Sighting> sightings() {
            return run.sightings();
        }

        @Override
        public Optional<Answer> interim() {
            return run.interim().map(remainder::completed);
        }

        @Override
        public CompletableFuture<Void> missedStore() {
            return run.missedStore();
        }

        @Override
        public void confirm() {
            run.confirm();
        }

        @Override
        public void cancel() {
            run.cancel();
        }
    }
}
