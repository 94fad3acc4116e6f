package org.reachline.states.part;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.testing.PlainFields;

class PartCutterTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 100, 1 << 20})
    void eachMarkingIsInOnePartOfItsConfiguration(int mostUnits) {
        SplittableRandom random = new SplittableRandom(mostUnits);
        Set<List<Integer>> given = new LinkedHashSet<>();
        for (int index = 0; index < 5_000; index++) {
            // Later markings need wider keys, up to the largest number of tokens.
            int most = index == 4_999 ? Integer.MAX_VALUE : 1 << (index / 200);
            given.add(List.of(index % 2, most, random.nextInt(most), 0, random.nextInt(most), random.nextInt(2)));
        }

        List<List<Integer>> read = new ArrayList<>();
        for (PackedPart packed : cut(given, mostUnits)) {
            GraphPart part = packed.unpack().orElseThrow();
            assertThat(packed.name().states()).isEqualTo(part.markings().size());
            int[] tokens = new int[5];
            for (int row = 0; row < part.markings().size(); row++) {
                part.markings().unpackNext(row, tokens);
                read.add(Ints.asList(Ints.concat(new int[] {part.configuration()}, tokens)));
            }
        }

        assertThat(read).hasSameSizeAs(given);
        assertThat(Set.copyOf(read)).isEqualTo(given);
    }

    @Test
    void aPartWithAnyBitFlippedIsRefused() {
        PackedPart packed = cut(Set.of(List.of(0, 1, 2), List.of(0, 7, 0)), 100).getFirst();

        for (int bit = 0; bit < packed.bytes().length * Byte.SIZE; bit++) {
            byte[] damaged = packed.bytes().clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(new PackedPart(packed.name(), damaged).unpack()).isEmpty();
        }
    }

    /** Each marking begins with its configuration. */
    private static List<PackedPart> cut(Set<List<Integer>> markings, int mostUnits) {
        Iterator<List<Integer>> left = markings.iterator();
        GraphPartCutter.Feed feed = cutter -> {
            List<Integer> next = left.next();
            cutter.add(next.getFirst(), PlainFields.pack(Ints.toArray(next.subList(1, next.size()))), 0);
            return left.hasNext();
        };
        return ImmutableList.copyOf(new GraphPartCutter(
                feed,
                ClockDiagrams.UNTIMED,
                _ -> PlainFields.of(markings.iterator().next().size() - 1),
                _ -> new int[0],
                mostUnits));
    }
}
