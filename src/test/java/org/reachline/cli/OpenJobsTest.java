package org.reachline.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.reachline.cli.checking.OpenJobs;

class OpenJobsTest {
    @Test
    void theNoticeCancelsJustTheJobsThatWereSubmittedAndHaveNotEnded() {
        try (OpenJobs jobs = new OpenJobs(Path.of("cluster.json"), () -> List.of("ended", "running"))) {
            CompletableFuture<String> end = new CompletableFuture<>();
            jobs.track(completedFuture("ended"), completedFuture("ok"));
            jobs.track(completedFuture("running"), end);
            jobs.track(new CompletableFuture<>(), new CompletableFuture<>());
            assertThat(jobs.notice())
                    .contains("goes on with 1 job")
                    .endsWith("cancel --cluster cluster.json running\n");

            end.complete("ok");
            assertThat(jobs.notice()).isEmpty();
        }
    }
}
