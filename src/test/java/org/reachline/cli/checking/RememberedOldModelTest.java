package org.reachline.cli.checking;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Models;

/** A local comparison leaves an old model without a verdict in the store for the next command. */
final class RememberedOldModelTest {
    private static final String STOCK = """
            module Stock { place left = 2, gone  transition take : left[1, 1] -> gone  transition rest : gone[9, 9] -> gone }
            configuration A { instance stock : Stock }
            """;

    @Test
    void theNextCommandGivesItOnlyAShortCheck(@TempDir Path data) {
        Sources old = Models.sources(
                "module Heap { place parts  transition add : -> parts } configuration A { instance heap : Heap }");
        CheckOptions options = CheckOptions.DEFAULT;
        try (LocalChecks checks = new LocalChecks(new LocalChecker(data, 1, 1 << 28), 1, options, old)) {
            Result result = checks.start("revision", () -> Models.sources(STOCK))
                    .result()
                    .join();

            assertThat(result.status()).isEqualTo(Status.COMPLETE);
        }

        try (LocalChecker next = new LocalChecker(data, 1, 1 << 28)) {
            assertThat(next.oldModels()
                            .plan(() -> old, options)
                            .join()
                            .options()
                            .timeLimitMillis())
                    .isPositive();
        }
    }
}
