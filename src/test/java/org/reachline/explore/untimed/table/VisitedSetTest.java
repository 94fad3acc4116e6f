package org.reachline.explore.untimed.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;

class VisitedSetTest {
    @ParameterizedTest
    @CsvSource({
        "1,0", "9,3", "17,0", "24,4", "33,7", "40,6", "48,0", "56,8", "64,0", "60,5", "64,16", "100,0", "121,7", "300,9"
    })
    void keepsExactlyTheFirstCopyOfEachState(int stateBits, int hintBits) {
        StateWidths shape = new StateWidths(stateBits, hintBits);
        MemoryPool memory = new MemoryPool(1 << 28);
        SplittableRandom random = new SplittableRandom(stateBits);
        Set<BitSet> seen = new HashSet<>();
        List<BitSet> states = new ArrayList<>(List.of(new BitSet()));
        try (VisitedSet visited = new VisitedSet(shape, memory, 1000L * hintBits)) {
            for (int round = 0; round < 150; round++) {
                int count = random.nextInt(1000);
                long[] batch = new long[count * shape.words()];
                List<Long> expected = new ArrayList<>();
                for (int index = 0; index < count; index++) {
                    BitSet state =
                            (BitSet) states.get(random.nextInt(states.size())).clone();
                    random.ints(random.nextInt(3), hintBits, hintBits + stateBits)
                            .forEach(state::flip);
                    long[] packed = Arrays.copyOf(state.toLongArray(), shape.words());
                    packed[0] |= random.nextInt(1 << hintBits);
                    System.arraycopy(packed, 0, batch, index * shape.words(), shape.words());
                    if (seen.add(state)) {
                        states.add(state);
                        LongStream.of(packed).forEach(expected::add);
                    }
                }
                int kept = visited.keepNew(batch, count);
                assertThat(Arrays.copyOf(batch, kept * shape.words()))
                        .isEqualTo(expected.stream().mapToLong(Long::longValue).toArray());
            }
            assertThat(visited.size()).isEqualTo(seen.size());
        }
        assertThat(memory.usedBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"17,0", "24,4", "33,7", "57,7", "64,0", "60,5", "121,7", "300,9"})
    void siftingRemovesJustTheNamedStatesWhileOthersArrive(int stateBits, int hintBits) {
        StateWidths shape = new StateWidths(stateBits, hintBits);
        SplittableRandom random = new SplittableRandom(stateBits);
        Predicate<BitSet> leaves = state -> state.hashCode() % 3 != 0;
        Supplier<BitSet> anyState = () -> {
            BitSet state = new BitSet();
            random.ints(stateBits, hintBits, hintBits + stateBits).forEach(state::flip);
            state.set(hintBits, random.nextBoolean());
            return state;
        };
        try (VisitedSet visited = new VisitedSet(shape, new MemoryPool(1 << 28), stateBits)) {
            Predicate<BitSet> add = state -> visited.keepNew(Arrays.copyOf(state.toLongArray(), shape.words()), 1) == 1;
            Set<BitSet> all = Stream.generate(anyState).limit(20_000).collect(Collectors.toCollection(HashSet::new));
            assertThat(all).allMatch(add);
            Set<BitSet> removed = new HashSet<>();
            for (visited.startSifting(); visited.sifting(); ) {
                visited.sift(200, words -> leaves.test(BitSet.valueOf(words)) && removed.add(BitSet.valueOf(words)));
                Stream.generate(anyState).limit(600).filter(leaves.negate()).forEach(state -> {
                    assertThat(add.test(state)).isEqualTo(all.add(state));
                });
            }
            assertThat(removed.equals(all.stream().filter(leaves).collect(Collectors.toSet())))
                    .isTrue();
            assertThat(visited.size()).isEqualTo(all.size() - removed.size());
            assertThat(all).allMatch(state -> add.test(state) == leaves.test(state));
        }
    }

    @ParameterizedTest
    @CsvSource({"17,0", "24,4", "33,7", "57,7", "64,0", "60,5", "121,7", "300,9"})
    void removingSomeStatesLeavesJustTheOthers(int stateBits, int hintBits) {
        StateWidths shape = new StateWidths(stateBits, hintBits);
        SplittableRandom random = new SplittableRandom(stateBits);
        List<BitSet> all = Stream.generate(() -> {
                    BitSet state = new BitSet();
                    random.ints(stateBits, hintBits, hintBits + stateBits).forEach(state::flip);
                    return state;
                })
                .limit(30_000)
                .distinct()
                .toList();
        Function<List<BitSet>, long[]> packed = states -> states.stream()
                .flatMapToLong(state -> LongStream.of(Arrays.copyOf(state.toLongArray(), shape.words())))
                .toArray();
        int third = all.size() / 3;
        try (VisitedSet visited = new VisitedSet(shape, new MemoryPool(1 << 28), stateBits)) {
            visited.keepNew(packed.apply(all.subList(0, 2 * third)), 2 * third);
            long[] named = packed.apply(all.subList(third, all.size()).reversed());

            assertThat(visited.remove(named, all.size() - third)).isEqualTo(third);

            assertThat(named)
                    .startsWith(packed.apply(all.subList(third, 2 * third).reversed()));
            assertThat(visited.size()).isEqualTo(third);
            assertThat(visited.keepNew(packed.apply(all.subList(0, third)), third))
                    .isZero();
            assertThat(visited.keepNew(packed.apply(all), all.size())).isEqualTo(all.size() - third);
        }
    }

    @Test
    void statesThatArriveHalfwayThroughSiftingATableDoNotOverfillItsOtherHalf() {
        for (int count = 100_000; count < 200_000; count += 20_000) {
            try (VisitedSet visited = new VisitedSet(new StateWidths(40, 0), new MemoryPool(1 << 28), count)) {
                visited.keepNew(LongStream.range(0, count).toArray(), count);
                visited.startSifting();
                visited.sift(count / 10, _ -> true);
                assertThat(visited.keepNew(LongStream.range(count, 3L * count).toArray(), 2 * count))
                        .isEqualTo(2 * count);
            }
        }
    }

    @Test
    void holdsEveryStateOfADenseEncoding() {
        try (VisitedSet visited = new VisitedSet(new StateWidths(24, 0), new MemoryPool(1 << 28), 0)) {
            for (int pass = 0; pass < 2; pass++) {
                for (long first = 0; first < 1 << 24; first += 1 << 16) {
                    assertThat(visited.keepNew(
                                    LongStream.range(first, first + (1 << 16)).toArray(), 1 << 16))
                            .isEqualTo(pass == 0 ? 1 << 16 : 0);
                }
            }
        }
    }

    @Test
    void givesUpWhenThePoolIsEmptyAndReturnsItsMemory() {
        MemoryPool memory = new MemoryPool(1 << 18);
        try (VisitedSet visited = new VisitedSet(new StateWidths(60, 0), memory, 0)) {
            assertThatThrownBy(
                            () -> visited.keepNew(LongStream.range(0, 100_000).toArray(), 100_000))
                    .isInstanceOf(NoVerdictException.class)
                    .hasMessageContaining("out of memory");
        }
        assertThat(memory.usedBytes()).isZero();
    }
}
