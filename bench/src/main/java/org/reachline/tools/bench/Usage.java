package org.reachline.tools.bench;

import java.util.Locale;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/** What a run cost. CPU time and memory are absent where some of its processes could not be seen. */
record Usage(double wallSeconds, OptionalDouble cpuSeconds, OptionalLong peakResidentBytes) {
    static final Usage NONE = new Usage(0, OptionalDouble.of(0), OptionalLong.of(0));

    Usage wallOnly() {
        return new Usage(wallSeconds, OptionalDouble.empty(), OptionalLong.empty());
    }

    /** Returns the cost of this run and then another. */
    Usage then(Usage next) {
        return new Usage(
                wallSeconds + next.wallSeconds,
                cpuSeconds.isPresent() && next.cpuSeconds.isPresent()
                        ? OptionalDouble.of(cpuSeconds.getAsDouble() + next.cpuSeconds.getAsDouble())
                        : OptionalDouble.empty(),
                LongStream.concat(peakResidentBytes.stream(), next.peakResidentBytes.stream())
                        .max());
    }

    String describe() {
        return String.format(
                Locale.ROOT,
                "wall %.2f s, cpu %s, peak %s",
                wallSeconds,
                cpuSeconds.isPresent() ? String.format(Locale.ROOT, "%.1f s", cpuSeconds.getAsDouble()) : "unknown",
                peakResidentBytes.isPresent() ? (peakResidentBytes.getAsLong() >> 20) + " MiB" : "unknown");
    }
}
