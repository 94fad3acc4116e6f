package org.reachline.cli.checking;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;

/** What kept an old model from its verdict may be over by the next comparison, so no such ending is kept. */
final class UndecidedOldModelsTest {
    private static final String STOCK = """
            module Stock { place left = 2, gone  transition take : left[1, 1] -> gone  transition rest : gone[9, 9] -> gone }
            configuration A { instance stock : Stock }
            """;

    @Test
    void theStoreGetsNoEndingWithoutAVerdict(@TempDir Path data) {
        Sources old = Models.sources(
                "module Heap { place parts  transition add : -> parts } configuration A { instance heap : Heap }");
        Queue<String> stored = new ConcurrentLinkedQueue<>();
        Store store = new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                return Optional.empty();
            }

            @Override
            public boolean put(byte[] key, byte[] value) {
                return stored.add(new String(key, StandardCharsets.ISO_8859_1));
            }
        };

        try (LocalChecks checks =
                new LocalChecks(new LocalChecker(data, store, 1, 1 << 28), 1, CheckOptions.DEFAULT, old)) {
            Result result = checks.start("revision", () -> Models.sources(STOCK))
                    .result()
                    .join();

            assertThat(result.against().error()).startsWith("failed");
        }
        assertThat(stored).isNotEmpty().noneMatch(key -> key.contains("module Heap"));
    }
}
