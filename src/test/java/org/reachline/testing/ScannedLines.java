package org.reachline.testing;

import java.util.List;
import java.util.SplittableRandom;
import org.reachline.model.Model;

/** Small lines whose scan turns many times during a stroke. Most scans leave the marking as it was, but some of those restart a clock. */
public final class ScannedLines {
    private ScannedLines() {}

    /** A switch may come in the middle of a scan, and a watchdog may fall due there. */
    public static Model model(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int scan = random.nextInt(1, 3);
        return Models.parse("""
                module Scan { output event read = sample  output event solve = run  place waiting = 1, solving
                  transition sample : waiting[%d, %d] -> solving  transition run : solving[0, %d] -> waiting }
                module Press(stroke) { input event read, solve  place moving = 1, out, dwelling, watching = 1, tripped
                  transition arrive : moving[stroke, stroke + %d] -> out  transition see : out -> dwelling on solve
                  transition leave : dwelling[%d, inf] -> moving on solve
                  transition kick : watching[%d, 4] -> watching %s on read
                  transition trip : watching[%d, inf] -> tripped
                  invariant supervised : not tripped }
                configuration Slow { instance scan : Scan  instance press : Press(12)
                  connect scan.read -> press.read  connect scan.solve -> press.solve }
                configuration Fast extends Slow { instance press : Press(9) }
                %s switch hurry : Slow -> Fast when scan.solving and press.%s keep all restarting changed clocks
                initial Slow
                firing %s
                """.formatted(
                        scan,
                        scan + 1,
                        random.nextInt(2),
                        random.nextInt(3),
                        random.nextInt(1, 7),
                        random.nextInt(4),
                        random.nextBoolean() ? "when moving" : "",
                        random.nextInt(4, 9),
                        random.nextBoolean() ? "urgent" : "",
                        List.of("dwelling", "tripped", "out").get(random.nextInt(3)),
                        random.nextInt(3) == 0 ? "concurrent" : "single"));
    }
}
