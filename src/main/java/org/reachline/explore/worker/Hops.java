package org.reachline.explore.worker;

import com.google.common.math.IntMath;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The ways from one owner to the others, as in Bruck's all-to-all exchange. Immutable.
 *
 * <p>A message costs far more than its bytes, so an owner has only a few links. The distance to a batch's owner, upward
 * and around, is written in some radix. Each hop clears its lowest digit that is not 0, and that digit's position is the
 * hop's <i>stage</i>. So if every owner sends its stages in turn, each after it has heard from the stage before, then all
 * batches arrive, and every owner has heard of every other.
 */
final class Hops {
    private final int owners;
    private final int self;
    private final int stages;
    private final int radix;

    /** An owner has fewer than {@code largestRadix} links in each stage. */
    Hops(int owners, int self, int largestRadix) {
        this.owners = owners;
        this.self = self;
        stages = leastFrom(0, count -> Math.pow(largestRadix, count) >= owners);
        radix = leastFrom(1, base -> Math.pow(base, stages) >= owners);
    }

    int stages() {
        return stages;
    }

    /** Returns the owners that this one sends to in a stage. */
    int[] targets(int stage) {
        return distances(stage).map(distance -> (self + distance) % owners).toArray();
    }

    /** Returns the owners that this one hears from in a stage. */
    int[] sources(int stage) {
        return distances(stage)
                .map(distance -> Math.floorMod(self - distance, owners))
                .toArray();
    }

    /** The owner is another one. */
    int nextHop(int owner) {
        int distance = Math.floorMod(owner - self, owners);
        int stride = 1;
        while (distance / stride % radix == 0) {
            stride *= radix;
        }
        return (self + distance / stride % radix * stride) % owners;
    }

    private IntStream distances(int stage) {
        int stride = IntMath.pow(radix, stage);
        return IntStream.range(1, radix).map(digit -> digit * stride).filter(distance -> distance < owners);
    }

    private static int leastFrom(int first, IntPredicate enough) {
        return IntStream.iterate(first, number -> number + 1)
                .filter(enough)
                .findFirst()
                .orElseThrow();
    }
}
