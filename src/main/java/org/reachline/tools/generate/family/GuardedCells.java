package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.numbered;

import java.util.List;
import org.reachline.tools.generate.line.Argument.Delay;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.ModuleText;
import org.reachline.tools.generate.line.Operation;

/** Cells behind doors, under one safety relay. Stop, mode and reset go to all of them, and faults come at any time. */
final class GuardedCells {
    private GuardedCells() {}

    static Line design(LineBuilder line, int cells, int pace) {
        line.defineFrom("safety");
        line.define("Relay", relay(cells));
        line.add("button", "StopButton", new Delay(3));
        line.add("selector", "Selector");
        line.add("relay", "Relay");
        line.connect("button.stop", "relay.pressed");
        line.connect("button.ok", "relay.ok");
        for (int index = 0; index < cells; index++) {
            String cell = "c" + index;
            line.add(cell, "Cell", line.window(pace));
            line.connect(cell + ".shut", "relay.shut" + index);
            line.connect("selector.auto", cell + ".auto");
            List.of(".enabled", ".stop", ".reset").forEach(signal -> line.connect("relay" + signal, cell + signal));
        }
        CommonWiring.chain(line, "c", cells, 1, line.window(pace));
        String last = "c" + (cells - 1);
        line.require("stopped_when_tripped", "relay.closed or " + numbered("c%s.working", cells, " + ") + " == 0");
        line.require("no_motion_behind_open_door", "not (c0.door_open and " + last + ".working)");
        return line.build(Operation.fedBy("feeder", "relay.checking", last, "idle"));
    }

    private static ModuleText relay(int doors) {
        ModuleText relay = new ModuleText();
        relay.declare(
                """
                input condition ok, %s
                input event pressed
                output condition enabled = closed
                output event stop = button or %s
                output event reset = rearm
                place closed = 1, tripped, checking
                transition button : closed -> tripped on pressed
                %s
                transition check : tripped -> checking when ok and %s
                transition abort : checking -> tripped on pressed
                transition rearm : checking[2, inf] -> closed""",
                numbered("shut%s", doors, ", "),
                numbered("door%s", doors, " or "),
                numbered("transition door%1$s : closed -> tripped when not shut%1$s", doors, "\n"),
                numbered("shut%s", doors, " and "));
        return relay;
    }
}
