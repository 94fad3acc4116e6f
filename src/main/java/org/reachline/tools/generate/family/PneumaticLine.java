package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.numbered;

import java.util.List;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.Operation;

/** Pneumatic presses under one PLC, which reads its inputs, solves and writes its outputs every two or three ticks. */
final class PneumaticLine {
    private PneumaticLine() {}

    static Line design(LineBuilder line, int stations, int pace) {
        line.defineFrom("plc");
        line.add("scan", "Scan");
        for (int index = 0; index < stations; index++) {
            String sequence = "seq" + index;
            String cylinder = "cyl" + index;
            line.add(sequence, "Sequence", line.delay(pace / 5.0));
            line.add(cylinder, "Cylinder", line.window(pace));
            line.connect("scan.solve", sequence + ".solve");
            line.connect("scan.write", sequence + ".write");
            line.connect(sequence + ".valve", cylinder + ".valve");
            for (String position : List.of("home", "out")) {
                String sensor = position + index;
                line.add(sensor, "SampledInput");
                line.connect("scan.read", sensor + ".read");
                line.connect(cylinder + "." + position, sensor + ".wire");
                line.connect(sensor + ".value", sequence + "." + position);
            }
            line.require("pressed_out" + index, "not " + sequence + ".pressing or " + cylinder + ".extended");
        }
        CommonWiring.chain(line, "seq", stations, 1, line.window(3 * pace));
        line.require("air_demand", numbered("cyl%s.extending", stations, " + ") + " < 3");
        return line.build(Operation.fedBy("feeder", "seq0.idle and scan.solved", "cyl" + (stations - 1), "retracted"));
    }
}
