package org.reachline.tools.generate.family;

import org.reachline.tools.generate.line.Argument.Count;
import org.reachline.tools.generate.line.Argument.Delay;
import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.Operation;

/** A filler with a roll of labels, an accumulation table, a case packer and a palletiser. All of them count. */
final class BottlingLine {
    /** From this batch on, queues make up nearly all states: see journal/bugs/KW11.md. */
    private static final int BATCH_OF_LONG_QUEUES = 8;

    private BottlingLine() {}

    static Line design(LineBuilder line, int batch, int pace) {
        int tableSize = 6 * batch;
        line.defineFrom("bottling");
        Window filling = line.window(pace);
        line.add("filler", "Filler", filling, line.delay(3 * pace));
        line.add("roll", "LabelRoll", new Count(10 * batch + 1), line.window(5 * pace));
        line.add("table", "Buffer", new Count(tableSize));
        line.add("packer", "Collector", new Count(2 * batch), line.delay(pace / 2.0), line.window(0.7 * batch * pace));
        line.add("cases", "Buffer", new Count(2));
        Delay placing = line.delay(pace);
        Window wrapping = line.window(2 * batch * pace);
        // If a pallet is always wrapped before the next case is filled, nothing queues.
        if (batch >= BATCH_OF_LONG_QUEUES && wrapping.slowest() < 2 * batch * filling.fastest()) {
            return design(line.again(), batch, pace);
        }
        line.add("stacker", "Collector", new Count(batch + 1), placing, wrapping);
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
