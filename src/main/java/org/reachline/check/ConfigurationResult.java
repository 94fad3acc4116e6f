package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One configuration's share of the state graph, and its verdicts.
 *
 * @param edges null where composition cannot give them
 * @param deadlockAllowed whether it has a deadlock that the model calls a planned end, which is no finding
 * @param violated the names of the violated invariants, sorted
 */
public record ConfigurationResult(
        String name,
        BigInteger states,
        @Nullable BigInteger edges,
        boolean deadlock,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean deadlockAllowed,
        List<String> violated,
        List<Counterexample> counterexamples,
        Reuse reuse)
        implements ConfigurationVerdict {
    @Override
    public boolean hasDeadlock() {
        return deadlock;
    }

    @Override
    public boolean surelyEntered() {
        return states.signum() > 0;
    }

    @Override
    public boolean neverEntered() {
        return !surelyEntered();
    }
}
