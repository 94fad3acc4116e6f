package org.reachline.cluster.protocol;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.JobSummary;
import org.reachline.model.language.diagnostic.Excerpts;

/** What a list of jobs shows of a result. The fields are those of {@link JobSummary}. */
public record JobOutline(
        List<JobSummary.Verdict> verdicts,
        List<String> findings,
        List<String> undecided,
        @Nullable RevisionComparison against,
        @Nullable String error,
        @Nullable JobCost cost) {
    public static final JobOutline NONE = ofVerdicts(List.of());

    private static final int LONGEST_ERROR = 300;

    @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
    public JobOutline {
        undecided = Objects.requireNonNullElse(undecided, List.of());
    }

    /** Version 1 of the catalog holds only the array of verdicts. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static JobOutline ofVerdicts(List<JobSummary.Verdict> verdicts) {
        return new JobOutline(verdicts, List.of(), List.of(), null, null, null);
    }

    public static JobOutline of(Result result, @Nullable JobCost cost) {
        if (result instanceof Result.Judged judged) {
            return new JobOutline(
                    judged.configurations().stream()
                            .map(one -> new JobSummary.Verdict(
                                    one.name(),
                                    one.neverEntered() ? BigInteger.ZERO : one.states(),
                                    one.hasDeadlock() && !one.deadlockAllowed(),
                                    one.violated()))
                            .toList(),
                    judged.propertyFailures()
                            .map(failure -> Finding.of(failure).name())
                            .toList(),
                    judged.undecidedNames(),
                    result.against(),
                    result instanceof Result.Decided decided && decided.error() != null
                            ? Excerpts.of(decided.error(), LONGEST_ERROR)
                            : null,
                    cost);
        }
        String error = result instanceof Result.Unanswered none ? Excerpts.of(none.error(), LONGEST_ERROR) : null;
        return new JobOutline(
                List.of(),
                Findings.of(result).stream().map(Finding::name).toList(),
                List.of(),
                result.against(),
                error,
                cost);
    }
}
