package org.reachline.proof;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Resources;
import org.reachline.model.language.ModelReader;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.proof.cover.CoverNet;
import org.reachline.proof.cover.CoverQuery;
import org.reachline.proof.cover.SafetyQuery;
import org.reachline.proof.line.Boundaries;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.StationLine;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;

class LargeShapesTest {
    private static final long BUDGET = 1_000_000;
    private static final SafetyQuery WHOLE_SEARCH = new SafetyQuery(
            List.of(new SafetyQuery.Check(0, CoverQuery.NONE, CoverQuery.NONE, CoverQuery.NONE)),
            new BitSet(),
            false,
            1);

    private final Store store = new MemoryStore();

    /** A counter that stops after some steps. Its shape does not depend on how many. */
    private static CoverNet countingTo(int steps) {
        StationLine line = new StationLine(
                ModelReader.parse(Models.sources("""
                module Counter { place left = 2000000, done  transition step : left[1, inf] -> done when done < %d }
                configuration C { instance counter : Counter }
                """.formatted(steps))).model());
        return new CoverBuilder(line, Boundaries.of(line), List.of(0), StationGraph.only(0), Map.of(), Lemmas.NONE)
                .build()
                .net();
    }

    private CoverRuns newCheck() {
        return new CoverRuns(
                new Resources(() -> 1, new MemoryAccount(new MemoryPool(1 << 28)), store), CoverRuns.TRIFLING_WORK);
    }

    @Test
    void aLaterCheckLeavesOutASearchWhoseShapeWasTooLargeUntilItStopsGuessing() {
        assertThat(newCheck().solve(countingTo(2_000_000), WHOLE_SEARCH, BUDGET))
                .isEmpty();
        CoverRuns later = newCheck();

        assertThat(later.solve(countingTo(100_000), WHOLE_SEARCH, BUDGET)).isEmpty();
        later.stopGuessingSizes();
        assertThat(later.solve(countingTo(100_000), WHOLE_SEARCH, BUDGET)).isPresent();
    }

    @Test
    void aLargerBudgetIsTriedWhateverASmallerOneHasShown() {
        assertThat(newCheck().solve(countingTo(2_000_000), WHOLE_SEARCH, BUDGET))
                .isEmpty();

        assertThat(newCheck().solve(countingTo(100_000), WHOLE_SEARCH, 2 * BUDGET))
                .isPresent();
    }

    @Test
    void theLastPassProvesWhatAStoreFullOfLargeShapesHasKeptTheOthersFrom() {
        List<String> shapes = new CopyOnWriteArrayList<>();
        Store allLarge = new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                return Optional.of(new String(key, UTF_8))
                        .filter(words -> words.startsWith("large shape") && shapes.add(words))
                        .map(_ -> new byte[0]);
            }

            @Override
            public boolean put(byte[] key, byte[] value) {
                return false;
            }
        };
        Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources("""
                module Counter { place left = 400000, done  transition step : left[1, inf] -> done }
                configuration C { instance counter : Counter }
                property claim : AG EF not counter.left
                """))));

        new Ladder().decide(board, new Resources(() -> 1, new MemoryAccount(new MemoryPool(1 << 28)), allLarge));

        assertThat(shapes).isNotEmpty();
        assertThat(LadderRuns.proofOf(board, "claim")).isPresent();
    }
}
