package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.explore.group.SearchEnvironment;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.Plan;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.MemoryNetwork;

final class SpillPolicyTest {
    @Test
    void aSearchThatGrowsSlowlyGoesToDisk() {
        assertThat(goesToDisk(1_000_000, 100_000)).isTrue();
    }

    /** Taking three of 240 tokens is as wide as this, and ends at 2,304,201 states, which the disk would hold. */
    @Test
    void aSearchWithAVeryWideFrontierGoesToDisk() {
        assertThat(goesToDisk(1_000_000, 980_000)).isTrue();
    }

    private static boolean goesToDisk(long states, long frontier) {
        MemoryPool memory = new MemoryPool(64 << 20);
        SearchEnvironment onlyMemory = Reflection.newProxy(SearchEnvironment.class, (_, _, _) -> memory);
        Plan plan = new Plan(new byte[0], MemoryNetwork.peer("a"), List.of());
        return new SpillPolicy(new SearchSession(onlyMemory, "run", 1, plan, _ -> {}), () -> true).ranOutOfMemory();
    }
}
