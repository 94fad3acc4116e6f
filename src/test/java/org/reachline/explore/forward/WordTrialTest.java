package org.reachline.explore.forward;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.reachline.explore.shard.EncodingTrial;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.Models;

class WordTrialTest {
    private static final long SET_WORK = 40_000_000;

    /** Has a wide frontier, and many states for each marking. */
    private static final String STATIONS = """
            module S(n) { place a = 1, b, c
              transition x : a[n, n + 5] -> b  transition y : b[1, n] -> c  transition z : c[2, 9] -> a }
            configuration C { instance a : S(7) instance b : S(8) instance c : S(9)
              instance d : S(10) instance e : S(11) instance f : S(12) }""";

    private final MemoryPool pool = new MemoryPool(16L << 30);

    @AfterEach
    void allMemoryIsGivenBack() {
        assertThat(pool.usedBytes()).isZero();
    }

    @Test
    void theMoreCoresASearchHasTheCheaperItsSetsMustBe() {
        assertThat(mostStatesThatLose(1, 1)).isPositive().isEqualTo(mostStatesThatLose(4, 1));
        assertThat(mostStatesThatLose(16, 1)).isStrictlyBetween(mostStatesThatLose(1, 1), mostStatesThatLose(64, 64));
    }

    @Test
    void cheapSetsGetNoTrial() {
        try (EncodingTrial trial = trialOf(STATIONS)) {
            assertThat(trial.advance(SET_WORK, 100 * SET_WORK, 64)).isFalse();
            assertThat(trial.wantedCores()).isZero();
            assertThat(pool.usedBytes()).isZero();
        }
    }

    @Test
    void aFewThreadsGetATrialOnlyIfTheirSetsAreThin() {
        try (EncodingTrial trial = trialOf(STATIONS)) {
            assertThat(trial.advance(SET_WORK, SET_WORK, 4)).isFalse();
            assertThat(trial.advance(SET_WORK, SET_WORK / 100, 4)).isTrue();
        }
    }

    @Test
    void dearerWordsWinOnlyOnManyNodesAndOnlyIfTheySoonCatchUp() {
        long states = mostStatesThatLose(64, 64);
        try (EncodingTrial trial = trialOf(STATIONS)) {
            while (trial.advance(SET_WORK, states, 64)) {}
            assertThat(trial.wins(64, 64)).isTrue();
            assertThat(trial.wins(32, 32)).isFalse();

            trial.advance(100 * SET_WORK, 100 * states, 64);
            assertThat(trial.wins(64, 64)).isFalse();
        }
    }

    /** The first state has two billion successors. */
    @Test
    void wordsThatFillTheTrialsMemoryTakeNoMoreAndLose() {
        try (EncodingTrial trial = trialOf("""
                module M { place a = 1, b = 1, c
                  transition x : a[0, 2000000000] -> c  transition y : b[2000000000, inf] -> }
                configuration C { instance m : M }""")) {
            assertThat(trial.advance(SET_WORK, 1, 64)).isFalse();
            assertThat(trial.wins(64, 64)).isFalse();
        }
    }

    @Test
    void aTrialEndsWhenTheSearchNeedsItsMemory() {
        try (EncodingTrial trial = trialOf(STATIONS)) {
            assertThat(trial.advance(SET_WORK, SET_WORK, 64)).isTrue();
            long room = pool.limitBytes() - pool.usedBytes();
            pool.reserve(room);

            assertThat(trial.advance(SET_WORK, SET_WORK, 64)).isFalse();
            assertThat(pool.usedBytes()).isEqualTo(room);
            pool.release(room);
        }
    }

    private long mostStatesThatLose(int threads, int nodes) {
        try (EncodingTrial trial = trialOf(STATIONS)) {
            long states = 10 * SET_WORK;
            do {
                states = states * 9 / 10;
                while (trial.advance(SET_WORK, states, 64)) {}
            } while (states > 0 && !trial.wins(threads, nodes));
            return states;
        }
    }

    private EncodingTrial trialOf(String text) {
        return new ClockSetSpace(Task.of(Models.parse(text)))
                .trial(new byte[0], pool)
                .orElseThrow();
    }
}
