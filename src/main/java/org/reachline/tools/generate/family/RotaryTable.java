package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.numbered;

import java.util.List;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.ModuleText;
import org.reachline.tools.generate.line.Operation;

/** A rotary index table. Each index moves every nest's part on, and starts all heads. A head can spoil its part. */
final class RotaryTable {
    private RotaryTable() {}

    static Line design(LineBuilder line, int heads, int pace) {
        line.defineFrom("rotary");
        ModuleText table = new ModuleText("lo", "hi");
        table.declare("""
                input condition %s
                output event index = go
                output event locked = lock
                place resting = 1, turning
                transition go : resting[1, inf] -> turning when %s
                transition lock : turning[lo, hi] -> resting""", numbered("clear%s", heads, ", "), numbered("clear%s", heads, " and "));
        line.define("Table", table);
        line.add("table", "Table", line.window(pace / 3.0));
        line.add("bowl", "Bowl", line.window(1.3 * pace, 0.4));
        line.connect("table.index", "bowl.index");
        for (int index = 0; index < heads; index++) {
            String nest = "nest" + index;
            String head = "head" + index;
            line.add(nest, "Nest");
            line.add(head, "Head", line.window(pace), line.delay(pace / 5.0));
            line.connect("table.index", nest + ".index");
            line.connect("table.locked", head + ".locked");
            line.connect(head + ".clear", "table.clear" + index);
            line.connect(head + ".bad", nest + ".spoil");
            line.connect(nest + ".workable", head + ".part");
            String before = index == 0 ? "bowl" : "nest" + (index - 1);
            for (String part : index == 0 ? List.of("a", "b") : List.of("a", "b", "reject")) {
                line.connect(before + ".has_" + part, nest + ".before_" + part);
            }
        }
        line.require("heads_up", "not table.turning or " + numbered("head%s.working", heads, " + ") + " == 0");
        line.require("some_good", numbered("nest%s.reject", heads, " + ") + " < " + heads);
        return line.build(Operation.fedBy("bowl", "table.turning", "head" + (heads - 1), "up"), "firing concurrent");
    }
}
