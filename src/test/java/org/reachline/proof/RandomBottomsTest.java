package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.language.ModelReader;
import org.reachline.testing.CyclingLines;
import org.reachline.testing.Models;
import org.reachline.testing.RandomClaims;

/**
 * Compares the proofs from bottom components with the plain definitions on random models.
 * The options {@code reachline.firstSeed} and {@code reachline.seeds} choose the models.
 */
class RandomBottomsTest {
    private final BottomComparison bottoms = new BottomComparison();

    @Test
    void onSmallMachinesThatRaceEachOtherAllThatIsProvedHolds() {
        compare(400, RandomRaces::text);
        assertOftenProved("local", "whole graph", "event", "movement");
    }

    @Test
    void onLinesOfStationsAllThatIsProvedHolds() {
        compare(15, RandomStationLines::text);
        compare(15, RandomTangledLines::text);
        compare(15, RandomOperatedLines::text);
        assertOftenProved("local", "whole graph", "movement");
    }

    @Test
    void onModelsWithEveryFeatureAllThatIsProvedHolds() {
        seeds(100).forEach(seed -> {
            bottoms.compare(
                    ProofComparison.withClaims(RandomClaims.task(seed).model(), List.of()), seed, "seed " + seed);
            bottoms.compare(CyclingLines.model(seed), seed, "cycling line " + seed);
        });
        assertOftenProved("local", "whole graph", "movement");
    }

    private void compare(int usualCount, LongFunction<String> texts) {
        seeds(usualCount).forEach(seed -> {
            String text = texts.apply(seed);
            bottoms.compare(ModelReader.parse(Models.sources(text)), seed, "seed " + seed + "\n" + text);
        });
    }

    private void assertOftenProved(String... kinds) {
        for (String kind : kinds) {
            assertThat(bottoms.proved.count(kind))
                    .as("%s of %s among %s", kind, bottoms.proved, bottoms.holding)
                    .isGreaterThan(bottoms.holding.count(kind) / 4);
            assertThat(bottoms.failing).contains(kind);
        }
    }

    private static LongStream seeds(int usualCount) {
        long first = Long.getLong("reachline.firstSeed", 0);
        return LongStream.range(first, first + Integer.getInteger("reachline.seeds", usualCount));
    }
}
