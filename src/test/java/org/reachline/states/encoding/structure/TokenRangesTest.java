package org.reachline.states.encoding.structure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.states.encoding.structure.BoundsTest.moving;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenRangesTest {
    @Test
    void onlyAPartWithOneTokenThatNeverMultipliesIsAGroup() {
        Flow flow = new Flow(
                new int[] {1, 0, 1, 0, 1, 1, 2, 0},
                List.of(moving(0, 1, 2), moving(2, 3, 1), moving(4, 5, 1), moving(6, 7, 1)));

        assertThat(TokenRanges.find(flow)).map(Structure.Group::places).containsExactly(new int[] {2, 3});
    }

    @Test
    void aLongRingIsCoveredByFewGroups() {
        int[] declared = new int[10_000];
        declared[7] = 1;
        Flow ring = new Flow(
                declared,
                IntStream.range(0, declared.length)
                        .mapToObj(place -> moving(place, (place + 1) % declared.length, 1))
                        .toList());

        List<Structure.Group> groups = TokenRanges.find(ring);

        assertThat(groups).hasSizeLessThan(100).allMatch(Structure.Group::mayBeEmpty);
        assertThat(groups.stream()
                        .flatMapToInt(group -> Arrays.stream(group.places()))
                        .toArray())
                .isEqualTo(IntStream.range(0, declared.length).toArray());
    }
}
