package org.reachline.generate.plant;

import com.google.common.math.IntMath;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The named figures of one configuration that {@link GrowthModel} weighs. */
final class Features {
    private final List<Stage> route;
    private final Library library;
    private final SortedMap<String, Double> values = new TreeMap<>();

    private Features(List<Stage> route, Library library) {
        this.route = route;
        this.library = library;
    }

    static SortedMap<String, Double> of(Line line, Mode mode, Library library) {
        Features features = new Features(mode.applyTo(line.route()), library);
        boolean kept = line.modes().size() > 1;
        features.add("constant", 1);
        features.add("length", StrictMath.log(features.route.size()));
        features.add("modes", StrictMath.log(line.modes().size()));
        features.add("kept", kept ? 1 : 0);
        features.addInstances();
        // Parts that were kept from another mode arrive out of step, so rhythms bind less.
        features.addRhythms(kept ? "kept." : "");
        features.add("pallets", StrictMath.log(features.shareWithinPallets()));
        return features.values;
    }

    private void addInstances() {
        double noneFresh = 1;
        for (Stage stage : route) {
            Equipment module = library.get(stage.module());
            if (stage.visit() > 1) {
                add(module.kind() + ".revisit", 1);
                continue;
            }
            Phases phases = phases(stage);
            noneFresh *= 1 - phases.fresh() / phases.all();
            add("phases", StrictMath.log(phases.all()));
            add(module.kind() + ".phases", StrictMath.log(phases.all()));
            add(module.kind() + ".count", 1);
            module.options().forEach(option -> add(module.kind() + "." + option, 1));
        }
        // The moments at which time only passes are not states.
        add("fresh", StrictMath.log(1 - noneFresh));
    }

    private void addRhythms(String prefix) {
        for (int position = 1; position < route.size(); position++) {
            int common = IntMath.gcd(period(route.get(position - 1)), period(route.get(position)));
            add(prefix + (position == 1 ? "firstRhythm" : "rhythm"), StrictMath.log(common));
        }
    }

    /** Returns the share of a ring's combinations of phases that need no more pallets than it has. */
    private double shareWithinPallets() {
        Stage gate = route.get(1);
        if (library.get(gate.module()).kind() != Kind.PALLET_GATE) {
            return 1;
        }
        double[] shareByParts = new double[gate.setting() + 1];
        shareByParts[0] = 1;
        for (Stage stage : route.subList(1, route.size() - 1)) {
            double empty = 1 / phases(stage).all();
            for (int parts = gate.setting(); parts > 0; parts--) {
                shareByParts[parts] = shareByParts[parts] * empty + shareByParts[parts - 1] * (1 - empty);
            }
            shareByParts[0] *= empty;
        }
        return Arrays.stream(shareByParts).sum();
    }

    private Phases phases(Stage stage) {
        return Phases.of(library.get(stage.module()), stage.setting(), library);
    }

    private int period(Stage stage) {
        return Period.of(library.get(stage.module()), stage.setting());
    }

    private void add(String name, double value) {
        values.merge(name, value, Double::sum);
    }
}
