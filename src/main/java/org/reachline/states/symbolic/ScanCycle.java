package org.reachline.states.symbolic;

import com.google.common.collect.ImmutableMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.zones.Phase;

/**
 * A short {@link ExactLoop} that runs throughout a task, such as a PLC's scan. Beside one, zones are held as products, which count its turns
 * apart from the time within a turn. Whichever cycle is chosen, the answers are the same.
 *
 * @param period is 0 if the task has none
 * @param offsets how far into a turn each of its clocks begins, by the value at which that clock stops
 */
public record ScanCycle(long period, Map<Long, Long> offsets) {
    static final ScanCycle NONE = new ScanCycle(0, Map.of());

    /** Products of a longer period pay only if it turns so often during the longest timer. The figures are in {@code journal/zones.md}. */
    private static final int LEAST_TURNS_PER_TIMER = 50;

    /** Returns the shortest loop that has a token, if one with its period runs in each configuration with long timers. */
    public static ScanCycle of(Nets nets) {
        List<IndexedNet> all = IntStream.range(0, nets.size()).mapToObj(nets::get).toList();
        long period = all.stream()
                .flatMap(net -> runningLoopsOf(net).stream())
                .mapToLong(FreeLoop::period)
                .min()
                .orElse(0);
        Map<Long, Long> offsets = new HashMap<>();
        boolean pays = period < ClockSetKind.LEAST_EXACT_PERIOD;
        for (IndexedNet net : all) {
            FreeLoop shortest = runningLoopsOf(net).stream()
                    .min(Comparator.comparingLong(FreeLoop::period))
                    .filter(loop -> loop.period() == period)
                    .orElse(null);
            boolean hasLongTimer = FreeLoop.longestTimerOf(net) >= LEAST_TURNS_PER_TIMER * period;
            if (shortest != null) {
                addOffsets(shortest, net, offsets);
                pays |= hasLongTimer;
            } else if (hasLongTimer) {
                return NONE;
            }
        }
        return pays ? new ScanCycle(period, ImmutableMap.copyOf(offsets)) : NONE;
    }

    private static List<FreeLoop> runningLoopsOf(IndexedNet net) {
        return FreeLoop.exactOf(net).stream()
                .filter(loop -> Arrays.stream(loop.places(net))
                        .anyMatch(place -> net.configuration().places().get(place).tokens() > 0))
                .toList();
    }

    private static void addOffsets(FreeLoop loop, IndexedNet net, Map<Long, Long> offsets) {
        long offset = 0;
        for (int transition : loop.transitions()) {
            long stop = net.stop(FreeLoop.takeOf(net, transition).place());
            if (stop > 0) {
                offsets.putIfAbsent(stop, offset);
            }
            offset += FreeLoop.takeOf(net, transition).earliest();
        }
    }

    /** A layout knows no places, so this goes by the first clock that stops where one of the cycle's does. */
    Phase phaseOf(ClockLayout layout) {
        for (int clock = 0; period > 0 && clock < layout.stops.length; clock++) {
            Long offset = offsets.get(layout.stops[clock]);
            if (offset != null) {
                return new Phase(layout.levels[clock], offset);
            }
        }
        return Phase.START;
    }
}
