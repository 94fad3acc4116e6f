package org.reachline.states.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.probe.Probe;
import org.reachline.testing.ExtremeModels;

final class WideGuardsTest {
    /** The laps tell how many states the probe has read the guard in. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProbePaysForTheGuardsThatItReads(boolean atRandom) {
        Nets nets = new Nets(Samples.task(
                Samples.net("place a = 1, b, laps  transition t : a -> a + laps when laps < 100000 and (%s a)"
                        .formatted(ExtremeModels.repeat(4_000, "b >= # + 1 or")))));
        Probe probe = new Probe(nets);

        if (atRandom) {
            probe.roam(List.of(nets.declared(0)), 100_000);
        } else {
            assertThat(probe.exhaust(List.of(nets.declared(0)), 100_000)).isFalse();
        }

        assertThat(Ints.max(probe.mostTokens()[0])).isBetween(2, 200);
    }
}
