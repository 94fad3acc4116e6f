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
    void aSearchGoesToDiskOnceAndOnlyIfItsSchedulerAllowsIt() {
        SpillPolicy allowed = policy(true);

        assertThat(policy(false).ranOutOfMemory()).isFalse();
        assertThat(allowed.ranOutOfMemory()).isTrue();
        assertThat(allowed.ranOutOfMemory()).isFalse();
    }

    private static SpillPolicy policy(boolean allowed) {
        MemoryPool memory = new MemoryPool(64 << 20);
        SearchEnvironment onlyMemory = Reflection.newProxy(SearchEnvironment.class, (_, _, _) -> memory);
        Plan plan = new Plan(new byte[0], MemoryNetwork.peer("a"), List.of());
        return new SpillPolicy(new SearchSession(onlyMemory, "run", 1, plan, _ -> {}), () -> allowed);
    }
}
