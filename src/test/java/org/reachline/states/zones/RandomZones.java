package org.reachline.states.zones;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Small zones, and their points as plain sets. */
final class RandomZones {
    static final int HIGHEST = 6;

    private RandomZones() {}

    static Zone draw(SplittableRandom random, int rows) {
        Zone zone = new Zone().clear(rows);
        for (int row = 1; row < rows; row++) {
            zone.assign(row, 0, HIGHEST);
        }
        for (int cuts = random.nextInt(3 * rows); cuts > 0; cuts--) {
            zone.constrain(random.nextInt(rows), random.nextInt(rows), random.nextInt(-3, HIGHEST));
        }
        return zone;
    }

    /** Each point begins with the 0 of row 0. */
    static Set<List<Long>> pointsOf(Zone zone) {
        List<List<Long>> ranges = IntStream.range(0, zone.size())
                .mapToObj(row -> LongStream.rangeClosed(zone.low(row), zone.high(row))
                        .boxed()
                        .toList())
                .toList();
        long[] stored = zone.store();
        Set<List<Long>> points = new HashSet<>();
        for (List<Long> point : Lists.cartesianProduct(ranges)) {
            if (Matrices.hasPoint(stored, Longs.toArray(point), zone.size())) {
                points.add(List.copyOf(point));
            }
        }
        return points;
    }

    static Set<List<Long>> pointsOf(long[][] zones, int rows) {
        Set<List<Long>> points = new HashSet<>();
        for (long[] zone : zones) {
            points.addAll(pointsOf(new Zone().load(zone, rows)));
        }
        return points;
    }
}
