package org.reachline.generate.plant;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;

/**
 * Estimates a configuration's states without exploring it: the logarithm of the count is a weighted sum of features of
 * the route. The weights in {@code growth.properties} are a least-squares fit to exact counts, one set for each pace;
 * a change to the module templates or to {@link Features} calls for a new fit.
 */
public final class GrowthModel {
    private static final Map<String, Double> WEIGHTS = loadWeights();

    private GrowthModel() {}

    public static double states(Line line, Mode mode, Library library) {
        double logarithm = 0;
        for (Map.Entry<String, Double> feature :
                Features.of(line, mode, library).entrySet()) {
            logarithm += WEIGHTS.getOrDefault(line.pace() + "." + feature.getKey(), 0.0) * feature.getValue();
        }
        return StrictMath.exp(logarithm);
    }

    /** Returns the estimate for each mode of the line. */
    public static DoubleSummaryStatistics states(Line line, Library library) {
        return line.modes().stream()
                .mapToDouble(mode -> states(line, mode, library))
                .summaryStatistics();
    }

    private static Map<String, Double> loadWeights() {
        try (InputStream in =
                Resources.getResource(GrowthModel.class, "growth.properties").openStream()) {
            Properties weights = new Properties();
            weights.load(in);
            return weights.stringPropertyNames().stream()
                    .collect(Collectors.toUnmodifiableMap(
                            name -> name, name -> Double.valueOf(weights.getProperty(name))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
