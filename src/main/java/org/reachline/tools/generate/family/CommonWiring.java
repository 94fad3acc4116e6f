package org.reachline.tools.generate.family;

import org.reachline.tools.generate.line.Argument.Count;
import org.reachline.tools.generate.line.Argument.Delay;
import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.LineBuilder;

/** Arrangements of library modules that several families use. */
final class CommonWiring {
    private CommonWiring() {}

    /** Adds {@code feeder}, which fills the buffer. */
    static void feed(LineBuilder line, String buffer, Window interval) {
        line.add("feeder", "Feeder", interval);
        line.connect(buffer + ".room", "feeder.room");
        line.connect("feeder.put", buffer + ".put");
    }

    /** Lets the station take its parts from the buffer. */
    static void takeFrom(LineBuilder line, String buffer, String station) {
        line.connect(buffer + ".part", station + ".part");
        line.connect(station + ".take", buffer + ".take");
    }

    /** Lets the station put its parts into the buffer, unless that is full. */
    static void putInto(LineBuilder line, String station, String buffer) {
        line.connect(buffer + ".full", station + ".blocked");
        line.connect(station + ".put", buffer + ".put");
    }

    /** Puts buffers {@code b0}, {@code b1} and so on before the numbered stations, and feeds the first. */
    static void chain(LineBuilder line, String stations, int count, int capacity, Window feed) {
        for (int index = 0; index < count; index++) {
            line.add("b" + index, "Buffer", new Count(capacity));
            takeFrom(line, "b" + index, stations + index);
            if (index > 0) {
                putInto(line, stations + (index - 1), "b" + index);
            }
        }
        feed(line, "b0", feed);
    }

    /** Adds a watchdog that runs from the event {@code start} until the unit is {@code done}, and else tells it. */
    static void watch(LineBuilder line, String watchdog, String start, String unit, int limit) {
        line.add(watchdog, "Watchdog", new Delay(limit));
        line.connect(start, watchdog + ".arm");
        line.connect(unit + ".done", watchdog + ".disarm");
        line.connect(watchdog + ".timeout", unit + ".timeout");
    }

    /** Returns a watchdog's limit for a motion: a quarter more than its slowest time. */
    static int limitFor(Window motion) {
        return motion.slowest() + Math.max(1, motion.slowest() / 4);
    }

    /** Adds a sensor whose {@code value} follows the signal once that has been steady for the given time. */
    static void debounce(LineBuilder line, String sensor, String signal, int ticks) {
        line.add(sensor, "Debounce", new Delay(ticks));
        line.connect(signal, sensor + ".wire");
    }
}
