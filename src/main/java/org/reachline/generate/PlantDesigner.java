package org.reachline.generate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import org.reachline.generate.plant.GrowthModel;
import org.reachline.generate.plant.Library;
import org.reachline.generate.plant.Line;
import org.reachline.generate.plant.LineClass;
import org.reachline.generate.plant.Pace;
import org.reachline.generate.plant.Plant;

/**
 * Designs yesterday's model: 40 configurations with heavy-tailed sizes. In each class two lines hold nearly all of
 * its share of the states, and every other line is a cycle of two to five modes.
 */
final class PlantDesigner {
    /** A night of 300 revisions with a largest configuration of 2e9 states has 2e12 in all. */
    private static final double TOTAL_PER_LARGEST = 2e12 / 300 / 2e9;
    /** What each of a class's large lines takes of the states that the ones before it left. */
    private static final List<Double> LARGE_LINE_SHARES = List.of(0.65, 0.95);

    private static final List<String> PRODUCTS = List.of(
            "Gearbox",
            "Pump",
            "Valve",
            "Motor",
            "Brake",
            "Clutch",
            "Hinge",
            "Bearing",
            "Piston",
            "Sensor",
            "Nozzle",
            "Filter",
            "Rotor",
            "Spring",
            "Damper",
            "Latch",
            "Pulley",
            "Relay",
            "Shaft",
            "Socket",
            "Switchgear",
            "Fan",
            "Coupling",
            "Manifold",
            "Impeller",
            "Bracket",
            "Caliper",
            "Injector");

    private final Random random;
    private final double largest;
    private final Library library;
    private final Deque<String> names;
    private final int firstTurn;

    PlantDesigner(double largest, Random random) {
        this.random = random;
        this.largest = largest;
        library = LibraryDesigner.design(random);
        names = new ArrayDeque<>(Draws.shuffled(PRODUCTS, random));
        firstTurn = random.nextInt(1 << 16);
    }

    Plant design() {
        List<Line> lines = new ArrayList<>();
        for (LineClass lineClass : LineClass.values()) {
            lines.addAll(designClass(lineClass));
        }
        lines.sort(Comparator.comparing(Line::name));
        return new Plant(library, lines, List.of());
    }

    private List<Line> designClass(LineClass lineClass) {
        LineDesigner designer = new LineDesigner(library, random);
        List<Line> lines = new ArrayList<>();
        double statesLeft = lineClass.stateShare() * TOTAL_PER_LARGEST * largest;
        int configurationsLeft = lineClass.configurations();
        while (configurationsLeft > 0) {
            int rank = lines.size();
            boolean holdsLargest = rank == 0 && lineClass == LineClass.LOOSE;
            int mostModes = holdsLargest ? 3 : LineBrief.MOST_MODES;
            int modes = Math.min(configurationsLeft, rank % 2 == 0 ? random.nextInt(2, mostModes + 1) : 1);
            LineBrief brief = brief(lineClass, rank, modes);
            double total = Math.max(
                    1,
                    rank < LARGE_LINE_SHARES.size()
                            ? statesLeft * LARGE_LINE_SHARES.get(rank)
                            : largest * StrictMath.pow(10, random.nextDouble(-5.5, -1.4)));
            Line line = holdsLargest ? designer.withLargest(brief, largest, total) : designer.withTotal(brief, total);
            lines.add(line);
            statesLeft -= GrowthModel.states(line, library).getSum();
            configurationsLeft -= modes;
        }
        return lines;
    }

    private LineBrief brief(LineClass lineClass, int rank, int modes) {
        boolean untimed = lineClass != LineClass.SLOW && rank % 4 == 3;
        int turn = firstTurn + rank;
        return new LineBrief(
                names.remove(), untimed ? Pace.UNTIMED : lineClass.pace(turn), lineClass.layout(turn), modes);
    }
}
