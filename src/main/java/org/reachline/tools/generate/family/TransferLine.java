package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.numbered;

import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.Operation;

/** Stations that can jam, each with a watchdog. A queue sensor with an on-delay holds the first one back. */
final class TransferLine {
    private TransferLine() {}

    static Line design(LineBuilder line, int stations, int pace) {
        line.defineFrom("transfer");
        for (int index = 0; index < stations; index++) {
            String station = "s" + index;
            Window work = line.window(pace);
            line.add(station, "Station", work, line.delay(pace / 2.0));
            CommonWiring.watch(line, "dog" + index, station + ".take", station, CommonWiring.limitFor(work));
        }
        CommonWiring.chain(line, "s", stations, 2, line.window(pace));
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
}
