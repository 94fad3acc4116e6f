package org.reachline.generate;

import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.generate.plant.Equipment;
import org.reachline.generate.plant.GrowthModel;
import org.reachline.generate.plant.Line;
import org.reachline.generate.plant.Plant;

/**
 * Keeps the night's books: how many of its estimated states lie in lines that differ from yesterday's, and how many in
 * lines that no earlier revision had either. The modes of a line feed each other states, so they change together.
 */
final class NightLedger {
    private static final double LEAST_NEW_SHARE = 0.32;
    private static final double MOST_CHANGED_SHARE = 0.44;

    /** Everything that a line's answers depend on. Names that were only respelt are not part of it. */
    private record Meaning(Line line, List<Equipment> modules) {
        Meaning(Line line, Plant plant) {
            this(line, plant.library().usedBy(line));
        }
    }

    private final Set<Meaning> yesterday = new HashSet<>();
    private final Set<Meaning> seen = new HashSet<>();
    private final Map<Meaning, DoubleSummaryStatistics> estimates = new HashMap<>();
    private NightManifest.Totals totals = new NightManifest.Totals(0, 0, 0);

    NightLedger(Plant plant) {
        plant.lines().forEach(line -> yesterday.add(new Meaning(line, plant)));
        seen.addAll(yesterday);
    }

    NightManifest.Totals totals() {
        return totals;
    }

    /** Returns the estimated states of the revision's largest configuration. */
    double largestOf(Plant plant) {
        return plant.lines().stream()
                .mapToDouble(line -> sizes(new Meaning(line, plant), plant).getMax())
                .max()
                .orElseThrow();
    }

    boolean isChanged(Line line, Plant plant) {
        return !yesterday.contains(new Meaning(line, plant));
    }

    /** Tells whether the revision brings something new and keeps the night near its shares, or moves it there. */
    boolean suits(Plant plant) {
        NightManifest.Totals added = measure(plant);
        double leeway = added.states() / 2.0;
        boolean tooLittleNew = lackOfNew(totals.plus(added)) > leeway && lackOfNew(added) > 0;
        boolean tooMuchChanged = excessOfChanged(totals.plus(added)) > leeway && excessOfChanged(added) > 0;
        return added.newStates() > 0 && !tooLittleNew && !tooMuchChanged;
    }

    void add(Plant plant) {
        totals = totals.plus(measure(plant));
        plant.lines().forEach(line -> seen.add(new Meaning(line, plant)));
    }

    private NightManifest.Totals measure(Plant plant) {
        NightManifest.Totals sum = new NightManifest.Totals(0, 0, 0);
        for (Line line : plant.lines()) {
            Meaning meaning = new Meaning(line, plant);
            long states = Math.round(sizes(meaning, plant).getSum());
            sum = sum.plus(new NightManifest.Totals(
                    states, yesterday.contains(meaning) ? 0 : states, seen.contains(meaning) ? 0 : states));
        }
        return sum;
    }

    private DoubleSummaryStatistics sizes(Meaning meaning, Plant plant) {
        return estimates.computeIfAbsent(meaning, _ -> GrowthModel.states(meaning.line(), plant.library()));
    }

    private static double lackOfNew(NightManifest.Totals totals) {
        return LEAST_NEW_SHARE * totals.states() - totals.newStates();
    }

    private static double excessOfChanged(NightManifest.Totals totals) {
        return totals.changedStates() - MOST_CHANGED_SHARE * totals.states();
    }
}
