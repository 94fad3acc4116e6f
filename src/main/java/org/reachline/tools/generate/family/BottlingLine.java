package org.reachline.tools.generate.family;

import org.reachline.tools.generate.line.Argument.Count;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.Operation;

/** A filler with a roll of labels, an accumulation table, a case packer and a palletiser. All of them count. */
final class BottlingLine {
    private BottlingLine() {}

    static Line design(LineBuilder line, int batch, int pace) {
        int tableSize = 6 * batch;
        line.defineFrom("bottling");
        line.add("filler", "Filler", line.window(pace), line.delay(3 * pace));
        line.add("roll", "LabelRoll", new Count(10 * batch + 1), line.window(5 * pace));
        line.add("table", "Buffer", new Count(tableSize));
        line.add("packer", "Collector", new Count(2 * batch), line.delay(pace / 2.0), line.window(0.7 * batch * pace));
        line.add("cases", "Buffer", new Count(2));
        line.add("stacker", "Collector", new Count(batch + 1), line.delay(pace), line.window(2 * batch * pace));
        line.connect("roll.ready", "filler.labels");
        line.connect("filler.put", "roll.use");
        CommonWiring.putInto(line, "filler", "table");
        CommonWiring.takeFrom(line, "table", "packer");
        CommonWiring.putInto(line, "packer", "cases");
        CommonWiring.takeFrom(line, "cases", "stacker");
        line.require("table_has_room", "table.parts < " + tableSize);
        return line.build(Operation.fedBy("filler", "filler.full and not packer.count", "filler", "full"));
    }
}
