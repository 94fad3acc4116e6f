package org.reachline.generate;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import org.reachline.generate.plant.Equipment;
import org.reachline.generate.plant.GrowthModel;
import org.reachline.generate.plant.Kind;
import org.reachline.generate.plant.Library;
import org.reachline.generate.plant.Line;
import org.reachline.generate.plant.Mode;
import org.reachline.generate.plant.Pace;
import org.reachline.generate.plant.RouteShape;
import org.reachline.generate.plant.Stage;

/** Draws many lines that fit a brief and keeps the one whose estimated size is nearest to what is wanted. */
final class LineDesigner {
    private static final int CANDIDATES = 300;
    private static final List<String> MODE_NAMES = List.of("Degraded", "Service", "NightShift", "Trial");

    private final Library library;
    private final Random random;

    LineDesigner(Library library, Random random) {
        this.library = library;
        this.random = random;
    }

    /** Returns a line with about {@code total} states in all its modes together. */
    Line withTotal(LineBrief brief, double total) {
        return search(brief, total, sizes -> distance(sizes.getSum(), total));
    }

    /** Returns a line with about {@code largest} states in one mode and, second to that, {@code total} in all. */
    Line withLargest(LineBrief brief, double largest, double total) {
        return search(brief, total, sizes -> 2 * distance(sizes.getMax(), largest) + distance(sizes.getSum(), total));
    }

    private Line search(LineBrief brief, double total, ToDoubleFunction<DoubleSummaryStatistics> miss) {
        int fewest = RouteDesigner.fewestStations(brief.layout());
        int stations = fewest;
        Line best = draw(brief, stations);
        double bestMiss = Double.POSITIVE_INFINITY;
        for (int attempt = 0; attempt < CANDIDATES; attempt++) {
            Line candidate = draw(brief, stations);
            DoubleSummaryStatistics sizes = GrowthModel.states(candidate, library);
            if (miss.applyAsDouble(sizes) < bestMiss) {
                best = candidate;
                bestMiss = miss.applyAsDouble(sizes);
            }
            stations = sizes.getSum() < total ? stations + 1 : Math.max(fewest, stations - 1);
        }
        return best;
    }

    private Line draw(LineBrief brief, int stations) {
        List<Stage> route = new RouteDesigner(library, brief.pace(), random).draw(brief.layout(), stations);
        List<Stage> changeable = Draws.shuffled(library.stationsOn(route), random);
        List<Mode> modes = new ArrayList<>(List.of(new Mode.Normal(brief.name())));
        for (int index = 0; index < brief.modes() - 1; index++) {
            modes.add(drawMode(brief, brief.name() + MODE_NAMES.get(index), changeable.get(index % stations)));
        }
        return new Line(brief.name(), brief.lineClass(), brief.pace(), route, modes);
    }

    private Mode drawMode(LineBrief brief, String name, Stage station) {
        int choice = random.nextInt(3);
        boolean mayBypass = brief.layout() == RouteShape.CHAIN || brief.layout() == RouteShape.RING;
        if (choice == 0 && mayBypass) {
            return new Mode.Bypassed(name, station.instance());
        }
        if (choice == 1 && brief.pace() != Pace.UNTIMED) {
            return new Mode.Replaced(name, station.withSetting(station.setting() + Math.ceilDiv(station.setting(), 4)));
        }
        List<Equipment> standIns = library.select(brief.pace(), Kind::isStation).stream()
                .filter(module -> !module.name().equals(station.module()))
                .toList();
        return new Mode.Replaced(
                name,
                new Stage(
                        station.instance(),
                        Draws.any(standIns, random).name(),
                        brief.pace().drawCycle(random),
                        0));
    }

    private static double distance(double states, double wanted) {
        return Math.abs(StrictMath.log(states / wanted));
    }
}
