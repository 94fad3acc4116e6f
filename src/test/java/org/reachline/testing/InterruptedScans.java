package org.reachline.testing;

import com.google.common.collect.Lists;
import java.util.List;
import org.reachline.model.Claim;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;

/**
 * Presses under an exact scan, in which some scans in the middle of a stroke are unlike the others. A pass that skipped those as idle would be
 * wrong. Their formulas are counted, since a verdict shows few of the states that a pass has found.
 */
public final class InterruptedScans {
    private static final List<String> SCANS = List.of(
            "place waiting = 1, solving  transition run : solving -> waiting",
            "place waiting = 1, solving  transition run : solving[1, 1] -> waiting",
            "place waiting = 1, solving  anytime transition run : solving[1, inf] -> waiting",
            "place waiting = 1, solving  transition run : solving[1, inf] -> waiting when not held",
            "place waiting = 2, solving  transition run : solving[1, 1] -> waiting",
            "place waiting = 1, solving  transition run : solving[2, 2] -> waiting  anytime transition hurry : waiting[1, 1] -> solving");

    private static final List<String> INTERRUPTIONS = List.of(
            "anytime transition slip : moving[9, 12] -> slipped when solving  transition mend : slipped -> out",
            "anytime transition slip : moving[9, 12] -> slipped when solving  transition mend : slipped -> dwelling",
            "anytime transition slip : moving[9, 12] -> slipped when not solving  transition mend : slipped -> dwelling",
            "place even = 1, odd  transition up : even -> odd on solve  transition down : odd -> even on solve"
                    + "  anytime transition slip : moving[19, 20] -> slipped when odd  transition mend : slipped -> out",
            "place dog = 1  transition kick : dog[5, inf] -> dog on solve  anytime transition slip : dog[7, 7] -> slipped when out");

    private InterruptedScans() {}

    /** Returns each scan with each interruption. */
    public static List<Task> tasks() {
        return Lists.transform(
                Lists.cartesianProduct(SCANS, INTERRUPTIONS), pair -> task(pair.getFirst(), pair.getLast()));
    }

    private static Task task(String scan, String interruption) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Scan { output event solve = run  output condition busy = solving  input condition held
                  transition sample : waiting[3, 3] -> solving  %s }
                module Press { input event solve  input condition solving  output condition holds = dwelling
                  place moving = 1, out, dwelling, slipped
                  transition arrive : moving[26, 28] -> out  transition see : out -> dwelling on solve
                  transition leave : dwelling[2, 6] -> moving  %s }
                configuration Line { instance s : Scan  instance p : Press
                  connect s.solve -> p.solve  connect s.busy -> p.solving  connect p.holds -> s.held }
                property arrives : AF p.out
                property canStayAway : EG not p.out
                property somePastSolving : E[not (s.solving and EX p.slipped) U p.out]
                property somePastWaiting : E[not (s.waiting and EX p.slipped) U p.out]
                property allPastSolving : A[not (s.solving and EX p.slipped) U p.out]
                property canSlip : E[p.moving U p.slipped]
                property meetsTheWindow : A[p.moving U (s.solving and EX p.slipped)]
                property seen : p.leave leads to p.see after 0
                property scanned : p.leave leads to s.run after 0
                property inTheWindow : p.leave leads to (p.out or (s.solving and EX p.slipped)) after 0
                property inTime : p.leave leads to p.out within 26
                """.formatted(scan, interruption)));
        List<Claim> claims = Lists.transform(
                parsed.properties(),
                property -> property.claim() instanceof Claim.Holds holds
                        ? new Claim.Count(holds.formula())
                        : property.claim());
        return new Task(parsed.model(), List.of(0), false, claims);
    }
}
