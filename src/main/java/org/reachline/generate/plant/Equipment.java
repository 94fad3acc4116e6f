package org.reachline.generate.plant;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** One module of the library. {@code parts} names the library modules that it instantiates. */
public record Equipment(
        String name, Kind kind, Pace pace, Map<Delay, Timer> timers, Set<Option> options, Map<Kind, String> parts) {
    public Equipment {
        timers = ImmutableMap.copyOf(new TreeMap<>(timers));
        options = Sets.immutableEnumSet(options);
        parts = ImmutableMap.copyOf(new TreeMap<>(parts));
    }

    public Timer timer(Delay delay) {
        return timers.getOrDefault(delay, Timer.NONE);
    }

    /** Returns the watchdog's delay, which outlasts any cycle. */
    public Timer timeout() {
        return new Timer(pace.longestCycle() + timer(Delay.CHECKING).earliest(), 0);
    }

    public boolean has(Option option) {
        return options.contains(option);
    }

    public Equipment with(Delay delay, Timer timer) {
        Map<Delay, Timer> changed = new TreeMap<>(timers);
        changed.put(delay, timer);
        return new Equipment(name, kind, pace, changed, options, parts);
    }

    /** Returns this with the option added if it is absent, and taken out if it is present. */
    public Equipment toggle(Option option) {
        return new Equipment(name, kind, pace, timers, Sets.symmetricDifference(options, Set.of(option)), parts);
    }
}
