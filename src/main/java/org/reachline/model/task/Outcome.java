package org.reachline.model.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Streams;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The answer to a task: a share for each configuration and a witness for each reachable goal. A run that was told to
 * stop at its first deadlock or violation, and did, is not {@code complete}: it has that witness and no shares.
 *
 * @param verdicts one for each of the task's claims, if the outcome is complete
 * @param knowsTimeLocks whether each configuration that has a time lock has its witness, if the task seeks
 *     them. Otherwise none has.
 */
public record Outcome(
        boolean complete,
        List<Share> shares,
        List<Witness> witnesses,
        Work work,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Verdict> verdicts,

        boolean knowsTimeLocks) {
    public Outcome {
        witnesses = Witness.withinLimit(witnesses);
    }

    public Outcome(boolean complete, List<Share> shares, List<Witness> witnesses, Work work) {
        this(complete, shares, witnesses, work, List.of(), false);
    }

    /** Whether no run with more memory or time could improve on it, so that it may be stored. */
    public boolean definitive() {
        return complete && undecidedClaims() == 0 && missingPaths() == 0;
    }

    /** Returns how many claims are still to be judged. Only the outcome so far of a run has any. */
    public int undecidedClaims() {
        return Collections.frequency(verdicts, Verdict.UNDECIDED);
    }

    /** Returns how many of its paths a longer search may yet find. */
    public long missingPaths() {
        return Stream.concat(
                        witnesses.stream().map(Witness::path),
                        verdicts.stream()
                                .flatMap(verdict -> Stream.ofNullable(verdict.trace()))
                                .map(Verdict.Trace::path))
                .filter(path -> path == Witness.Path.NOT_FOUND)
                .count();
    }

    /** Returns the same outcome, in which these witnesses stand for those of their goals. */
    public Outcome withWitnesses(List<Witness> better) {
        List<Witness> firstOfEachGoalCounts =
                Stream.concat(better.stream(), witnesses.stream()).toList();
        return new Outcome(complete, shares, firstOfEachGoalCounts, work, verdicts, knowsTimeLocks);
    }

    public Outcome withVerdicts(List<Verdict> others) {
        return new Outcome(complete, shares, witnesses, work, others, knowsTimeLocks);
    }

    /** Fills in its undecided claims from another outcome so far of the same task. Returns this very one if that adds nothing. */
    public Outcome withVerdictsOf(Outcome other) {
        if (other.verdicts.size() != verdicts.size()) {
            return this;
        }
        List<Verdict> both = Streams.zip(
                        verdicts.stream(),
                        other.verdicts.stream(),
                        (own, further) -> own.equals(Verdict.UNDECIDED) ? further : own)
                .toList();
        return both.equals(verdicts) ? this : withVerdicts(both);
    }

    /** Returns the same counts and witnesses with another account of the work. */
    public Outcome withWork(Work other) {
        return new Outcome(complete, shares, witnesses, other, verdicts, knowsTimeLocks);
    }
}
