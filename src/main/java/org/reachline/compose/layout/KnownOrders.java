package org.reachline.compose.layout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.ordering.DisjointSets;

/**
 * Reorders levels to follow the orders that some configurations once had. Levels that switches keep as one another are one
 * family, and all configurations follow one order of the families.
 */
public final class KnownOrders {
    private final List<LevelLayout> layouts;

    /** For each configuration and place, the number of its level through the whole task. */
    private final int[][] levelsOfPlaces;

    private final int[] firstLevels;
    private final DisjointSets kin;
    private final List<Integer> order = new ArrayList<>();

    private KnownOrders(Model model, List<LevelLayout> layouts) {
        this.layouts = layouts;
        levelsOfPlaces = new int[layouts.size()][];
        firstLevels = new int[layouts.size()];
        int count = 0;
        for (int index = 0; index < layouts.size(); index++) {
            firstLevels[index] = count;
            levelsOfPlaces[index] =
                    new int[model.configurations().get(index).places().size()];
            for (Level level : layouts.get(index).levels()) {
                for (int place : level.places()) {
                    levelsOfPlaces[index][place] = count;
                }
                count++;
            }
        }
        kin = new DisjointSets(count);
        for (Switch change : model.switches()) {
            for (Switch.KeptPlace kept : change.kept()) {
                kin.join(
                        levelsOfPlaces[change.source()][kept.source()], levelsOfPlaces[change.target()][kept.target()]);
            }
        }
    }

    /** {@code known} gives, for some configurations, the places of each level from the top down. */
    public static List<LevelLayout> follow(Model model, List<LevelLayout> layouts, Map<Integer, List<int[]>> known) {
        if (known.isEmpty() || !(layouts.getFirst() instanceof LevelLayout.OfComponents)) {
            return layouts;
        }
        KnownOrders orders = new KnownOrders(model, layouts);
        known.forEach((index, levels) -> orders.merge(levels.stream()
                .filter(places -> places.length > 0)
                .map(places -> orders.kin.leastWith(orders.levelsOfPlaces[index][places[0]]))
                .toList()));
        for (int index = 0; index < layouts.size(); index++) {
            List<Integer> own = orders.familiesOf(index);
            orders.merge(orders.runsBackwards(own) ? own.reversed() : own);
        }
        return IntStream.range(0, layouts.size()).mapToObj(orders::sorted).toList();
    }

    private List<Integer> familiesOf(int configuration) {
        return IntStream.range(0, layouts.get(configuration).levels().size())
                .mapToObj(level -> kin.leastWith(firstLevels[configuration] + level))
                .toList();
    }

    private boolean runsBackwards(List<Integer> families) {
        int[] ranks = families.stream()
                .mapToInt(order::indexOf)
                .filter(rank -> rank >= 0)
                .toArray();
        return IntStream.range(0, ranks.length)
                        .mapToLong(index -> (long) ranks[index] * (2 * index + 1 - ranks.length))
                        .sum()
                < 0;
    }

    /** Puts each family that is new just after the one before it. */
    private void merge(List<Integer> families) {
        int next = 0;
        for (int family : families) {
            if (!order.contains(family)) {
                order.add(next, family);
            }
            next = order.indexOf(family) + 1;
        }
    }

    private LevelLayout sorted(int configuration) {
        List<ComponentLevel> levels = ((LevelLayout.OfComponents) layouts.get(configuration)).levels();
        int[] ranks =
                familiesOf(configuration).stream().mapToInt(order::indexOf).toArray();
        return new LevelLayout.OfComponents(IntStream.range(0, ranks.length)
                .boxed()
                .sorted(Comparator.comparingInt(level -> ranks[level]))
                .map(levels::get)
                .toList());
    }
}
