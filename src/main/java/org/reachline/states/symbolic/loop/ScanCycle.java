package org.reachline.states.symbolic.loop;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.zones.Phase;

/**
 * A short {@link FreeLoop} with an exact period that runs throughout a task, such as a PLC's scan. Beside one, zones are held as products, which count its turns
 * apart from the time within a turn. Whichever cycle is chosen, the answers are the same.
 * Immutable.
 */
public final class ScanCycle {
    public static final ScanCycle NONE = new ScanCycle(0);

    /** A shorter exact period cuts plain zones into so many that diagrams are faster. */
    public static final long LEAST_PERIOD_OF_PLAIN_ZONES = 25;

    /** Products of a longer period pay only if it turns so often during the longest timer. The figures are in {@code journal/zones.md}. */
    private static final int LEAST_TURNS_PER_TIMER = 50;

    private final long period;

    /** By configuration. */
    private final Map<Integer, FreeLoop> loops = new HashMap<>();

    /** How far into a turn each of its clocks begins, by the value at which that clock stops. */
    private final Map<Long, Long> offsets = new HashMap<>();

    private ScanCycle(long period) {
        this.period = period;
    }

    /** Returns the shortest loop that has a token, if one with its period runs in each configuration with long timers and several clocks. */
    public static ScanCycle of(Nets nets) {
        List<IndexedNet> all =
                IntStream.range(0, nets.size()).mapToObj(nets::get).toList();
        long period = all.stream()
                .flatMap(net -> runningLoopsOf(net).stream())
                .mapToLong(FreeLoop::period)
                .min()
                .orElse(0);
        ScanCycle cycle = new ScanCycle(period);
        boolean pays = period < LEAST_PERIOD_OF_PLAIN_ZONES;
        for (int configuration = 0; configuration < all.size(); configuration++) {
            IndexedNet net = all.get(configuration);
            FreeLoop shortest = runningLoopsOf(net).stream()
                    .min(Comparator.comparingLong(FreeLoop::period))
                    .filter(loop -> loop.period() == period)
                    .orElse(null);
            boolean hasLongTimer = FreeLoop.longestTimerOf(net) >= LEAST_TURNS_PER_TIMER * period;
            if (shortest != null) {
                cycle.add(configuration, shortest, net);
                pays |= hasLongTimer;
            } else if (hasLongTimer && !hasOneClock(net)) {
                return NONE;
            }
        }
        return pays ? cycle : NONE;
    }

    /** Such a configuration has few states whatever holds them. A task gets one for each exit that a wait is followed through. */
    private static boolean hasOneClock(IndexedNet net) {
        return IntStream.range(0, net.placeCount())
                        .filter(place -> net.stop(place) > 0)
                        .count()
                == 1;
    }

    private static List<FreeLoop> runningLoopsOf(IndexedNet net) {
        return FreeLoop.exactOf(net).stream()
                .filter(loop -> loop.places().stream()
                        .anyMatch(
                                place -> net.configuration().places().get(place).tokens() > 0))
                .toList();
    }

    private void add(int configuration, FreeLoop loop, IndexedNet net) {
        loops.put(configuration, loop);
        long offset = 0;
        for (int transition : loop.transitions()) {
            long stop = net.stop(FreeLoop.takeOf(net, transition).place());
            if (stop > 0) {
                offsets.putIfAbsent(stop, offset);
            }
            offset += FreeLoop.takeOf(net, transition).earliest();
        }
    }

    /** Is 0 if the task has no such cycle. */
    public long period() {
        return period;
    }

    /**
     * Returns the places of the loop that turns most often in a configuration: this cycle, or else the shortest loop beside a long timer. A search
     * is up to four times as fast if it finishes that loop's turns within a round, and steps back skip idle turns only within one owner.
     */
    public List<Integer> busiestPlaces(int configuration, IndexedNet net) {
        FreeLoop own = loopOf(configuration);
        if (own != null || FreeLoop.longestTimerOf(net) < FreeLoop.LONG_TIMER) {
            return own == null ? List.of() : own.places();
        }
        return FreeLoop.shortOf(net).stream()
                .min(Comparator.comparingLong(FreeLoop::period))
                .map(FreeLoop::places)
                .orElse(List.of());
    }

    public @Nullable FreeLoop loopOf(int configuration) {
        return period == 0 ? null : loops.get(configuration);
    }

    /** Takes the stop and the row of each clock. A set knows no places, so this goes by the first clock that stops where one of the cycle's does. */
    public Phase phaseOf(long[] stops, int[] rows) {
        for (int clock = 0; period > 0 && clock < stops.length; clock++) {
            Long offset = offsets.get(stops[clock]);
            if (offset != null) {
                return new Phase(rows[clock], offset);
            }
        }
        return Phase.START;
    }
}
