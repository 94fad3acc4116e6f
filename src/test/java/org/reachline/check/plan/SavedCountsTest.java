package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;
import org.reachline.compose.SavedCount;
import org.reachline.model.task.TraceAllowance;
import org.reachline.platform.store.Store;

final class SavedCountsTest {
    private static final byte[] TASK = {1, 2, 3};

    /** The last one written comes last. */
    private final SequencedMap<ByteBuffer, byte[]> values = new LinkedHashMap<>();

    private final Store store = new Store() {
        @Override
        public Optional<byte[]> get(byte[] key) {
            return Optional.ofNullable(values.get(ByteBuffer.wrap(key)));
        }

        @Override
        public boolean put(byte[] key, byte[] value) {
            values.putLast(ByteBuffer.wrap(key), value);
            return true;
        }
    };

    @Test
    void eachCompositionGoesOnFromTheLastSaveOfTheOneBefore() {
        for (long life = 0; life < 5; life++) {
            SavedCounts saves = new SavedCounts(store, TASK);
            assertThat(saves.latest(false).map(SavedCount::work).orElse(0L)).isEqualTo(2 * life);
            saves.add(count(2 * life + 1));
            saves.add(count(2 * life + 2));
        }

        assertThat(values).hasSize(4);
    }

    @Test
    void anEarlierSaveStandsInForOnesThatAreLost() {
        SavedCounts saves = new SavedCounts(store, TASK);
        for (long work = 1; work <= 5; work++) {
            saves.add(count(work));
        }

        values.pollLastEntry();
        assertThat(new SavedCounts(store, TASK).latest(false)).contains(count(4));
        values.pollLastEntry();
        assertThat(new SavedCounts(store, TASK).latest(false)).contains(count(3));
    }

    @Test
    void afterAFailureASaveIsSoughtBeyondTheNodesThatShouldHoldIt() {
        new SavedCounts(store, TASK).add(count(1));
        Store rearranged = new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                return Optional.empty();
            }

            @Override
            public Optional<byte[]> search(byte[] key) {
                return store.get(key);
            }

            @Override
            public boolean put(byte[] key, byte[] value) {
                return false;
            }
        };

        assertThat(new SavedCounts(rearranged, TASK).latest(true)).contains(count(1));
    }

    /** Each life knows the verdicts after 10 s, and is lost after 40 s. */
    @Test
    void aSearchForTracesThatIsAlwaysLostEndsAtLastAndTheNextCheckHasAllItsTime() {
        int lives = 0;
        boolean spent = false;
        while (!spent && lives < 100) {
            lives++;
            SavedCounts saves = new SavedCounts(store, TASK);
            spent = beginTracing(saves).isSpent(40_000);
            if (spent) {
                saves.endTracing();
            }
        }

        assertThat(lives).isEqualTo(6);
        assertThat(beginTracing(new SavedCounts(store, TASK)).isSpent(230_000)).isFalse();
    }

    private static TraceAllowance beginTracing(SavedCounts saves) {
        TraceAllowance traces = new TraceAllowance(TraceAllowance.LEAST_MILLIS, saves::beginTracing);
        traces.begin(10_000);
        return traces;
    }

    private static SavedCount count(long work) {
        return new SavedCount(
                new SavedCount.Order(0, false), work, false, Map.of(), Map.of(), null, Map.of(), List.of());
    }
}
