package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.reachline.check.Result;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.testing.Models;

/** The model here takes for ever to read. */
class LocalJobTest {
    private final CompletableFuture<Void> reading = new CompletableFuture<>();
    private final CompletableFuture<Void> threadFree = new CompletableFuture<>();

    @Test
    void theTimeLimitEndsTheReading() {
        LocalJob job = begin(1_000);

        assertThat(threadFree).succeedsWithin(Duration.ofMinutes(1));
        assertThat(((Result.Unanswered) job.result().join()).error()).isEqualTo("the time limit of 1 s has passed");
    }

    @Test
    void aCancellationEndsTheReading() {
        LocalJob job = begin(0);
        reading.join();
        job.cancel();

        assertThat(threadFree).succeedsWithin(Duration.ofMinutes(1));
    }

    /** A report does so, on the thread that has ended the job. */
    @Test
    void whoeverGetsTheResultMayReadAModelThoughTheJobIsInterrupted() {
        LocalJob job = begin(0);
        CompletableFuture<?> report = job.result().thenApply(_ -> Models.parse("configuration C {}"));
        Interruption.run(() -> true, job::cancel);

        assertThat(report).succeedsWithin(Duration.ofMinutes(1));
    }

    private LocalJob begin(long limitMillis) {
        CheckOptions options =
                new CheckOptions(true, CheckOptions.Method.AUTO, 0, 1_000, false, 5_000, limitMillis, false);
        LocalJob job = new LocalJob("model", "job", Duration.ZERO, Duration.ZERO, this::readForEver, options);
        job.begin(
                (_, _) -> fail("no task is started"),
                step -> Thread.ofPlatform().daemon().start(() -> {
                    step.run();
                    threadFree.complete(null);
                }));
        return job;
    }

    private ParsedModel readForEver() {
        while (true) {
            var _ = ModelReader.parse(Models.sources("configuration C {}"));
            reading.complete(null);
        }
    }
}
