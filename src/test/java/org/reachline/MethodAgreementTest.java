package org.reachline;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.TaskSpaces;
import org.reachline.compose.Compositions;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Outcomes;

/**
 * Compares every method with the plain interpreter on densely wired models. For a long run, or to replay one seed, set
 * {@code -Dreachline.seed=FIRST -Dreachline.seeds=COUNT}.
 */
class MethodAgreementTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final long SEEDS = Long.getLong("reachline.seeds", 3_000);
    private static final int FAILURES_SHOWN = 3;
    private static final CheckOptions EXPLORE =
            new CheckOptions(false, CheckOptions.Method.EXPLORE, 0, Long.MAX_VALUE, false, 5_000);
    private static final CheckOptions WORDS =
            new CheckOptions(false, CheckOptions.Method.WORDS, 0, Long.MAX_VALUE, false, 5_000);

    private static final CheckOptions ZONES =
            new CheckOptions(false, CheckOptions.Method.ZONES, 0, Long.MAX_VALUE, false, 5_000);

    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final Compositions compositions = new Compositions(memory);

    enum Language {
        CORE,
        ANYTIME_AND_URGENT,
        CHOICES
    }

    @ParameterizedTest
    @EnumSource
    void everyMethodAnswersLikeTheInterpreter(Language language, @TempDir Path folder) {
        try (LocalExplorer explorer = new LocalExplorer(folder, memory, new TaskSpaces())) {
            List<String> failures = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                    .parallel()
                    .mapToObj(seed -> disagreement(seed, language, explorer))
                    .flatMap(Optional::stream)
                    .toList();
            assertThat(failures.stream().limit(FAILURES_SHOWN))
                    .as("%d of %d models disagree", failures.size(), SEEDS)
                    .isEmpty();
        }
    }

    /** In these, starters that share a relation could complete a conjunction together. */
    @ParameterizedTest
    @ValueSource(longs = {81_508, 117_666, 159_240})
    void soDoTheyOnRareModels(long seed, @TempDir Path folder) {
        try (LocalExplorer explorer = new LocalExplorer(folder, memory, new TaskSpaces())) {
            assertThat(disagreement(seed, Language.CORE, explorer)).isEmpty();
        }
    }

    /** In this one, a short loop forces a transition whose window opens while idle turns are skipped. */
    @Test
    void skippedTurnsEndWhereAForcedTransitionBecomesEnabled(@TempDir Path folder) {
        try (LocalExplorer explorer = new LocalExplorer(folder, memory, new TaskSpaces())) {
            assertThat(disagreement(3_715, Language.CORE, explorer)).isEmpty();
        }
    }

    /** Other states, which can still move on, wait into every standstill of these. */
    @ParameterizedTest
    @ValueSource(longs = {140_088, 167_357})
    void aPathEndsInAStandstillAndNotInAStateThatWaitsIntoIt(long seed, @TempDir Path folder) {
        try (LocalExplorer explorer = new LocalExplorer(folder, memory, new TaskSpaces())) {
            assertThat(disagreement(seed, Language.CORE, explorer)).isEmpty();
        }
    }

    private Optional<String> disagreement(long seed, Language language, LocalExplorer explorer) {
        DenseModels.Sample sample = switch (language) {
            case CORE -> DenseModels.sample(seed);
            case ANYTIME_AND_URGENT -> DenseModels.sampleOfWholeLanguage(seed);
            case CHOICES -> DenseModels.sampleWithChoices(seed);
        };
        CanonicalTask canonical = CanonicalTask.of(sample.task());
        try {
            Map<String, Outcome> outcomes = compositions.of(CanonicalTask.decode(canonical.bytes()));
            outcomes.put(
                    "explored",
                    explorer.start(canonical.bytes(), EXPLORE, 1).outcome().join());
            outcomes.put(
                    "as words",
                    explorer.start(canonical.bytes(), WORDS, 1).outcome().join());
            outcomes.put(
                    "as zones",
                    explorer.start(canonical.bytes(), ZONES, 1).outcome().join());
            outcomes.forEach((method, outcome) ->
                    Outcomes.assertAgree(sample.task(), sample.expected(), canonical.restore(outcome), method));
            return Optional.empty();
        } catch (AssertionError | RuntimeException failure) {
            return Optional.of("seed %d: %s%n%s".formatted(seed, failure, sample.text()));
        }
    }
}
