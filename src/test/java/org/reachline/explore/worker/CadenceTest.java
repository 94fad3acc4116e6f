package org.reachline.explore.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.group.Session;
import org.reachline.explore.group.StillNode;

class CadenceTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 30, 1_000})
    void aThousandNodesNeverWaitForSecondsHoweverFewTheirMachines(int machines) {
        assertThat(busyWait(1_000, machines, Duration.ofMinutes(1))).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void nodesThatShareAMachineWaitLonger() {
        assertThat(busyWait(16, 4, Duration.ZERO)).isGreaterThan(busyWait(16, 16, Duration.ZERO));
    }

    @Test
    void lagHoldsBackOnlyWhatLeavesTheMachine() {
        assertThat(busyWait(4, 4, Duration.ofSeconds(1))).isGreaterThan(busyWait(4, 4, Duration.ZERO));
        assertThat(busyWait(4, 1, Duration.ofSeconds(1))).isEqualTo(busyWait(4, 1, Duration.ZERO));
    }

    private static Duration busyWait(int nodes, int machines, Duration lag) {
        Session session = StillNode.firstOf(nodes, machines);
        Cadence cadence = new Cadence(
                session,
                IntStream.range(1, nodes)
                        .map(owner -> session.group().nextHop(0, owner))
                        .distinct());
        cadence.lag(lag.toNanos());
        cadence.sent(0);
        return Duration.ofNanos(cadence.waitNanos(0, true));
    }
}
