package org.reachline.states.symbolic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;

final class ClockLayoutsTest {
    @Test
    void aLayoutOfManyClocksIsChargedForItsArraysAndItsKey() {
        int clocks = 100;
        MemoryAccount memory = new MemoryAccount(new MemoryPool(1 << 20));

        new ClockLayouts(new Instances<>(memory)).of(new long[clocks], new int[clocks]);

        assertThat(memory.heldBytes()).isGreaterThan(clocks * (Long.BYTES + 3L * Integer.BYTES));
    }
}
