package org.reachline.tools.generate.modes;

import static org.reachline.tools.generate.line.Requirement.response;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.reachline.tools.generate.line.Requirement;

/** The properties that a department writes for the line, with bounds that suit one design. */
record ModeRequirements(LineDesign design) {
    /** Returns properties that hold in the base, the most important first. */
    List<Requirement> met() {
        List<Requirement> all = new ArrayList<>();
        for (String station : design.stations) {
            int limit = 1
                    + design.products.stream()
                            .mapToInt(product -> longestCycle(station, product))
                            .max()
                            .orElseThrow();
            all.add(of(station, "keeps_working", "live @.plant.finish"));
            all.add(timed(station, "cycle_time", "@.plant.working", "@.ctl.handover or @.ctl.alarm", limit));
            all.add(timed(station, "jam_detected", "@.plant.jammed and @.ctl.watching", "@.ctl.alarm", limit));
            all.add(of(station, "alarm_possible", "EF @.ctl.alarm"));
            all.add(of(
                    station,
                    "recovers",
                    "AG (@.ctl.alarm implies E[not in Changeover U @.ctl.ready and @.plant.idle])"));
        }
        for (String product : design.products) {
            all.add(of(product, "can_be_built", "AG EF (in @_Executing and outfeed.good)"));
            all.add(timed(product, "run_out_time", "in @_Completing", "in Changeover", runOutLimit(product)));
        }
        all.add(Requirement.of("can_shut_down", "AG EF in Off"));
        all.add(response("door_suspends", "door.ajar", inAnyProduct("Suspended"), 0));
        all.add(Requirement.of("electrode_replaceable", "AG (not electrode.left implies EF not electrode.worn)"));
        all.add(Requirement.of(
                "wear_survives_changeover", "AG (in Changeover and electrode.worn implies AX electrode.worn)"));
        all.add(Requirement.of("rejects_sorted_out", "EF outfeed.reject"));
        all.add(Requirement.of("never_stuck", "AG not deadlock"));
        all.add(Requirement.of("keeps_shipping", "live outfeed.ship"));
        all.add(response("magazine_refilled", "not magazine.level", "magazine.level", longest("refill") + 1));
        all.add(Requirement.of("maintenance_reachable", "AG EF in Maintenance"));
        all.add(response("tool_change_time", inAnyProduct("ToolChange"), "electrode.left", longest("tool_change") + 1));
        for (String product : design.products) {
            all.add(timed(
                    product,
                    "hold_time",
                    "in @_Holding",
                    "in @_Executing",
                    longestWatchdog(product) + longest("repair") + 1));
        }
        String alarm = LineDesign.anyController(design.stations, "alarm");
        design.products.forEach(
                product -> all.add(of(product, "fault_waits_for_door", "EF (in @_Suspended and " + alarm + ")")));
        return all;
    }

    /** Returns properties that an engineer may add. Some do not hold. */
    List<Requirement> proposed() {
        List<Requirement> all = met();
        for (String station : design.stations) {
            all.add(timed(station, "repair_time", "@.ctl.repairing", "@.ctl.handover", longest("repair")));
            all.add(of(station, "alarm_is_real", "AG (@.ctl.alarm implies @.plant.jammed)"));
            all.add(timed(station, "alarm_attended", "@.ctl.alarm", "@.ctl.repairing", longest("door") + 2));
            all.add(of(station, "can_run_clean", "AG (@.plant.working implies E[not @.ctl.alarm U @.plant.done])"));
        }
        design.belts().forEach(belt -> all.add(timed(belt, "travel_time", "@.moving", "@.arrived", longest(belt))));
        for (String product : design.products) {
            all.add(timed(product, "start_time", "in @_Starting", "in @_Executing", longest("warm_up")));
            all.add(of(product, "can_finish", "AG (in @_Executing implies E[not in Changeover U in @_Completing])"));
        }
        all.add(Requirement.of("order_always_finishes", "AG (order.ended implies AF in Changeover)"));
        all.add(Requirement.of("no_weld_with_door_open", "AG not (door.ajar and weld.plant.working)"));
        return all;
    }

    /** In a formula, {@code @} stands for the subject. */
    private static Requirement of(String subject, String name, String formula) {
        return Requirement.of(subject + "_" + name, formula.replace("@", subject));
    }

    private static Requirement timed(String subject, String name, String cause, String effect, int bound) {
        return response(subject + "_" + name, cause.replace("@", subject), effect.replace("@", subject), bound);
    }

    private String inAnyProduct(String mode) {
        return design.products.stream()
                .map(product -> "in " + product + "_" + mode)
                .collect(Collectors.joining(" or ", "(", ")"));
    }

    private int longest(String window) {
        return design.window(window).slowest();
    }

    private int watchdog(String station, String product) {
        return longest(product + "_" + station) + design.number("watchdog_margin");
    }

    private int longestWatchdog(String product) {
        return design.stations.stream()
                .mapToInt(station -> watchdog(station, product))
                .max()
                .orElseThrow();
    }

    /** Leaving the slow mode restarts the welder's clocks once. */
    private int longestCycle(String station, String product) {
        int watchdog = watchdog(station, product);
        return station.equals("weld") && design.has(product, "slow")
                ? 2 * watchdog + design.number("derating")
                : watchdog;
    }

    /** A generous limit: each part in a full line jams once, in turn, and the first passes every station. */
    private int runOutLimit(String product) {
        int passage = longest(product + "_takt")
                + design.stations.stream()
                        .mapToInt(station -> watchdog(station, product))
                        .sum()
                + design.belts().stream().mapToInt(this::longest).sum()
                + longest("outfeed");
        int jams = 2 * design.stations.size() * (longestWatchdog(product) + longest("repair"));
        int toolChanges = 1 + 2 * (design.stations.indexOf("weld") + 1) / design.number("electrode_life");
        return passage + jams + toolChanges * longest("tool_change") + longest("refill");
    }
}
