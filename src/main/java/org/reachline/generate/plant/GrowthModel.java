package org.reachline.generate.plant;

import com.google.common.io.Resources;
import com.google.common.math.IntMath;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Estimates a configuration's states without exploring it: the logarithm of the count is a weighted sum of features of
 * the route. The weights in {@code growth.properties} are a least-squares fit to exact counts, one set for each pace.
 */
public final class GrowthModel {
    private static final Properties WEIGHTS = loadWeights();

    private GrowthModel() {}

    public static double states(Line line, Mode mode, Library library) {
        double logarithm = 0;
        for (Map.Entry<String, Double> feature : features(line, mode, library).entrySet()) {
            String weight = WEIGHTS.getProperty(line.pace() + "." + feature.getKey(), "0");
            logarithm += Double.parseDouble(weight) * feature.getValue();
        }
        return StrictMath.exp(logarithm);
    }

    /** Returns the estimate for each mode of the line. */
    public static DoubleSummaryStatistics states(Line line, Library library) {
        return line.modes().stream()
                .mapToDouble(mode -> states(line, mode, library))
                .summaryStatistics();
    }

    /** Returns what the weights multiply, by name. */
    public static SortedMap<String, Double> features(Line line, Mode mode, Library library) {
        SortedMap<String, Double> features = new TreeMap<>();
        List<Stage> route = mode.applyTo(line.route());
        features.put("constant", 1.0);
        features.put("length", StrictMath.log(route.size()));
        features.put("modes", StrictMath.log(line.modes().size()));
        double noneFresh = 1;
        for (Stage stage : route) {
            Equipment module = library.get(stage.module());
            if (stage.visit() > 1) {
                features.merge(module.kind() + ".revisit", 1.0, Double::sum);
                continue;
            }
            Phases own = Phases.of(module, stage.setting(), library);
            noneFresh *= 1 - own.fresh() / own.all();
            double phases = StrictMath.log(own.all());
            features.merge("phases", phases, Double::sum);
            features.merge(module.kind() + ".phases", phases, Double::sum);
            features.merge(module.kind() + ".count", 1.0, Double::sum);
            module.options().forEach(option -> features.merge(module.kind() + "." + option, 1.0, Double::sum));
        }
        // The moments at which time only passes are not states.
        features.put("fresh", StrictMath.log(1 - noneFresh));
        for (int position = 1; position < route.size(); position++) {
            int common = IntMath.gcd(period(route.get(position - 1), library), period(route.get(position), library));
            features.merge(position == 1 ? "firstRhythm" : "rhythm", StrictMath.log(common), Double::sum);
        }
        features.put("pallets", StrictMath.log(shareWithinPallets(route, library)));
        return features;
    }

    private static int period(Stage stage, Library library) {
        return Period.of(library.get(stage.module()), stage.setting());
    }

    /** Returns the share of a ring's combinations of phases that need no more pallets than it has. */
    private static double shareWithinPallets(List<Stage> route, Library library) {
        Stage gate = route.get(1);
        if (library.get(gate.module()).kind() != Kind.PALLET_GATE) {
            return 1;
        }
        double[] shareByParts = new double[gate.setting() + 1];
        shareByParts[0] = 1;
        for (Stage stage : route.subList(1, route.size() - 1)) {
            double empty = 1
                    / Phases.of(library.get(stage.module()), stage.setting(), library)
                            .all();
            for (int parts = gate.setting(); parts >= 0; parts--) {
                shareByParts[parts] =
                        shareByParts[parts] * empty + (parts == 0 ? 0 : shareByParts[parts - 1] * (1 - empty));
            }
        }
        return Arrays.stream(shareByParts).sum();
    }

    private static Properties loadWeights() {
        try (InputStream in =
                Resources.getResource(GrowthModel.class, "growth.properties").openStream()) {
            Properties weights = new Properties();
            weights.load(in);
            return weights;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
