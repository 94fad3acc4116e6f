package org.reachline.generate;

import com.google.common.base.CaseFormat;
import com.google.common.base.Splitter;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.reachline.generate.plant.Delay;
import org.reachline.generate.plant.Equipment;
import org.reachline.generate.plant.Kind;
import org.reachline.generate.plant.Library;
import org.reachline.generate.plant.Option;
import org.reachline.generate.plant.Pace;
import org.reachline.generate.plant.Timer;

/** Draws the plant's equipment: for each pace, an area of the factory with its own stations and handling gear. */
final class LibraryDesigner {
    private static final List<Kind> STATION_KINDS =
            List.of(Kind.MACHINE, Kind.CELL, Kind.TESTER, Kind.GUARDED, Kind.CONVEYOR);
    private static final List<Kind> GEAR_KINDS = List.of(
            Kind.AXIS, Kind.TOOL, Kind.FEEDER, Kind.PACKER, Kind.BUFFER, Kind.ROBOT, Kind.FURNACE, Kind.PALLET_GATE);

    private final Random random;
    private final SortedMap<String, Equipment> modules = new TreeMap<>();

    private LibraryDesigner(Random random) {
        this.random = random;
    }

    static Library design(Random random) {
        LibraryDesigner designer = new LibraryDesigner(random);
        // Each area's stations take their kinds from STATION_KINDS in turn.
        designer.addArea(
                Pace.SHORT,
                "Assembly",
                "StampingPress DrillCell LeakTester SpotWelder BeltConveyor RivetPress MillCell VisionTester "
                        + "NutRunner RollerConveyor CrimpPress TapCell TorqueTester GlueDispenser ChainConveyor");
        designer.addArea(Pace.UNTIMED, "Logic", "LabelPrinter SortCell CodeReader CapSealer GravityChute");
        designer.addArea(
                Pace.LONG,
                "Finishing",
                "PaintBooth HoneCell SoakTester PlatingBath CoolingTunnel CuringOven LapCell BurnInRack");
        designer.addArea(
                Pace.WINDOWS,
                "Manual",
                "FittingBench PolishCell AuditBench SolderBench PushCart WiringBench DeburrCell GaugeBench");
        return new Library(designer.modules);
    }

    private void addArea(Pace pace, String area, String stationNames) {
        GEAR_KINDS.forEach(kind -> add(gearName(area, kind), kind, pace, Map.of()));
        List<String> names = Splitter.on(' ').splitToList(stationNames);
        Map<Kind, String> cellParts =
                Map.of(Kind.AXIS, gearName(area, Kind.AXIS), Kind.TOOL, gearName(area, Kind.TOOL));
        for (int index = 0; index < names.size(); index++) {
            Kind kind = STATION_KINDS.get(index % STATION_KINDS.size());
            add(names.get(index), kind, pace, kind == Kind.CELL ? cellParts : Map.of());
        }
    }

    private void add(String name, Kind kind, Pace pace, Map<Kind, String> parts) {
        Map<Delay, Timer> timers = new TreeMap<>();
        for (Delay delay : Delay.values()) {
            timers.put(delay, pace.drawTimer(random));
        }
        Set<Option> options = EnumSet.noneOf(Option.class);
        for (Option option : List.of(Option.SHORTCUT, Option.RECOVERY)) {
            if (random.nextBoolean()) {
                options.add(option);
            }
        }
        if (kind == Kind.CELL && random.nextBoolean()) {
            options.add(Option.GAUGE);
        }
        modules.put(name, new Equipment(name, kind, pace, timers, options, parts));
    }

    private static String gearName(String area, Kind kind) {
        return area + CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, kind.name());
    }
}
