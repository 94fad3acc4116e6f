package org.reachline.explore.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.explore.message.Layout;
import org.reachline.explore.table.Shape;

class OwnershipTest {
    private static final Shape SHAPE = new Shape(40, 0);
    private static final long[] STATES =
            new SplittableRandom(1).longs(100_000, 0, 1L << 40).toArray();

    @Test
    void newWeightsMoveOnlyWhatTheLighterOwnerGivesUp() {
        Ownership equal = ownership(1, 10, 10, 10, 10, 10);
        Ownership relieved = ownership(1, 11, 11, 6, 11, 11);
        assertThat(share(index -> relieved.ownerOf(STATES, index) == 2)).isBetween(0.11, 0.13);
        assertThat(share(index -> relieved.ownerOf(STATES, index) != equal.ownerOf(STATES, index)))
                .isBetween(0.07, 0.09);
    }

    @Test
    void anotherAttemptSpreadsOneOwnersStatesOverAll() {
        Ownership first = ownership(1, 1, 1, 1, 1);
        Ownership second = ownership(2, 1, 1, 1, 1);
        assertThat(share(index -> first.ownerOf(STATES, index) == 0 && second.ownerOf(STATES, index) == 0))
                .isBetween(0.055, 0.07);
    }

    private static Ownership ownership(long attempt, int... weights) {
        return new Ownership(SHAPE, new Layout(1, 40, weights, false), attempt);
    }

    private static double share(IntPredicate states) {
        return (double) IntStream.range(0, STATES.length).filter(states).count() / STATES.length;
    }
}
