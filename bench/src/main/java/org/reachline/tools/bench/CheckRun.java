package org.reachline.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.reachline.check.JobWork;

/** The results of one {@code check} command, in the order of its models. */
record CheckRun(List<Job> jobs, Usage usage) {
    static final String INVALID = "invalid";

    /** One model's result. */
    sealed interface Job {}

    /** A verdict, and the seconds from the start of the command until it was printed. */
    record Answered(ComparedAnswer answer, JobWork work, double printedSeconds) implements Job {}

    /** Any status but {@code complete}, or a result that leaves something undecided. */
    record Unanswered(String status, String error) implements Job {
        boolean isInvalid() {
            return status.equals(INVALID);
        }
    }

    static CheckRun parse(TimedRun run, Usage usage) throws IOException {
        List<Job> jobs = new ArrayList<>();
        for (TimedRun.Printed line : run.output()) {
            JsonNode result = ComparedAnswer.JSON.readTree(line.text());
            String status = result.path("status").asText();
            if (!result.path("undecided").isEmpty()) {
                jobs.add(new Unanswered(
                        "undecided", String.join(", ", result.get("undecided").findValuesAsText("name"))));
                continue;
            }
            jobs.add(
                    status.equals("complete")
                            ? new Answered(
                                    ComparedAnswer.JSON.treeToValue(result, ComparedAnswer.class),
                                    ComparedAnswer.JSON.treeToValue(result.get("work"), JobWork.class),
                                    line.seconds())
                            : new Unanswered(status, result.path("error").asText()));
        }
        return new CheckRun(jobs, usage);
    }

    long invalid() {
        return jobs.stream()
                .filter(job -> job instanceof Unanswered unanswered && unanswered.isInvalid())
                .count();
    }

    List<Answered> answered() {
        return jobs.stream()
                .filter(Answered.class::isInstance)
                .map(Answered.class::cast)
                .toList();
    }
}
