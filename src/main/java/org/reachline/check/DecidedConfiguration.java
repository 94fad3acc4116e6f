package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts on one configuration of a {@link Result.Decided}.
 *
 * @param entered null if that is open
 * @param deadlock null if that is open
 * @param notShownBounded the places for which no bound was proved
 */
public record DecidedConfiguration(
        String name,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigInteger states,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigInteger edges,
        @Nullable Boolean entered,
        @Nullable Boolean deadlock,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean deadlockAllowed,
        List<String> violated,
        List<Counterexample> counterexamples,
        List<String> notShownBounded,
        Reuse reuse)
        implements ConfigurationVerdict {
    @Override
    public boolean hasDeadlock() {
        return Boolean.TRUE.equals(deadlock);
    }

    @Override
    public boolean surelyEntered() {
        return Boolean.TRUE.equals(entered);
    }

    @Override
    public boolean neverEntered() {
        return Boolean.FALSE.equals(entered);
    }

    public DecidedConfiguration withCounterexamples(List<Counterexample> others) {
        return new DecidedConfiguration(
                name, states, edges, entered, deadlock, deadlockAllowed, violated, others, notShownBounded, reuse);
    }
}
