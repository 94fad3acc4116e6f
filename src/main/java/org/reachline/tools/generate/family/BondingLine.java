package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.numbered;

import org.reachline.tools.generate.line.Argument.Count;
import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.Operation;

/** Gluing cells on one compressor. The bead's open time and the clamp's travel are two windows on one transition. */
final class BondingLine {
    private BondingLine() {}

    static Line design(LineBuilder line, int cells, int pace) {
        line.defineFrom("bonding");
        line.add("air", "Compressor", new Count(3), line.window(pace / 3.0));
        CommonWiring.debounce(line, "gauge", "air.ok", 2);
        for (int index = 0; index < cells; index++) {
            String cell = "c" + index;
            Window clamp = line.window(pace / 2.0, 0.3);
            line.add(
                    cell,
                    "Bonder",
                    line.window(pace / 2.0),
                    clamp,
                    new Window(clamp.fastest() + 1, clamp.slowest() + 2));
            CommonWiring.watch(line, "dog" + index, cell + ".take", cell, clamp.slowest() + 3);
            line.connect(cell + ".done", "air.use");
            line.connect("gauge.value", cell + ".pressure");
        }
        CommonWiring.chain(line, "c", cells, 1, line.window(pace));
        line.require("no_dry_joint", numbered("c%s.dried", cells, " + ") + " == 0");
        line.require("supervised", "dog0.armed or not c0.bead");
        return line.build(Operation.fedBy("feeder", "c0.finished", "c" + (cells - 1), "idle"));
    }
}
