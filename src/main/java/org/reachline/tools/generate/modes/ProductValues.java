package org.reachline.tools.generate.modes;

import static org.reachline.tools.generate.modes.LineDesign.anyController;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.tools.generate.line.Argument.Window;

/** Those parts of one product's modes and switches that depend on how many stations the line has. */
record ProductValues(LineDesign design, String product) {
    Map<String, String> addedTo(Map<String, String> common) {
        List<String> stations = design.stations;
        Map<String, String> values = new HashMap<>(common);
        values.put("P", product);
        values.put("takt", design.window(product + "_takt").text());
        values.put(
                "slow_takt",
                design.window(product + "_takt")
                        .later(design.number("derating"))
                        .text());
        values.put("slow_welder", station("weld", design.number("derating")));
        values.put("equipment", String.join("\n  ", equipment()));
        values.put("optional", design.optionalStation());
        values.put("bridge_wiring", String.join("\n  ", transferWiring(design.optionalStation(), "bridge")));
        values.put("watching", anyController(stations, "watching"));
        values.put("repairing", anyController(stations, "repairing"));
        values.put("disturbed", anyController(stations, "alarm", "repairing"));
        values.put("line", instancesBut(""));
        values.put("line_without_order", instancesBut("order"));
        values.put("slow_guard", design.has(product, "slow_only_when_worn") ? " and electrode.worn" : "");
        values.put("bypass_guard", design.has(product, "bypass_when_drained") ? " and outfeed.vacant" : "");
        values.put("interruptions", interruptions());
        values.put(
                "empty",
                Stream.concat(
                                stations.stream().map(station -> station + ".ctl.ready"),
                                design.belts().stream().map(belt -> belt + ".free"))
                        .collect(Collectors.joining(" and ")));
        return values;
    }

    private String station(String name, int slowerBy) {
        Window cycle = design.window(product + "_" + name).later(slowerBy);
        int margin = design.options.contains("short_watchdog") ? -1 : design.number("watchdog_margin");
        return "instance %s : Station(%s, %s)".formatted(name, cycle.text(), cycle.slowest() + margin);
    }

    private List<String> equipment() {
        List<String> lines = new ArrayList<>();
        design.stations.forEach(station -> lines.add(station(station, 0)));
        design.belts()
                .forEach(belt -> lines.add("instance %s : Conveyor(%s)"
                        .formatted(belt, design.window(belt).text())));
        Map<String, String> supplies = Map.of("stack", "magazine.stocked", "weld", "electrode.usable");
        for (String station : design.stations) {
            lines.addAll(transferWiring(station, station));
            lines.add("connect mode.service -> " + station + ".service");
            lines.add("connect " + supplies.getOrDefault(station, "mode.always") + " -> " + station + ".supplied");
        }
        if (design.has(product, "belt_unwired")) {
            lines.remove("connect weld.took_tagged -> to_weld.take_tagged");
        }
        if (design.numbers.containsKey("audit_every")) {
            lines.add("instance audit : Sampler(" + (design.number("audit_every") - 1) + ")");
            lines.add("connect outfeed.shipped -> audit.shipped");
        }
        return lines;
    }

    /** Connects a unit to the neighbours of a station, which is itself or the one that it stands in for. */
    private List<String> transferWiring(String station, String unit) {
        int index = design.stations.indexOf(station);
        String before = index == 0 ? "feed" : design.belts().get(index - 1);
        String after =
                index == design.belts().size() ? "outfeed" : design.belts().get(index);
        String tags = index == 0
                ? "mode.never -> %1$s.tag_read\n%1$s.available -> feed.wanted"
                : "%2$s.tag_read -> %1$s.tag_read\n%1$s.took_tagged -> %2$s.take_tagged";
        String wires = """
                mode.running -> %1$s.running
                %2$s.waiting -> %1$s.waiting
                %1$s.took -> %2$s.take
                %3$s.room -> %1$s.room
                %1$s.gave -> %3$s.put
                %1$s.gave_tagged -> %3$s.put_tagged
                """ + tags;
        return wires.formatted(unit, before, after)
                .lines()
                .map(wire -> "connect " + wire)
                .toList();
    }

    /** Returns the switches by which an alarm, a worn electrode, the door or the order's end leave a running mode. */
    private String interruptions() {
        List<String> lines = new ArrayList<>();
        for (String mode : List.of("Executing", "Slow", "Bypass", "Completing")) {
            boolean bypass = mode.equals("Bypass");
            if ((bypass && !design.has(product, "bypass")) || (mode.equals("Slow") && !design.has(product, "slow"))) {
                continue;
            }
            String alarm = anyController(
                    design.stations.stream()
                            .filter(station -> !bypass || !station.equals(design.optionalStation()))
                            .toList(),
                    "alarm");
            String calm = "door.closed and not " + alarm;
            String welderClear = design.has(product, "tool_change_unguarded") ? "" : " and weld.ctl.ready";
            lines.add("urgent " + interruption(mode, "Holding", "door.closed and " + alarm));
            lines.add(
                    "urgent " + interruption(mode, "ToolChange", "not electrode.left" + welderClear + " and " + calm));
            if (!mode.equals("Completing")) {
                lines.add((design.has(product, "suspension_optional") ? "" : "urgent ")
                        + interruption(mode, "Suspended", "door.ajar"));
                lines.add("urgent " + interruption(mode, "Completing", "order.ended and " + calm));
            }
        }
        return String.join("\n", lines);
    }

    private String interruption(String from, String to, String guard) {
        // "keep all" would leave out the units that the slow mode gives other times.
        String kept = from.equals("Slow") ? instancesBut("") : "all";
        return "switch %1$s_%2$s_to_%3$s : %1$s_%2$s -> %1$s_%3$s when %4$s keep %5$s"
                .formatted(product, from, to, guard, kept);
    }

    private String instancesBut(String lost) {
        List<String> names = new ArrayList<>(List.of("order", "door", "feed", "outfeed", "electrode", "magazine"));
        names.addAll(design.stations);
        names.addAll(design.belts());
        if (design.numbers.containsKey("audit_every")) {
            names.add("audit");
        }
        names.remove(lost);
        return String.join(", ", names);
    }
}
