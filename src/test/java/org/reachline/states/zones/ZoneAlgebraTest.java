package org.reachline.states.zones;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.states.clocks.Sets.EMPTY;

import com.google.common.collect.Sets;
import com.google.common.math.BigIntegerMath;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.clocks.ClockSets;

/** Holds the operations on zones to the same on plain sets of points. */
class ZoneAlgebraTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aUnionHasExactlyItsPointsAndItsUnsettledZonesHaveTheNewOnes() {
        for (int round = 0; round < 600; round++) {
            int rows = 1 + round % 4;
            ZoneUnion union = new ZoneUnion(false).clear(rows);
            Set<List<Long>> expected = new HashSet<>();
            for (int index = 0; index < 10; index++) {
                Zone zone = RandomZones.draw(random, rows);
                Set<List<Long>> fresh = RandomZones.pointsOf(zone);
                fresh.removeAll(expected);
                List<List<Long>> outside = new ArrayList<>();
                union.forEachOutside(zone.store(), piece -> outside.addAll(RandomZones.pointsOf(piece)));
                assertThat(outside).hasSameSizeAs(fresh);
                assertThat(fresh.equals(new HashSet<>(outside))).isTrue();
                assertThat(union.covers(zone.store())).isEqualTo(fresh.isEmpty());
                union.settle();
                union.add(
                        zone,
                        List.of(ZoneUnion.Merging.INCLUSION, ZoneUnion.Merging.PAIRS, ZoneUnion.Merging.COVER)
                                .get(round % 3));
                expected.addAll(fresh);
                assertThat(RandomZones.pointsOf(union.toArray(), rows).equals(expected))
                        .isTrue();
                assertThat(RandomZones.pointsOf(union.unsettled(), rows).containsAll(fresh))
                        .isTrue();
            }
        }
    }

    @Test
    void versionsOfALargeUnionShareATreeAndKeepTheirOwnPoints() {
        ZoneStore store = new ZoneStore(ZoneForm.of(0), new MemoryAccount(new MemoryPool(1 << 28)));
        List<Integer> versions = new ArrayList<>(List.of(EMPTY));
        List<Set<List<Long>>> expected = new ArrayList<>(List.of(Set.of()));
        for (int round = 0; round < 300; round++) {
            ZoneUnion offered = new ZoneUnion(false).clear(3);
            for (int index = 0; index < 8; index++) {
                Zone zone = new Zone().clear(3);
                for (int row = 1; row < 3; row++) {
                    int low = random.nextInt(10 + round / 3);
                    zone.assign(row, low, low + random.nextInt(4));
                }
                zone.constrain(1, 2, zone.at(1, 2) - random.nextInt(3));
                offered.append(zone.store());
            }
            int earlier = Math.max(0, versions.size() - 1 - random.nextInt(8) / 6);
            long added = store.addNew(versions.get(earlier), store.make(0, null, offered));
            Set<List<Long>> points = RandomZones.pointsOf(offered.toArray(), 3);
            points.removeAll(expected.get(earlier));
            assertThat(points.isEmpty()
                            || RandomZones.pointsOf(
                                            store.get(ClockSets.newOf(added)).zones(), 3)
                                    .containsAll(points))
                    .isTrue();
            points.addAll(expected.get(earlier));
            versions.add(ClockSets.unionOf(added));
            expected.add(points);
        }
        assertThat(store.weight(versions.getLast())).isGreaterThan(5 * ZoneUnion.MOST_LISTED);
        for (int index = 1; index < versions.size(); index += 7) {
            assertThat(RandomZones.pointsOf(store.get(versions.get(index)).zones(), 3)
                            .equals(expected.get(index)))
                    .isTrue();
            assertThat(store.size(versions.get(index)))
                    .isEqualTo(expected.get(index).size());
            assertThat(store.size(store.difference(versions.getLast(), versions.get(index))))
                    .isEqualTo(Sets.difference(expected.getLast(), expected.get(index))
                            .size());
            assertThat(store.size(store.intersection(versions.getLast(), versions.get(index))))
                    .isEqualTo(Sets.intersection(expected.getLast(), expected.get(index))
                            .size());
        }
    }

    @Test
    void aWaitEndsAtItsFirstMomentInABox() {
        for (int round = 0; round < 500; round++) {
            List<RowBounds> boxes = new ArrayList<>(List.of(RowBounds.NONE.and(1, 9, RowBounds.OPEN)));
            for (int index = random.nextInt(3); index > 0; index--) {
                RowBounds box = RowBounds.NONE;
                for (int side = random.nextInt(1, 4); side > 0; side--) {
                    long low = random.nextInt(8);
                    box = box.and(
                            random.nextInt(1, 4), low, random.nextBoolean() ? RowBounds.OPEN : low + random.nextInt(3));
                }
                boxes.add(box);
            }
            Zone zone = RandomZones.draw(random, 4);
            Set<List<Long>> expected = new HashSet<>();
            for (List<Long> start : RandomZones.pointsOf(zone)) {
                boolean due = false;
                for (long wait = 0; !due; wait++) {
                    List<Long> moment = List.of(0L, start.get(1) + wait, start.get(2) + wait, start.get(3) + wait);
                    expected.add(moment);
                    due = boxes.stream().anyMatch(box -> isIn(box, moment));
                }
            }
            Set<List<Long>> found = new HashSet<>();
            new Waiting(new PlainForm())
                    .forEachPart(
                            zone, Deadlines.of(boxes), (_, moments, _) -> found.addAll(RandomZones.pointsOf(moments)));
            assertThat(found.equals(expected)).as("round " + round).isTrue();
        }
    }

    private static boolean isIn(RowBounds box, List<Long> point) {
        return IntStream.range(0, box.count())
                .allMatch(side ->
                        box.lows[side] <= point.get(box.rows[side]) && point.get(box.rows[side]) <= box.highs[side]);
    }

    @Test
    void stoppedRowsAreLoweredToTheirStops() {
        for (int round = 0; round < 300; round++) {
            long[] stops = {0, random.nextInt(1, 7), random.nextInt(1, 7), random.nextInt(1, 7)};
            Zone zone = RandomZones.draw(random, 4);
            Set<List<Long>> expected = new HashSet<>();
            RandomZones.pointsOf(zone)
                    .forEach(point -> expected.add(IntStream.range(0, 4)
                            .mapToObj(row -> Math.min(point.get(row), stops[row]))
                            .toList()));
            Set<List<Long>> found = new HashSet<>();
            new PlainForm()
                    .forEachImage(
                            zone,
                            new RowMap(new int[] {0, 1, 2, 3}, stops, Phase.START),
                            part -> found.addAll(RandomZones.pointsOf(part)));
            assertThat(found).isEqualTo(expected);
        }
    }

    @Test
    void theCountOfAZoneIsThatOfItsPoints() {
        PointCounter counter = new PointCounter(1 << 12);
        for (int round = 0; round < 900; round++) {
            Zone zone = RandomZones.draw(random, 1 + round % 6);
            assertThat(counter.count(zone))
                    .as(zone.toString())
                    .isEqualTo(RandomZones.pointsOf(zone).size());
        }
    }

    @Test
    void countsPassEveryMachineWord() {
        int clocks = 9;
        int highest = Integer.MAX_VALUE - clocks;
        Zone ascending = new Zone().clear(clocks + 1);
        for (int row = 1; row <= clocks; row++) {
            ascending.assign(row, 0, highest);
            ascending.constrain(row - 1, row, 0);
        }
        assertThat(new PointCounter(0).count(ascending)).isEqualTo(BigIntegerMath.binomial(highest + clocks, clocks));
    }
}
