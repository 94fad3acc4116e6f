package org.reachline.cluster.protocol;

import java.util.ArrayList;
import java.util.List;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.JobSummary;

/**
 * How a job ended.
 *
 * @param verdicts an array of {@link JobSummary.Verdict}
 * @param result a {@link Result}
 */
public record JobEnding(Status status, Packed verdicts, Packed result) {
    /** Packs a result. One that is too large to store becomes a failure that says so. */
    public static JobEnding of(Result result) {
        List<JobSummary.Verdict> verdicts = result instanceof Result.Complete complete
                ? complete.configurations().stream()
                        .map(one -> verdictOn(one, complete))
                        .toList()
                : List.of();
        JobEnding ending = new JobEnding(result.status(), Packed.ofValue(verdicts), Packed.ofValue(result));
        if (ending.size() > Message.MAX_CARGO_BYTES) {
            String error = "the result is too large for the cluster to store; check this model on one machine";
            return of(new Result.Unanswered(result.model(), result.job(), Status.FAILED, error));
        }
        return ending;
    }

    public int size() {
        return verdicts.size() + result.size();
    }

    private static JobSummary.Verdict verdictOn(ConfigurationResult configuration, Result.Complete result) {
        List<String> violated = new ArrayList<>(configuration.violated());
        result.failedProperties().stream()
                .filter(property -> configuration.name().equals(property.configuration()))
                .forEach(property -> violated.add(property.name()));
        return new JobSummary.Verdict(configuration.name(), configuration.states(), configuration.deadlock(), violated);
    }
}
