package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random {@link CatalogHistory}s against the real catalog and ledger. For a long run, set {@code
 * -Dreachline.histories.count} and {@code -Dreachline.histories.seed}.
 */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(300)
class CatalogHistoryTest {
    private static final int COUNT = Integer.getInteger("reachline.histories.count", 2);
    private static final long FIRST_SEED = Long.getLong("reachline.histories.seed", 1);
    private static final int STEPS = 30;

    @TempDir
    static Path root;

    private static FaultyDisks disks;

    @BeforeAll
    static void takeOverTheDisks() {
        disks = new FaultyDisks(root, new SplittableRandom(FIRST_SEED));
    }

    @AfterAll
    static void releaseTheDisks() throws IOException {
        disks.close();
    }

    static LongStream seeds() {
        return LongStream.range(FIRST_SEED, FIRST_SEED + COUNT);
    }

    static Stream<Arguments> seedsWithAndWithoutMemory() {
        return seeds().boxed().flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
    }

    @ParameterizedTest
    @MethodSource("seedsWithAndWithoutMemory")
    void underThePromisedFaultsNothingIsEverDeniedOrChangedAndNoOperatorIsNeeded(long seed, boolean keepsMemory)
            throws IOException {
        try (CatalogHistory history = new CatalogHistory(root, disks, seed, true, keepsMemory)) {
            history.run(STEPS);

            assertThat(history.settles())
                    .as("seed %d serves all after %s", seed, history.steps)
                    .isTrue();
            assertThat(history.clients.denied)
                    .as("denied or changed with seed %d, after %s", seed, history.steps)
                    .isEmpty();
            assertThat(history.clients.failures).isEmpty();
        }
    }

    @ParameterizedTest
    @MethodSource("seedsWithAndWithoutMemory")
    void underAnyFaultsOneCatalogInTheEndServesAllOfWhichACopySurvives(long seed, boolean keepsMemory)
            throws IOException {
        try (CatalogHistory history = new CatalogHistory(root, disks, seed, false, keepsMemory)) {
            history.run(STEPS);
            if (!history.settles()) {
                history.callTheOperator();
            }

            assertOneServesAll(history, seed);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void withoutARecoveryNothingIsEverDeniedHoweverManyDisksAreEmptiedOrCopiedBack(long seed) throws IOException {
        // The nodes' names hold the seed, and must differ from those of the other histories.
        try (CatalogHistory history = new CatalogHistory(root, disks, seed + 1_000_000, false)) {
            history.runWithoutRecoveries(STEPS);
            var _ = history.settles();

            assertThat(history.clients.denied)
                    .as("denied or changed with seed %d, after %s", seed, history.steps)
                    .isEmpty();
            assertThat(history.clients.failures).isEmpty();
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void oneCatalogInTheEndServesAllAlsoWithDamagedFilesAndNewSecrets(long seed) throws IOException {
        try (CatalogHistory history = new CatalogHistory(root, disks, -seed, false)) {
            history.runWithDamageAndNewSecrets(STEPS);
            if (!history.settles()) {
                history.callTheOperator();
                history.acceptListedCopies();
            }

            assertOneServesAll(history, seed);
        }
    }

    private static void assertOneServesAll(CatalogHistory history, long seed) {
        List<Catalog.Lead> leads =
                TestGroup.await(() -> Optional.of(history.leads()).filter(found -> !found.isEmpty()));
        assertThat(leads)
                .as("leaders with seed %d, after %s", seed, history.steps)
                .hasSize(1);
        assertThat(history.missingIn(leads.getFirst()))
                .as("lost with seed %d, after %s", seed, history.steps)
                .isEmpty();
        assertThat(history.clients.failures).isEmpty();
    }
}
