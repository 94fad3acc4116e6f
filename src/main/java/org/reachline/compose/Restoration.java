package org.reachline.compose;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.DiagramLoader;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.layout.KnownOrders;
import org.reachline.compose.layout.Level;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.task.Share;
import org.reachline.states.markings.DiagramLevel;
import org.reachline.states.markings.MarkingDiagram;

/** Gives one attempt the configurations whose states are known, or the moments of a {@link SavedCount}. One whose levels have changed is computed again. */
final class Restoration {
    private final Map<Integer, KeptStates.Known> known;
    private final @Nullable SavedCount saved;
    private final Map<Integer, DiagramLevel[]> moments = new TreeMap<>();
    private final Map<Integer, Share> shares = new HashMap<>();
    private long unpackedBytes;
    private boolean reordered;

    Restoration(Map<Integer, KeptStates.Known> known) {
        this.known = known;
        saved = null;
    }

    Restoration(SavedCount saved) {
        known = Map.of();
        this.saved = saved;
    }

    /** Returns the same levels, in the order of the known diagrams wherever that can be done. */
    List<LevelLayout> arrange(Model model, List<LevelLayout> layouts, Meter meter) {
        known.forEach((index, own) -> moments.put(index, unpack(own.states().moments(), own.places(), meter)));
        for (MarkingDiagram own : saved == null ? List.<MarkingDiagram>of() : saved.moments()) {
            int places =
                    model.configurations().get(own.configuration()).places().size();
            moments.put(
                    own.configuration(), unpack(own, IntStream.range(0, places).toArray(), meter));
        }
        Map<Integer, List<int[]>> orders = new TreeMap<>();
        moments.forEach((index, levels) -> orders.put(
                index, Arrays.stream(levels).map(DiagramLevel::places).toList()));
        List<LevelLayout> arranged = KnownOrders.follow(model, layouts, orders);
        reordered = saved == null && !arranged.equals(layouts);
        return arranged;
    }

    /** Whether the known diagrams have brought another order than the task would have had without them. */
    boolean hasReordered() {
        return reordered;
    }

    void load(SymbolicTask task, Reachability reachability) {
        moments.forEach((index, levels) -> {
            SymbolicConfiguration mode = task.modes.get(index);
            if (!fit(levels, mode.layout().levels())) {
                return;
            }
            if (saved != null && saved.complete()) {
                reachability.restore(mode, Forest.EMPTY, load(task, mode, levels));
            } else if (saved != null) {
                reachability.beginWith(mode, load(task, mode, levels));
            } else {
                KeptStates.Known own = requireNonNull(known.get(index));
                reachability.restore(
                        mode,
                        load(task, mode, unpack(own.states().entered(), own.places(), task.forest.meter)),
                        load(task, mode, levels));
                shares.put(index, own.share());
            }
        });
        moments.clear();
        task.forest.meter.free(unpackedBytes);
        unpackedBytes = 0;
    }

    private DiagramLevel[] unpack(MarkingDiagram diagram, int[] places, Meter meter) {
        return DiagramLevel.read(diagram, places, bytes -> {
            meter.allocate(bytes);
            unpackedBytes += bytes;
        });
    }

    /** Returns the counts of a configuration that was loaded. */
    Optional<Share> share(SymbolicConfiguration mode) {
        return Optional.ofNullable(shares.get(mode.index()));
    }

    Set<Integer> restored() {
        return Set.copyOf(shares.keySet());
    }

    private static boolean fit(DiagramLevel[] kept, List<? extends Level> levels) {
        return kept.length == levels.size()
                && IntStream.range(0, kept.length)
                        .allMatch(level -> new HashSet<>(Ints.asList(kept[level].places()))
                                .equals(new HashSet<>(levels.get(level).places())));
    }

    private static int load(SymbolicTask task, SymbolicConfiguration mode, DiagramLevel[] kept) {
        int[][] values = new int[kept.length][];
        Arrays.setAll(
                values, level -> valuesOf(kept[level], mode.layout().levels().get(level)));
        return DiagramLoader.load(task.forest, kept, values);
    }

    private static int[] valuesOf(DiagramLevel kept, Level level) {
        int[] locals = level.places().stream()
                .mapToInt(place -> Ints.indexOf(kept.places(), place))
                .toArray();
        return IntStream.range(0, kept.valueCount())
                .map(value -> {
                    State state = new State(0, new int[locals.length], new long[locals.length]);
                    for (int place = 0; place < locals.length; place++) {
                        state.marking()[place] = (int) kept.tokens(value, locals[place]);
                        state.clocks()[place] = kept.tokens(value, locals.length + locals[place]);
                    }
                    return level.value(state);
                })
                .toArray();
    }
}
