package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.numbered;

import java.util.ArrayList;
import java.util.List;
import org.reachline.tools.generate.line.Equipment;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.LineMode;
import org.reachline.tools.generate.line.Operation;

/** A rolling changeover through 40 configurations: each switch retools one idle station while the others run on. */
final class ChangeoverLine {
    private static final int STEPS = 39;

    private ChangeoverLine() {}

    static Line design(LineBuilder line, int stations, int pace) {
        line.defineFrom("changeover");
        for (int index = 0; index < stations; index++) {
            line.add("s" + index, "Station", line.window(pace));
        }
        CommonWiring.chain(line, "s", stations, 2, line.window(pace));
        line.require("not_all_full", numbered("b%s.parts", stations, " + ") + " < " + 2 * stations);
        Line first = line.build(Operation.fedBy("feeder", "s0.finished", "s0", "idle"));
        List<LineMode> steps = new ArrayList<>();
        for (int step = 1; step <= STEPS; step++) {
            String station = "s" + (step - 1) % stations;
            Equipment retooled = line.instance(station, "Station", line.window(pace));
            steps.add(new LineMode(first.name() + "Step" + step, retooled.text(), station + ".idle"));
        }
        return first.withCycle(steps);
    }
}
