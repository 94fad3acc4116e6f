package org.reachline.compose;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.DiagramLoader;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.layout.Level;
import org.reachline.model.State;
import org.reachline.states.markings.DiagramLevel;
import org.reachline.states.markings.MarkingDiagram;

/** Loads the stored diagrams of {@link KeptStates} into a task's forest. */
final class PackedSets {
    private PackedSets() {}

    /** Whether a configuration has levels of just these places, in this order. */
    static boolean fit(List<int[]> stored, SymbolicConfiguration mode) {
        List<? extends Level> levels = mode.layout().levels();
        return stored.size() == levels.size()
                && IntStream.range(0, stored.size())
                        .allMatch(level -> Set.copyOf(Ints.asList(stored.get(level)))
                                .equals(Set.copyOf(levels.get(level).places())));
    }

    /** Returns the set, or nothing if its levels do not fit. {@code places} gives the configuration's index of each of its places. */
    static OptionalInt load(Forest forest, SymbolicConfiguration mode, MarkingDiagram diagram, int[] places) {
        AtomicLong unpackedBytes = new AtomicLong();
        DiagramLevel[] levels = DiagramLevel.read(diagram, places, bytes -> {
            forest.meter.allocate(bytes);
            unpackedBytes.addAndGet(bytes);
        });
        OptionalInt set = OptionalInt.empty();
        if (fit(Arrays.stream(levels).map(DiagramLevel::places).toList(), mode)) {
            int[][] values = new int[levels.length][];
            Arrays.setAll(
                    values,
                    level -> valuesOf(levels[level], mode.layout().levels().get(level)));
            set = OptionalInt.of(DiagramLoader.load(forest, levels, values));
        }
        forest.meter.free(unpackedBytes.get());
        return set;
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
