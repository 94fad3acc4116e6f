package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.numbered;

import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.ModuleText;
import org.reachline.tools.generate.line.Operation;

/** Two machines that change tools, each behind a first-in, first-out lane of parts of three types. */
final class MixedModelLine {
    private static final int TYPES = 3;

    private MixedModelLine() {}

    static Line design(LineBuilder line, int slots, int pace) {
        line.defineFrom("fifo");
        for (int stage = 0; stage < 2; stage++) {
            String lane = "lane" + stage;
            String machine = "m" + stage;
            line.define("Lane" + stage, lane(Math.max(1, (slots + 1 - stage) / 2)));
            line.add(lane, "Lane" + stage);
            line.add(
                    machine,
                    "Machine",
                    line.window(pace),
                    line.window(pace),
                    line.window(pace),
                    line.delay(pace / 2.0));
            line.connect(machine + ".take", lane + ".take");
            String supplier = stage == 0 ? "orders" : "m0";
            line.connect(lane + ".full", supplier + ".blocked");
            for (int type = 0; type < TYPES; type++) {
                line.connect(lane + ".head" + type, machine + ".head" + type);
                line.connect(supplier + ".put" + type, lane + ".put" + type);
            }
        }
        line.add("orders", "Orders", line.window(1.3 * pace));
        line.require("one_fitter", "m0.changing + m1.changing < 2");
        line.require("right_tool", "not m0.work0 or m0.tool0");
        return line.build(Operation.fedBy("orders", "m0.done0", "orders", "ready"));
    }

    private static ModuleText lane(int depth) {
        ModuleText lane = new ModuleText();
        lane.declare("""
                input event take, %s
                output condition full = count >= %s
                place count
                transition shorten : count -> on take""", numbered("put%s", TYPES, ", "), depth);
        for (int type = 0; type < TYPES; type++) {
            lane.declare("output condition head%1$s = slot0_%1$s", type);
            for (int slot = 0; slot < depth; slot++) {
                String behind = slot == 0 ? "" : "count >= " + slot + " and ";
                String ahead = slot == 0 ? "" : "slot" + (slot - 1) + "_" + type + " ";
                lane.declare("""
                        place slot%1$s
                        transition enter%1$s : -> slot%1$s + count when %2$scount < %3$s on put%4$s
                        transition shift%1$s : slot%1$s -> %5$son take""", slot + "_" + type, behind, slot + 1, type, ahead);
            }
        }
        return lane;
    }
}
