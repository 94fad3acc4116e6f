package org.reachline.explore.untimed.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.platform.memory.MemoryPool;

class QuotientTableTest {
    private static final int SLOT_BITS = 10;
    private static final int FULLEST_HOME = 127;

    /** Keys that share a home make the longest run that distances allow, in slots of every size from 2 bytes. */
    @ParameterizedTest
    @CsvSource({"8,1", "9,1", "9,-1", "17,-1", "20,-1", "25,-1", "33,-1", "41,-1", "49,-1", "54,-1", "54,1"})
    void refusesAKeyOnlyOnceADistanceWouldOverflow(int remainderBits, int direction) {
        try (QuotientTable table = new QuotientTable(new MemoryPool(1 << 20), 1 << SLOT_BITS, remainderBits, 0)) {
            long[] keys = LongStream.rangeClosed(0, FULLEST_HOME)
                    .map(number -> (FULLEST_HOME + direction * number) << (Long.SIZE - SLOT_BITS - remainderBits))
                    .toArray();
            for (boolean fresh : List.of(true, false)) {
                for (int index = 0; index < FULLEST_HOME; index++) {
                    assertThat(add(table, keys[index])).isEqualTo(fresh);
                }
            }

            assertThatThrownBy(() -> add(table, keys[FULLEST_HOME])).hasMessageContaining("too far from its home");
        }
    }

    private static boolean add(QuotientTable table, long key) {
        return table.add(table.home(key), table.headAtHome(key));
    }
}
