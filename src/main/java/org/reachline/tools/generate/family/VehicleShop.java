package org.reachline.tools.generate.family;

import static org.reachline.tools.generate.line.ModuleText.joined;
import static org.reachline.tools.generate.line.ModuleText.numbered;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.tools.generate.line.Argument;
import org.reachline.tools.generate.line.Argument.Count;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;
import org.reachline.tools.generate.line.ModuleText;
import org.reachline.tools.generate.line.Operation;

/** A job shop: guided vehicles share a one-way track with a short cut, under zone control, and serve two machines. */
final class VehicleShop {
    private static final int MACHINES = 2;

    /** Two products visit the machines in opposite orders. */
    private static final List<Job> JOBS = List.of(
            new Job("p0s0", 0, "p0s1"), new Job("p0s1", 1, "finished"),
            new Job("p1s0", 1, "p1s1"), new Job("p1s1", 0, "finished"));

    /** A load that needs the machine, and then becomes the load {@code next}. */
    private record Job(String name, int machine, String next) {
        /** The store is in zone 0. */
        int zone() {
            return 2 * machine + 1;
        }
    }

    private record Track(int from, int to) {
        String name() {
            return from + "_" + to;
        }
    }

    private VehicleShop() {}

    static Line design(LineBuilder line, int vehicles, int pace) {
        int zones = 4 + vehicles;
        line.defineFrom("agv");
        for (int machine = 0; machine < MACHINES; machine++) {
            line.define("Machine" + machine, machine(machine));
            line.add("m" + machine, "Machine" + machine, line.window(pace));
        }
        ModuleText module = new ModuleText(numbered("start%s", zones, ", "));
        declareDriving(module, line, zones, pace);
        declareLoads(module);
        line.define("Vehicle", module);
        for (int zone = 0; zone < zones; zone++) {
            line.add("z" + zone, "Zone", new Count(zone < vehicles ? 1 : 0));
        }
        IntStream.range(0, vehicles).forEach(number -> addVehicle(line, number, zones));
        line.require("no_collision", numbered("v%1$s.at1 + v%1$s.ready1", vehicles, " + ") + " <= 1");
        line.require("no_gridlock", "m0.idle or m1.idle or " + numbered("v%s.empty", vehicles, " or "));
        return line.build(new Operation(Optional.empty(), "v0.at0", "m1", "idle"));
    }

    private static void addVehicle(LineBuilder line, int number, int zones) {
        String vehicle = "v" + number;
        line.add(
                vehicle,
                "Vehicle",
                IntStream.range(0, zones)
                        .mapToObj(zone -> new Count(zone == number ? 1 : 0))
                        .toArray(Argument[]::new));
        for (int zone = 0; zone < zones; zone++) {
            line.connect("z" + zone + ".free", vehicle + ".free" + zone);
            line.connect(vehicle + ".claim" + zone, "z" + zone + ".claim");
            line.connect(vehicle + ".release" + zone, "z" + zone + ".release");
        }
        for (int machine = 0; machine < MACHINES; machine++) {
            line.connect("m" + machine + ".free", vehicle + ".idle" + machine);
        }
        for (Job job : JOBS) {
            String machine = "m" + job.machine();
            line.connect(machine + ".has_" + job.name(), vehicle + ".has_" + job.name());
            line.connect(vehicle + ".load_" + job.name(), machine + ".load_" + job.name());
            line.connect(vehicle + ".unload_" + job.name(), machine + ".unload");
        }
    }

    private static ModuleText machine(int number) {
        ModuleText machine = new ModuleText("lo", "hi");
        machine.declare("""
                input event unload
                output condition free = idle
                place idle = 1, working""");
        JOBS.stream().filter(job -> job.machine() == number).forEach(job -> machine.declare("""
                input event load_%1$s
                output condition has_%1$s = done_%1$s
                place %1$s, done_%1$s
                transition start_%1$s : idle -> working + %1$s on load_%1$s
                transition finish_%1$s : working[lo, hi] + %1$s -> done_%1$s
                transition clear_%1$s : done_%1$s -> idle on unload""", job.name()));
        return machine;
    }

    private static void declareDriving(ModuleText vehicle, LineBuilder line, int zones, int pace) {
        List<Track> tracks = Stream.concat(
                        IntStream.range(0, zones).mapToObj(zone -> new Track(zone, (zone + 1) % zones)),
                        Stream.of(new Track(2, 0)))
                .toList();
        IntStream.range(0, zones)
                .forEach(zone -> vehicle.declare(
                        """
                input condition free%1$s
                output event claim%1$s = %2$s
                output event release%1$s = %3$s
                place at%1$s = start%1$s, ready%1$s
                transition pass%1$s : at%1$s -> ready%1$s""",
                        zone,
                        anyOf("go%s", tracks, track -> track.to() == zone),
                        anyOf("reach%s", tracks, track -> track.from() == zone)));
        for (Track track : tracks) {
            vehicle.declare(
                    """
                    place way%1$s
                    transition go%1$s : ready%2$s -> way%1$s when free%3$s
                    transition reach%1$s : way%1$s[%4$s] -> at%3$s""",
                    track.name(),
                    track.from(),
                    track.to(),
                    line.window(pace / 6.0).text());
        }
    }

    private static String anyOf(String format, List<Track> tracks, Predicate<Track> wanted) {
        return joined(format, tracks.stream().filter(wanted).map(Track::name).toList(), " or ");
    }

    private static void declareLoads(ModuleText vehicle) {
        vehicle.declare("""
                input condition idle0, idle1
                place empty = 1, finished
                transition fetch0 : at0 + empty -> ready0 + p0s0
                transition fetch1 : at0 + empty -> ready0 + p1s0
                transition deliver : at0 + finished -> at0 + empty""");
        for (Job job : JOBS) {
            vehicle.declare("""
                    input condition has_%1$s
                    output event load_%1$s = drop_%1$s
                    output event unload_%1$s = pick_%1$s
                    place %1$s
                    transition drop_%1$s : at%2$s + %1$s -> ready%2$s + empty when idle%3$s
                    transition pick_%1$s : at%2$s + empty -> ready%2$s + %4$s when has_%1$s""", job.name(), job.zone(), job.machine(), job.next());
        }
    }
}
