package org.reachline.cli.checking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Status;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.KnownIssue;

/** A really full heap may fail any thread, so here the reading of one model throws what it would. */
@Timeout(120)
class SecondTryTest {
    private static final Sources MODEL = new Sources(
            "m.tnces",
            Map.of(
                    "m.tnces",
                    "module M { place p = 1  transition t : p[1, 1] -> p } configuration C { instance m : M }"
                            .getBytes(UTF_8)));

    private final AtomicInteger tries = new AtomicInteger();

    @ParameterizedTest
    @CsvSource({"1, false, COMPLETE", "1, true, COMPLETE", "9, false, FAILED"})
    void aModelThatMeetsAFullHeapBesideAnotherIsTriedOnceMore(
            int failures, boolean against, Status status, @TempDir Path data) throws Exception {
        assertThat(statusBesideAnother(failures, against, data)).isEqualTo(status);
        assertThat(tries).hasValue(2);
    }

    @Test
    @KnownIssue(
            because = "a full heap at the second try is taken to be the model's own doing",
            failsWith = "the model that fits alone")
    void aModelThatFitsAloneSurvivesAHeapThatIsStillFullAtItsSecondTry(@TempDir Path data) throws Exception {
        assertThat(statusBesideAnother(2, false, data))
                .as("the model that fits alone")
                .isEqualTo(Status.COMPLETE);
    }

    private Status statusBesideAnother(int failures, boolean against, Path data) throws Exception {
        OpenModels open = new OpenModels(4, 1L << 40);
        try (LocalChecks checks = new LocalChecks(
                new LocalChecker(data, 4, 64 << 20), 4, CheckOptions.DEFAULT, against ? MODEL : null, open)) {
            CompletableFuture<Sources> slow = new CompletableFuture<>();
            Ticket other = checks.start("other", slow::join);
            Ticket large = checks.start("large", () -> {
                if (tries.incrementAndGet() <= failures) {
                    slow.complete(MODEL);
                    throw new OutOfMemoryError("Java heap space");
                }
                assertThat(other.result()).isDone();
                return MODEL;
            });

            assertThat(other.result().get().status()).isEqualTo(Status.COMPLETE);
            return large.result().get().status();
        }
    }
}
