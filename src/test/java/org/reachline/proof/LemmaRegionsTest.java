package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Formula;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.cover.RegionQuery.Split;
import org.reachline.proof.line.LineCondition;

/** Tests the region of a {@link ProgressLemma}. Each observable has a station of its own. */
class LemmaRegionsTest {
    private static final int COUNT = 30;
    private static final List<LineCondition> OBSERVABLES = IntStream.range(0, COUNT)
            .mapToObj(place -> LineCondition.of(Logic.marked(place), station -> station))
            .toList();

    private final Random random = new Random(1);

    @Test
    void aRegionOfAnySizeHasTheSureValuesAndNoOthersThatAStateHas() {
        for (int size : List.of(1, 3, 10, 40, 200)) {
            List<BitSet> all = values(random.longs(0, 1 << 10).distinct().limit(2L * size));
            Split split = new Split(all.subList(0, size), all.subList(size, 2 * size));

            Formula region = ProgressLemma.regionOf(split, OBSERVABLES).whole();

            assertThat(split.sure()).allMatch(own -> holds(region, own));
            assertThat(split.unsure()).noneMatch(own -> holds(region, own));
        }
    }

    @Test
    void aSmallRegionTellsAllThatTheKnownObservablesCan() {
        Split split = new Split(values(LongStream.of(0b001)), values(LongStream.of(0b010, 0b100)));

        Formula known = ProgressLemma.regionOf(split, OBSERVABLES).surelyBy(station -> station > 0);

        assertThat(split.sure()).allMatch(own -> holds(known, own));
        assertThat(split.unsure()).noneMatch(own -> holds(known, own));
    }

    /** The first observable says "room", one of the last says "full", and those between do not matter. */
    @Test
    void aRegionDoesNotGrowWithValuesThatDoNotMatterAndStillNeedsOnlyOneOfTwoObservables() {
        Split split = new Split(
                values(random.longs(300, 0, 1 << 20).map(others -> others << 1 | 1)),
                values(random.longs(300, 0, 1 << 20).map(others -> others << 1 | 1 << 25)));

        LineCondition region = ProgressLemma.regionOf(split, OBSERVABLES);

        List<LineCondition> tests = new ArrayList<>();
        region.forEachPart(tests::add);
        assertThat(tests.size()).isLessThanOrEqualTo(COUNT);
        for (int missing : List.of(0, 25)) {
            Formula known = region.surelyBy(station -> station != missing);
            assertThat(split.sure()).allMatch(own -> holds(known, own));
            assertThat(split.unsure()).noneMatch(own -> holds(known, own));
        }
    }

    @Test
    void aRegionThatIsNoLongerWantedIsNotBuilt() {
        Split split = new Split(values(LongStream.of(0)), values(LongStream.of(1)));

        assertThatThrownBy(() -> Interruption.call(() -> true, () -> ProgressLemma.regionOf(split, OBSERVABLES)))
                .isInstanceOf(CancellationException.class);
    }

    private static List<BitSet> values(LongStream bits) {
        return bits.mapToObj(own -> BitSet.valueOf(new long[] {own})).toList();
    }

    private static boolean holds(Formula formula, BitSet values) {
        return formula.holds(IntStream.range(0, COUNT)
                .map(place -> values.get(place) ? 1 : 0)
                .toArray());
    }
}
