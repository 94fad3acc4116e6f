package org.reachline.states.symbolic;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.reachline.model.Switch;
import org.reachline.model.Transition.Take;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.symbolic.loop.FreeLoop;
import org.reachline.states.symbolic.loop.ScanCycle;

/** How the clock values of a marking are held. */
public enum ClockSetKind {
    /** Interval decision diagrams, which suit short timers and exact delays. */
    DIAGRAMS,
    /** Unions of zones, whose cost does not depend on the unit of time. */
    ZONES;

    // Lines in tenths of a second stay below these, and lines in milliseconds pass one. The figures are in
    // journal/zones.md.
    private static final long LONG_MEDIAN_TIMER = FreeLoop.LONG_TIMER;
    private static final long WIDE_MEDIAN_WINDOW = 50;
    private static final long WIDE_WINDOW = 500;

    /** The median of fewer different windows says little about a line. */
    private static final int LEAST_TELLING_WIDTHS = 3;

    /** Returns the exact kind that is likely to be faster for a task. */
    public static ClockSetKind suiting(Nets nets) {
        return hasLongTimers(nets)
                        && (ScanCycle.of(nets).period() > 0
                                || ExactLoop.shortestOf(nets)
                                        .filter(loop -> loop.period() < ScanCycle.LEAST_PERIOD_OF_PLAIN_ZONES)
                                        .isEmpty())
                ? ZONES
                : DIAGRAMS;
    }

    /** Whether zones are worth a trial where they do not seem {@link #suiting}: a timer is long beside a window, and they are not known to fill the memory. */
    public static boolean mayGainByZones(Nets nets) {
        boolean hasLongTimerBesideWindow = IntStream.range(0, nets.size())
                .mapToObj(nets::get)
                .anyMatch(net -> windowsOf(net).anyMatch(width -> width > 0)
                        && IntStream.range(0, net.placeCount())
                                .anyMatch(place -> net.stop(place) >= LONG_MEDIAN_TIMER));
        return (hasLongTimerBesideWindow || hasLongTimers(nets)) && !hasLockstepConfiguration(nets);
    }

    /** Whether in some configuration exact loops run side by side and no step has a window. Each of its states then takes a zone of its own. */
    public static boolean hasLockstepConfiguration(Nets nets) {
        return IntStream.range(0, nets.size())
                .mapToObj(nets::get)
                .anyMatch(net -> windowsOf(net).allMatch(width -> width == 0)
                        && ExactLoop.loopsOf(net).size() > 1);
    }

    /** Whether clocks spread over many values. Where no move can choose its moment they do not, since all states are single points. */
    public static boolean hasLongTimers(Nets nets) {
        List<IndexedNet> all =
                IntStream.range(0, nets.size()).mapToObj(nets::get).toList();
        long[] timers = all.stream()
                .flatMapToLong(net -> IntStream.range(0, net.placeCount()).mapToLong(net::stop))
                .filter(stop -> stop > 0)
                .sorted()
                .toArray();
        long[] windows = all.stream()
                .flatMapToLong(ClockSetKind::windowsOf)
                .filter(width -> width > 0)
                .sorted()
                .toArray();
        long widest = windows.length == 0 ? 0 : windows[windows.length - 1];
        boolean hasChoice = widest > 0
                || all.stream().anyMatch(net -> IntStream.of(net.spontaneous()).anyMatch(net::anytime))
                || nets.task().model().switches().stream()
                        .anyMatch(change ->
                                !change.urgent() && change.kept().stream().anyMatch(Switch.KeptPlace::keepsClock));
        // A line of short timers may wait a minute for an operator or a part. That costs diagrams and compositions
        // little.
        long longTimers =
                Arrays.stream(timers).filter(stop -> stop >= LONG_MEDIAN_TIMER).count();
        boolean manyAreLong = 4 * longTimers >= timers.length;
        boolean windowsVary = Arrays.stream(windows).distinct().count() >= LEAST_TELLING_WIDTHS;
        return (widest >= WIDE_WINDOW && manyAreLong)
                || (medianOf(windows) >= WIDE_MEDIAN_WINDOW && (manyAreLong || windowsVary))
                || (hasChoice && medianOf(timers) >= LONG_MEDIAN_TIMER);
    }

    private static long medianOf(long[] sorted) {
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    }

    /** Returns the width of each window in which a spontaneous transition may choose its moment. */
    private static LongStream windowsOf(IndexedNet net) {
        return IntStream.of(net.spontaneous())
                .filter(transition -> net.lingers(transition) || net.anytime(transition))
                .mapToObj(net::timedTakes)
                .flatMap(Arrays::stream)
                .filter(Take::hasDeadline)
                .mapToLong(take -> take.latest() - take.earliest());
    }
}
