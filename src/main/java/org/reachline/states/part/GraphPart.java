package org.reachline.states.part;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.Zstd;
import java.util.List;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/**
 * Some markings of one configuration, each with the set of all its reachable clock values. It needs no other part, and nothing of the
 * search that found it. It has no edges: those follow from the states and the net.
 *
 * @param timedPlaces the configuration's places that have a clock, in the order that their clocks have in every set
 * @param zones by their numbers, the sets of a search by zones. Its diagrams then have none.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
public record GraphPart(
        int configuration, int[] timedPlaces, PartMarkings markings, PartDiagrams sets, List<ZonePiece> zones) {
    public static final int VERSION = 2;

    private static final int COMPRESSION_LEVEL = 1;

    /** Counts its states, or its zones if it has those. Throws {@link ArithmeticException} if they overflow a long. */
    public long states() {
        long[] sizes = sets.sizes();
        long states = 0;
        for (int row = 0; row < markings.size(); row++) {
            states = Math.addExact(
                    states,
                    zones.isEmpty()
                            ? sizes[sets.rootOf(markings.setOf(row))]
                            : zones.get(markings.setOf(row)).count());
        }
        return states;
    }

    byte[] toBytes() {
        NumberWriter out =
                new NumberWriter().write(VERSION).write(configuration).writeList(timedPlaces);
        markings.write(out);
        sets.write(out);
        if (!zones.isEmpty()) {
            out.write(zones.size());
            zones.forEach(set -> set.write(out));
        }
        return Zstd.compress(out.toBytes(), COMPRESSION_LEVEL);
    }

    /** The bytes are those that {@link #toBytes} gave. */
    static GraphPart read(byte[] bytes) {
        NumberReader in = new NumberReader(Zstd.decompress(bytes, Math.toIntExact(Zstd.getFrameContentSize(bytes))));
        checkArgument(in.readInt() == VERSION, "the part is of another version");
        return new GraphPart(
                in.readInt(),
                in.readInts(),
                PartMarkings.read(in),
                PartDiagrams.read(in),
                in.atEnd() ? List.of() : in.readList(() -> ZonePiece.read(in)));
    }
}
