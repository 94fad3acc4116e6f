package org.reachline.testing;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.SplittableRandom;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;

/** Random presses under a scan with an exact period, with a few hundred states. Their strokes last several scans, and their scan may stop. */
public final class ExactScans {
    private final SplittableRandom random;

    private ExactScans(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns a line with claims about it. */
    public static Task task(long seed) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text(seed)));
        return new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
    }

    public static String text(long seed) {
        ExactScans line = new ExactScans(seed);
        return line.scan() + line.press() + line.modes() + line.properties();
    }

    private String scan() {
        int delay = random.nextInt(1, 4);
        return """
                module Scan { input condition out  output event solve = run  place waiting = 1, solving, halted
                  transition sample : waiting[%d, %s] -> solving  transition run : solving%s -> waiting
                  %s }
                """.formatted(
                delay,
                oneOf("inf", "" + delay),
                oneOf("", "", "[1, 1]"),
                rarely("transition halt : solving -> halted when out  transition go : halted[2, 7] -> waiting"));
    }

    private String press() {
        int stroke = random.nextInt(12, 20);
        return """
                module Press(stroke) { input event solve  output condition isOut = out
                  place moving = 1, out, dwelling, watching = 1, barking
                  transition arrive : moving[stroke, %s] -> out  transition see : out -> dwelling on solve
                  transition leave : dwelling[%d, inf] -> moving %s
                  %s  %s }
                configuration A { instance scan : Scan  instance press : Press(%d)
                  connect scan.solve -> press.solve  connect press.isOut -> scan.out
                  invariant brisk : not press.dwelling  invariant quiet : not press.barking }
                """.formatted(
                        oneOf("stroke", "stroke + 1", "stroke + 6", "inf"),
                        random.nextInt(1, 14),
                        oneOf("on solve", ""),
                        oneOf(
                                "",
                                "transition bark : watching[17, 19] -> barking  transition calm : barking -> watching when out",
                                "transition kick : watching[5, inf] -> watching when dwelling on solve",
                                "transition kick : watching[0, 9] -> watching when moving on solve"),
                        rarely(oneOf(
                                "anytime transition slip : moving[3, 9] -> dwelling",
                                "transition retry : moving[6, 8] -> moving on solve")),
                        stroke);
    }

    private String modes() {
        return random.nextInt(3) > 0
                ? ""
                : """
                configuration B extends A {}  initial A
                %s switch there : A -> B when %s %s  switch back : B -> A when press.out keep all
                """.formatted(
                                rarely("urgent"),
                                oneOf("press.dwelling", "press.dwelling and scan.solving"),
                                oneOf("keep all", "keep scan", "keep press"));
    }

    private String properties() {
        return """
                property late : press.moving leads to press.dwelling within %d
                property early : press.leave leads to press.see after 14
                property ends : AG (press.moving implies AF press.out)  property works : live press.leave
                property stays : EF EG press.moving  property calm : AG (press.moving implies E[not press.barking U press.dwelling])
                firing %s
                """.formatted(random.nextInt(15, 30), oneOf("single", "single", "single", "concurrent"));
    }

    private String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private String rarely(String text) {
        return random.nextInt(4) == 0 ? text : "";
    }
}
