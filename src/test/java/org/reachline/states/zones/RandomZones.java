package org.reachline.states.zones;

import com.google.common.collect.Lists;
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
        Set<List<Long>> points = new HashSet<>();
        for (List<Long> point : Lists.cartesianProduct(ranges)) {
            if (has(zone, point)) {
                points.add(List.copyOf(point));
            }
        }
        return points;
    }

    private static boolean has(Zone zone, List<Long> point) {
        for (int i = 0; i < zone.size(); i++) {
            for (int j = 0; j < zone.size(); j++) {
                if (point.get(i) - point.get(j) > zone.at(i, j)) {
                    return false;
                }
            }
        }
        return true;
    }

    static Set<List<Long>> pointsOf(long[][] zones, int rows) {
        Set<List<Long>> points = new HashSet<>();
        for (long[] zone : zones) {
            points.addAll(pointsOf(new Zone().load(zone, rows)));
        }
        return points;
    }
}
