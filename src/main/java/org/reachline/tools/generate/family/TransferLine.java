package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.numbered;

import java.util.ArrayList;
import java.util.List;
import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.Operation;

/** Stations that can jam, each with a watchdog. A queue sensor with an on-delay holds the first one back. */
final class TransferLine {
    private TransferLine() {}

    static Line design(LineBuilder line, int stations, int pace) {
        line.defineFrom("transfer");
        List<Window> cycles = new ArrayList<>();
        for (int index = 0; index < stations; index++) {
            String station = "s" + index;
            Window work = line.window(pace);
            cycles.add(work);
            line.add(station, "Station", work, line.delay(pace / 2.0));
            CommonWiring.watch(line, "dog" + index, station + ".take", station, CommonWiring.limitFor(work));
        }
        Window feed = line.window(pace);
        if (fallsIntoStep(feed, cycles)) {
            return design(line.again(), stations, pace);
        }
        CommonWiring.chain(line, "s", stations, 2, feed);
        int last = stations - 1;
        line.add("queue", "OnDelay", line.delay(pace / 3.0));
        line.connect("b" + last + ".full", "queue.signal");
        if (stations > 1) {
            line.connect("queue.elapsed", "s0.held");
        }
        line.require("supervised", "dog0.armed or not s0.working");
        line.require("not_all_full", numbered("b%s.parts", stations, " + ") + " < " + 2 * stations);
        return line.build(Operation.fedBy("feeder", "s0.finished", "s" + last, "idle"));
    }

    /**
     * A feeder that is much faster than the first station soon works in step with it, which leaves a small part of the states. The
     * shares are measured: see journal/bugs/KW11.md.
     */
    private static boolean fallsIntoStep(Window feed, List<Window> cycles) {
        return cycles.size() > 1
                && feed.slowest()
                        <= (cycles.size() > 2 ? 0.85 : 0.82) * cycles.getFirst().fastest();
    }
}
