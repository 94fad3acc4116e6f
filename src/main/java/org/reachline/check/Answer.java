package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.ComponentUse;
import org.reachline.decide.Decisions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Work;

/**
 * A task's outcome and how it was got.
 *
 * @param components the component spaces that this run built or reused
 * @param restored the configurations whose states came from the store, though others were computed
 * @param changed the paths of the basic instances whose nets the store had never seen
 * @param decisions null unless the task was to decide a whole model. The outcome is then empty.
 */
public record Answer(
        Outcome outcome,
        Source source,
        List<ComponentUse> components,
        List<String> changed,
        Set<Integer> restored,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Decisions decisions) {
    private static final Comparator<Outcome> FULLEST_LAST = Comparator.comparing(
                    Outcome::undecidedClaims, Comparator.reverseOrder())
            .thenComparing(Outcome::knowsTimeLocks)
            .thenComparing(Outcome::missingPaths, Comparator.reverseOrder());

    public Answer(Outcome outcome, Source source, List<ComponentUse> components) {
        this(outcome, source, components, List.of(), Set.of());
    }

    public Answer(
            Outcome outcome,
            Source source,
            List<ComponentUse> components,
            List<String> changed,
            Set<Integer> restored) {
        this(outcome, source, components, changed, restored, null);
    }

    public static Answer of(Decisions decisions, Source source) {
        return new Answer(
                new Outcome(false, List.of(), List.of(), Work.NONE), source, List.of(), List.of(), Set.of(), decisions);
    }

    /** Returns how many verdicts this answer so far lacks. */
    public int openVerdicts() {
        return decisions == null ? outcome.undecidedClaims() : decisions.open();
    }

    /** Returns the number of states, or the largest long if there are more. */
    public long states() {
        return outcome.shares().stream()
                .map(Share::states)
                .reduce(BigInteger.ZERO, BigInteger::add)
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .longValueExact();
    }

    /** Returns this answer so far, unless another to the same task has more verdicts, or as many and more paths. It keeps the verdicts of both. */
    public Answer orFuller(Answer other) {
        return other.isFullerThan(this) ? other.withVerdictsOf(this) : withVerdictsOf(other);
    }

    private Answer withVerdictsOf(Answer other) {
        Outcome both = outcome.withVerdictsOf(other.outcome);
        return both.undecidedClaims() == outcome.undecidedClaims() ? this : withOutcome(both);
    }

    public boolean isFullerThan(Answer other) {
        return FULLEST_LAST.compare(outcome, other.outcome) > 0;
    }

    public Answer withWork(Work work) {
        return withOutcome(outcome.withWork(work));
    }

    public Answer withOutcome(Outcome other) {
        return new Answer(other, source, components, changed, restored, decisions);
    }

    /** Returns it as a job has it whose task another job has paid for. */
    public Answer shared() {
        return decisions == null ? reusing(outcome) : of(decisions, Source.STORED);
    }

    /** Returns the answer of a run that did no work but take this outcome from another. */
    public static Answer reusing(Outcome outcome) {
        long entered = outcome.shares().stream()
                .filter(share -> share.states().signum() > 0)
                .count();
        Work work = new Work(0, 0, 0, entered, 0, 0, outcome.work().savedMillis());
        return new Answer(outcome.withWork(work), Source.STORED, List.of());
    }
}
