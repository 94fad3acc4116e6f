package org.reachline.walk;

import static java.util.stream.Collectors.toSet;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import org.reachline.model.Fairness;
import org.reachline.model.Property;
import org.reachline.model.StateFormula.Fires;

/**
 * Draws habits that leave nothing to chance, so that a walk comes to rest or repeats a state exactly, also in milliseconds. Only
 * such a walk can show that a response need never come. Immutable.
 *
 * <p>Transitions of one <em>kind</em>, such as {@code bath1.retry} and {@code bath[2].retry}, get the same habits. Equal stations then stall
 * together and with one period, where a single one that works on would keep the line's state from repeating.
 */
final class SteadyHabits {
    /** Weights lie so many powers of ten apart at most, so that nearly every choice goes the same way each time. */
    private static final int DECADES = 30;

    private static final double[] LATE_SHARES = {0, 0.3, 0.5, 0.5, 1};

    /** By the index of each habit: its kind of transition, and that of its outermost instance. Both are numbered together. */
    private final int[] kinds;

    private final int[] stationKinds;
    private final int kindCount;
    private final BitSet fair = new BitSet();
    private final BitSet rare = new BitSet();

    SteadyHabits(WalkNets nets, List<Property> properties) {
        Map<String, Integer> kindsByName = new HashMap<>();
        ToIntFunction<String> kindOf =
                name -> kindsByName.computeIfAbsent(StationNames.kindOf(name), _ -> kindsByName.size());
        kinds = nets.habitNames().stream().mapToInt(kindOf).toArray();
        stationKinds = nets.habitNames().stream()
                .map(name -> name.substring(0, name.indexOf('.') + 1))
                .mapToInt(kindOf)
                .toArray();
        kindCount = kindsByName.size();
        Set<Fairness> assumed =
                properties.stream().map(one -> one.claim().scope().fairness()).collect(toSet());
        assumed.stream().flatMap(lines -> lines.fair().stream()).distinct().forEach(line -> mark(line, nets, fair));
        assumed.stream().flatMap(lines -> lines.rare().stream()).distinct().forEach(line -> mark(line, nets, rare));
    }

    private static void mark(Fires line, WalkNets nets, BitSet habits) {
        for (int configuration = 0; configuration < line.transitions().size(); configuration++) {
            for (int transition : line.transitions().get(configuration)) {
                habits.set(nets.habitOf(configuration, transition));
            }
        }
    }

    /** A {@code fair} transition fires whenever it can, and a {@code rare} one only if nothing else can. */
    WalkHabits draw(SplittableRandom random) {
        // With one end of all windows, the stations' periods are most likely to match. A quick station before a slow
        // one tests their handover.
        double late = LATE_SHARES[random.nextInt(LATE_SHARES.length)];
        int[] lateAlike = random.nextInt(3) == 0 ? kinds : stationKinds;
        double acting = random.nextInt(3) / 3.0;
        double[] lateDraws = random.doubles(kindCount).toArray();
        double[] weightDraws = random.doubles(kindCount, -DECADES, DECADES).toArray();
        double[] actingDraws = random.doubles(kindCount).toArray();
        float[] lateness = new float[kinds.length];
        float[] weights = new float[kinds.length];
        float[] neglect = new float[kinds.length];
        for (int habit = 0; habit < kinds.length; habit++) {
            int kind = kinds[habit];
            boolean isFair = fair.get(habit);
            boolean isRare = rare.get(habit);
            lateness[habit] = lateDraws[lateAlike[habit]] < late ? 1 : 0;
            // Those of one kind get a fixed order too. Fair ones stay equal, so that none starves another.
            double decades =
                    isFair ? DECADES + 5 : (isRare ? -DECADES - 5 : weightDraws[kind]) + random.nextDouble(0.01);
            weights[habit] = (float) Math.pow(10, decades);
            neglect[habit] = !isRare && (isFair || actingDraws[kind] < acting) ? 0 : 1;
        }
        return new WalkHabits(lateness, weights, neglect, 0, 0, 0, 0, true);
    }
}
