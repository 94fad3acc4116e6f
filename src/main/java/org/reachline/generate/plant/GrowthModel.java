package org.reachline.generate.plant;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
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
        for (Stage stage : route) {
            Equipment module = library.get(stage.module());
            if (stage.visit() > 1) {
                features.merge(module.kind() + ".revisit", 1.0, Double::sum);
                continue;
            }
            double phases = StrictMath.log(Phases.of(module, stage.setting(), library));
            features.merge("phases", phases, Double::sum);
            features.merge(module.kind() + ".phases", phases, Double::sum);
            features.merge(module.kind() + ".count", 1.0, Double::sum);
            module.options().forEach(option -> features.merge(module.kind() + "." + option, 1.0, Double::sum));
        }
        return features;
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
