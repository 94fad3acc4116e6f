package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.numbered;

import org.reachline.tools.generate.line.Argument.Count;
import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.Operation;

/** Batch furnaces that soak for half an hour and share a quench tank. Bounds reach tens of thousands of ticks. */
final class FurnaceLine {
    private static final double TOLERANCE = 0.01;

    private FurnaceLine() {}

    static Line design(LineBuilder line, int furnaces, int ticksPerMinute) {
        double minute = ticksPerMinute;
        line.defineFrom("furnace");
        line.add("tank", "Quench", line.window(1.5 * minute, 0.2), line.delay(3 * minute));
        line.add("baskets", "Buffer", new Count(1));
        CommonWiring.feed(line, "baskets", line.window(30 * minute / furnaces, TOLERANCE / 50));
        CommonWiring.debounce(line, "level", "tank.ready", line.duration(minute / 30));
        for (int index = 0; index < furnaces; index++) {
            String furnace = "f" + index;
            Window ramp = line.window(10 * minute, TOLERANCE);
            line.add(
                    furnace,
                    "Furnace",
                    line.window(30 * minute, TOLERANCE),
                    ramp,
                    line.delay(5 * minute),
                    line.delay(2 * minute),
                    line.delay(5 * minute));
            CommonWiring.takeFrom(line, "baskets", furnace);
            CommonWiring.watch(line, "dog" + index, furnace + ".take", furnace, CommonWiring.limitFor(ramp));
            line.connect("level.value", furnace + ".tank");
            line.connect(furnace + ".drop", "tank.drop");
        }
        line.add("fan", "OnDelay", line.delay(18 * minute));
        line.connect("f0.heat", "fan.signal");
        line.require("nothing_spoiled", numbered("f%s.spoiled", furnaces, " + ") + " == 0");
        line.require("supervised", "dog0.armed or not f0.ramping");
        return line.build(Operation.fedBy("feeder", "f0.soaked", "tank", "still"));
    }
}
