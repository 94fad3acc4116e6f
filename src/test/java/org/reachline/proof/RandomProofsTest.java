package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.task.Task;
import org.reachline.testing.CyclingLines;
import org.reachline.testing.RandomClaims;

/**
 * Compares the ladder with the plain definitions on random models.
 * The options {@code reachline.firstSeed} and {@code reachline.seeds} choose the models.
 */
class RandomProofsTest {
    private final ProofComparison ladder = new ProofComparison();

    @Test
    void onLinesOfStationsAllThatIsProvedHoldsAndEachKindIsOftenProved() {
        forEachSeed(40, seed -> ladder.compare(RandomStationLines.text(seed), "seed " + seed));
        assertEachKindIsOftenDecided();
    }

    @Test
    void onLinesThatEachStressAFewFeaturesAllThatIsProvedHolds() {
        forEachSeed(40, seed -> ladder.compare(RandomTangledLines.text(seed), "seed " + seed));
        assertEachKindIsOftenDecided();
    }

    @Test
    void onLinesWithEqualOrNearlyEqualStationsAllThatIsProvedHolds() {
        forEachSeed(40, seed -> ladder.compare(RandomParallelLines.text(seed), "seed " + seed));
        assertEachKindIsOftenDecided();
    }

    @Test
    void onLinesThatWaitForOperatorsAndGuardedTimersAllThatIsProvedHolds() {
        forEachSeed(40, seed -> ladder.compare(RandomOperatedLines.text(seed), "seed " + seed));
        assertThat(ladder.proved.elementSet()).contains("InvariantHolds", "NoStandstill", "Holds", "LeadsTo");
    }

    /** Here the bottom components get the covers' lemmas, and the covers get their bounds and events. */
    @Test
    void withTheBottomComponentsAllThatIsProvedHolds() {
        ProofComparison whole = new ProofComparison(true);
        forEachSeed(8, seed -> {
            whole.compare(RandomStationLines.text(seed), "seed " + seed);
            whole.compare(RandomTangledLines.text(seed), "seed " + seed);
            whole.compare(RandomOperatedLines.text(seed), "seed " + seed);
        });
        assertThat(whole.proved.elementSet()).contains("NoDeadlock", "NoLostEvent", "Holds");
        assertThat(whole.failing.elementSet()).contains("Holds");
    }

    private void assertEachKindIsOftenDecided() {
        for (String kind : List.of("InvariantHolds", "NoDeadlock", "NoLostEvent", "NoTimeLock", "Holds", "LeadsTo")) {
            assertThat(ladder.proved.count(kind))
                    .as("%s of %s among %s", kind, ladder.proved, ladder.holding)
                    .isGreaterThan(ladder.holding.count(kind) / 5);
        }
        for (String kind : List.of("InvariantHolds", "NoLostEvent", "Holds", "LeadsTo")) {
            assertThat(ladder.refuted.count(kind))
                    .as("%s of %s among %s", kind, ladder.refuted, ladder.failing)
                    .isGreaterThan(ladder.failing.count(kind) / 5);
        }
    }

    @Test
    void onModelsWithEveryFeatureAllThatIsProvedHolds() {
        forEachSeed(100, seed -> {
            for (Task task : List.of(RandomClaims.task(seed), CyclingLines.task(seed))) {
                ladder.compare(ProofComparison.withClaims(task.model(), task.claims()), "seed " + seed);
            }
        });
        assertThat(ladder.proved.elementSet()).contains("InvariantHolds", "NoDeadlock", "Holds", "LeadsTo");
    }

    private static void forEachSeed(int usualCount, LongConsumer test) {
        long first = Long.getLong("reachline.firstSeed", 0);
        LongStream.range(first, first + Integer.getInteger("reachline.seeds", usualCount))
                .forEach(test);
    }
}
