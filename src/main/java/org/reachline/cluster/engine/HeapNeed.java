package org.reachline.cluster.engine;

import java.util.IdentityHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.ClaimScope;
import org.reachline.model.Configuration;
import org.reachline.model.language.ParsedModel;

/**
 * Turns a model away from a node whose heap is too small for it. To try would fill the heap slowly, and for half a minute
 * the node would do little but collect garbage, so that it seemed lost to the leader and to the catalog.
 */
final class HeapNeed {
    /** A place, a transition or an instance takes about 220 bytes, in each of the copies that a check makes. */
    private static final long BYTES_PER_ELEMENT = 1_500;

    /** Each claim has its own copy of each {@code fair} and {@code rare} line that bears on it. */
    private static final long BYTES_PER_ASSUMPTION = 1_000;

    private HeapNeed() {}

    /** Returns the model, or throws what a full heap would. */
    static ParsedModel requireRoom(ParsedModel parsed, long heapBytes) {
        long[] assumptions = assumptionsByConfiguration(parsed);
        for (int index = 0; index < assumptions.length; index++) {
            Configuration configuration = parsed.model().configurations().get(index);
            long elements = (long) configuration.places().size()
                    + configuration.transitions().size()
                    + configuration.instances().size();
            if (elements * BYTES_PER_ELEMENT + assumptions[index] * BYTES_PER_ASSUMPTION > heapBytes) {
                throw new OutOfMemoryError("Java heap space");
            }
        }
        return parsed;
    }

    private static long[] assumptionsByConfiguration(ParsedModel parsed) {
        IdentityHashMap<ClaimScope, Integer> uses = new IdentityHashMap<>();
        parsed.properties().forEach(property -> uses.merge(property.claim().scope(), 1, Integer::sum));
        long[] counts = new long[parsed.model().configurations().size()];
        uses.keySet().removeIf(scope -> !scope.hasFairness());
        uses.forEach((scope, claims) -> IntStream.range(0, counts.length)
                .filter(scope::judges)
                .forEach(index -> counts[index] += claims
                        * Stream.concat(scope.fair().stream(), scope.rare().stream())
                                .filter(line -> !line.transitions().get(index).isEmpty())
                                .count()));
        return counts;
    }
}
