package org.reachline.states.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.reachline.model.State;
import org.reachline.model.task.Task;
import org.reachline.semantics.step.Nets;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

final class CeilingsTest {
    @Test
    void aTestExplainsTokensUpToItsThreshold() {
        String model = "module M { place p  transition t : -> p when p < 5000 } configuration C { instance m : M }";
        assertThat(explains(model, "m.p", 5_000)).isTrue();
        assertThat(explains(model, "m.p", 10_000)).isFalse();
    }

    @Test
    void arcsExplainTokensThatAreMultiplied() {
        String model =
                "module M { place raw = 900, p  transition t : raw -> 900 * p } configuration C { instance m : M }";
        assertThat(explains(model, "m.p", 810_000)).isTrue();
    }

    @Test
    void aStockExplainsOnlyThePlacesThatItIsJoinedTo() {
        String model = """
                module M { place stock = 5000, done, other
                  transition take : stock ->  transition count : -> done on take  transition grow : -> other }
                configuration C { instance m : M }""";
        assertThat(explains(model, "m.done", 5_000)).isTrue();
        assertThat(explains(model, "m.other", 5_000)).isFalse();
    }

    @Test
    void aProductOfTwoNumbersIsExplainedThoughNoArcsBoundIt() {
        String model = """
                module M { place raw, p
                  transition refill : -> 900 * raw when not raw and not p
                  transition cut : raw -> 900 * p  transition ship : p -> }
                configuration C { instance m : M }""";
        assertThat(explains(model, "m.p", 810_000))
                .as("900 times 900 is explained")
                .isTrue();
    }

    @Test
    @KnownIssue(
            because = "numbers are added and multiplied, but never raised to a power",
            failsWith = "20 doublings are explained")
    void aPowerIsExplainedThoughNoArcsBoundIt() {
        String model = """
                module M { place rounds = 20, p = 1, q, doubling = 1, returning
                  transition twice : p -> 2 * q when doubling  transition turn : doubling -> returning when not p
                  transition back : q -> p when returning  transition again : returning + rounds -> doubling when not q }
                configuration C { instance m : M }""";

        assertThat(explains(model, "m.p", 1 << 20))
                .as("20 doublings are explained")
                .isTrue();
    }

    private static boolean explains(String model, String place, int tokens) {
        Nets nets = new Nets(Task.of(Models.parse(model)));
        State state = nets.declared(0);
        Arrays.setAll(
                state.marking(),
                index -> nets.get(0).configuration().places().get(index).name().equals(place) ? tokens : 0);
        return new Ceilings(nets).explain(state);
    }
}
