package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.numbered;

import org.reachline.tools.generate.line.Argument.Count;
import org.reachline.tools.generate.line.Argument.Window;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.Operation;

/** Hand-fed presses. The two-hand control and the brake are forced transitions with timed arcs. */
final class PressLine {
    private PressLine() {}

    static Line design(LineBuilder line, int presses, int pace) {
        line.defineFrom("press");
        for (int index = 0; index < presses; index++) {
            String operator = "op" + index;
            String hands = "hands" + index;
            String press = "press" + index;
            Window stroke = line.window(pace / 2.0);
            int warm = line.duration(pace / 3.0);
            line.add(operator, "Operator", line.window(pace / 2.0));
            line.add(hands, "TwoHand");
            line.add(press, "Press", stroke, new Count(warm), new Count(warm + 1), line.delay(pace / 2.0));
            line.add("b" + index, "Buffer", new Count(2));
            CommonWiring.watch(line, "dog" + index, hands + ".go", press, CommonWiring.limitFor(stroke));
            CommonWiring.takeFrom(line, "b" + index, operator);
            line.connect(operator + ".left", hands + ".left");
            line.connect(operator + ".right", hands + ".right");
            line.connect(hands + ".go", press + ".go", operator + ".accepted");
            line.connect(press + ".cleared", operator + ".cleared");
            if (index > 0) {
                line.connect(press + ".up", operator + ".open");
                CommonWiring.putInto(line, "press" + (index - 1), "b" + index);
            }
        }
        CommonWiring.debounce(line, "eye", "press0.up", 2);
        line.connect("eye.value", "op0.open");
        CommonWiring.feed(line, "b0", line.window(pace));
        line.require("hands_clear", "not (press0.stroking and op0.placing)");
        line.require("one_alarm_at_a_time", numbered("press%s.alarm", presses, " + ") + " < 2");
        return line.build(Operation.fedBy("feeder", "press0.formed", "op" + (presses - 1), "free"));
    }
}
