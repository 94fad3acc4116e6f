package org.reachline.compose;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.DiagramLoader;
import org.reachline.compose.diagram.DiagramPacker;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.PackedSets;
import org.reachline.compose.layout.Level;
import org.reachline.model.State;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/**
 * Copies sets of moments out of a forest, as far as the memory allows, and back into one. A copy gives the tokens and the clock of each
 * place, in the order of {@link SymbolicConfiguration#placesByLevel} and in the task's longest unit of time.
 */
final class MomentCopier {
    /** The store takes the copies of a count whole, and sends them to other nodes. */
    private static final long MOST_PACKED_BYTES = 128 << 20;

    /** On their way to the store, the packed bytes are copied about so often. */
    private static final int COPIES_OF_PACKED = 3;

    private final Forest forest;
    private long packedBytes;
    private boolean full;

    MomentCopier(Forest forest) {
        this.forest = forest;
    }

    /** Returns nothing if the copies so far leave no room for it. It makes no nodes. */
    Optional<PackedSets> copy(SymbolicConfiguration mode, int... sets) {
        List<? extends Level> levels = mode.layout().levels();
        Optional<PackedSets> copy = DiagramPacker.pack(
                        forest,
                        sets,
                        levels.size(),
                        (level, value, out) -> write(levels.get(level).state(value), out),
                        forest.room() - COPIES_OF_PACKED * packedBytes)
                .filter(packed -> packedBytes + packed.bytes() <= MOST_PACKED_BYTES);
        packedBytes += copy.map(PackedSets::bytes).orElse(0L);
        full |= copy.isEmpty();
        return copy;
    }

    /** Whether some copy has found no room. */
    boolean isFull() {
        return full;
    }

    /** Whether a configuration has levels of just these places, in this order. */
    static boolean fit(List<int[]> stored, SymbolicConfiguration mode) {
        List<? extends Level> levels = mode.layout().levels();
        return stored.size() == levels.size()
                && IntStream.range(0, stored.size())
                        .allMatch(level -> Set.copyOf(Ints.asList(stored.get(level)))
                                .equals(Set.copyOf(levels.get(level).places())));
    }

    /** Returns the sets. {@code stored} gives the configuration's indexes of the places that they were copied with, and must {@link #fit}. */
    static int[] load(Forest forest, SymbolicConfiguration mode, PackedSets packed, List<int[]> stored) {
        List<? extends Level> levels = mode.layout().levels();
        List<int[]> positions = IntStream.range(0, levels.size())
                .mapToObj(level -> IntStream.of(stored.get(level))
                        .map(levels.get(level).places()::indexOf)
                        .toArray())
                .toList();
        return DiagramLoader.load(
                forest, packed, (level, in) -> levels.get(level).value(read(positions.get(level), in)));
    }

    private static void write(State local, NumberWriter out) {
        for (int place = 0; place < local.marking().length; place++) {
            out.write(local.marking()[place]).write(local.clocks()[place]);
        }
    }

    private static State read(int[] positions, NumberReader in) {
        State local = new State(0, new int[positions.length], new long[positions.length]);
        for (int position : positions) {
            local.marking()[position] = in.readInt();
            local.clocks()[position] = in.readLong();
        }
        return local;
    }
}
