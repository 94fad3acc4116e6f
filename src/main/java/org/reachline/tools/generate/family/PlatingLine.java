package org.reachline.tools.generate.family;

import org.reachline.tools.generate.line.Argument.Count;
import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.ModuleText;
import org.reachline.tools.generate.line.Operation;

/** One hoist carries racks through a row of baths, under the earliest firing rule. A late lift spoils the rack. */
final class PlatingLine {
    private PlatingLine() {}

    static Line design(LineBuilder line, int baths, int pace) {
        line.defineFrom("plating");
        line.define("Hoist", hoist(line, baths, pace));
        line.add("hoist", "Hoist");
        line.add("racks", "Buffer", new Count(2));
        CommonWiring.feed(line, "racks", line.window(0.6 * pace * baths));
        CommonWiring.debounce(line, "eye", "racks.part", 3);
        line.connect("eye.value", "hoist.call0");
        line.connect("hoist.from0", "racks.take");
        for (int index = 0; index < baths; index++) {
            String bath = "bath" + index;
            Window soak = line.window(1.5 * pace, 0.6);
            line.add(bath, "Bath", soak, new Count(soak.slowest() + 1), line.delay(pace / 3.0));
            line.connect(bath + ".taken", "hoist.taken" + index);
            line.connect(bath + ".call", "hoist.call" + (index + 1));
            line.connect("hoist.into" + index, bath + ".dip");
            line.connect("hoist.from" + (index + 1), bath + ".lift");
        }
        line.add("fume", "OnDelay", line.delay(pace / 2.0));
        line.connect("bath0.call", "fume.signal");
        line.require("first_bath_served", "not fume.expired");
        line.require("one_rack", "bath0.soaking <= 1");
        return line.build(Operation.fedBy("feeder", "hoist.parked", "feeder", "ready"), "timing earliest");
    }

    /** Move n ends in bath n, and the last one leaves the line. The rack sometimes sways before it can be lowered. */
    private static ModuleText hoist(LineBuilder line, int baths, int pace) {
        ModuleText hoist = new ModuleText();
        hoist.declare("""
                place parked = 1, returning
                transition park : returning[%s, inf] -> parked""", line.duration(pace / 10.0));
        for (int move = 0; move <= baths; move++) {
            hoist.declare("""
                    input condition call%1$s, taken%1$s
                    output event from%1$s = lift%1$s
                    output event into%1$s = dip%1$s
                    place carrying%1$s, swaying%1$s, over%1$s
                    transition lift%1$s : parked -> carrying%1$s when call%1$s and not taken%1$s
                    transition stop%1$s : carrying%1$s[%2$s] -> over%1$s
                    transition sway%1$s : carrying%1$s[%2$s] -> swaying%1$s
                    transition calm%1$s : swaying%1$s[%3$s, inf] -> over%1$s
                    transition dip%1$s : over%1$s -> returning""", move, line.window(pace / 4.0).text(), line.duration(pace / 12.0));
        }
        return hoist;
    }
}
