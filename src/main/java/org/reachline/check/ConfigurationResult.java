package org.reachline.check;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One configuration's share of the state graph, and its verdicts.
 *
 * @param edges null where composition cannot give them
 * @param violated the names of the violated invariants, sorted
 */
public record ConfigurationResult(
        String name,
        BigInteger states,
        @Nullable BigInteger edges,
        boolean deadlock,
        List<String> violated,
        List<Counterexample> counterexamples,
        Reuse reuse) {}
