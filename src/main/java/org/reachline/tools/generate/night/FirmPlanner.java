package org.reachline.tools.generate.night;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.tools.generate.family.Family;
import org.reachline.tools.generate.line.Draws;

/**
 * Chooses a firm's 26 lines, which have 39 configurations. The n-th largest has 1/n² of the states of the largest, and
 * the seed decides which family gets which rank.
 */
final class FirmPlanner {
    /**
     * What a builder of assembly lines ships. Plating needs a firing rule of its own, and a changeover has 40
     * configurations, so neither can share a model with the rest.
     */
    private static final Map<Family, Integer> MIX = ImmutableMap.<Family, Integer>builder()
            .put(Family.TRANSFER, 5)
            .put(Family.PALLETS, 4)
            .put(Family.PLC, 3)
            .put(Family.FIFO, 2)
            .put(Family.SAFETY, 2)
            .put(Family.PRESS, 2)
            .put(Family.ROTARY, 2)
            .put(Family.AGV, 2)
            .put(Family.BONDING, 1)
            .put(Family.FURNACE, 1)
            .put(Family.BOTTLING, 1)
            .put(Family.SUPERVISOR, 1)
            .buildOrThrow();

    private static final Set<Family> CAN_RUN_OUT = Set.of(Family.TRANSFER, Family.PLC, Family.FIFO, Family.SAFETY);
    private static final int DEGRADING_LINES = 9;

    /** These are among the degrading lines. */
    private static final int LINES_THAT_RUN_OUT = 4;

    private FirmPlanner() {}

    /** Returns the lines, largest first. */
    static List<LinePlan> plan(double largest, boolean withProperties, Random random) {
        List<Family> all = new ArrayList<>();
        MIX.forEach((family, count) -> all.addAll(Collections.nCopies(count, family)));
        List<Family> families = Draws.shuffled(all, random);
        List<Integer> ranks =
                Draws.shuffled(IntStream.range(0, families.size()).boxed().toList(), random);
        List<Integer> runningOut = ranks.stream()
                .filter(rank -> CAN_RUN_OUT.contains(families.get(rank)))
                .limit(LINES_THAT_RUN_OUT)
                .toList();
        List<Integer> degrading = Stream.concat(runningOut.stream(), ranks.stream())
                .distinct()
                .limit(DEGRADING_LINES)
                .toList();
        return IntStream.range(0, families.size())
                .mapToObj(rank -> new LinePlan(
                        String.format(Locale.ROOT, "%s%02d", families.get(rank).label(), rank + 1),
                        families.get(rank),
                        largest / ((rank + 1) * (rank + 1)),
                        degrading.contains(rank),
                        runningOut.contains(rank),
                        withProperties))
                .toList();
    }
}
