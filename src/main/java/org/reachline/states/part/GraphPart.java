package org.reachline.states.part;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.Zstd;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/**
 * Some markings of one configuration, each with the set of all its reachable clock values. It needs no other part, and nothing of the
 * search that found it. It has no edges: those follow from the states and the net.
 *
 * @param timedPlaces the configuration's places that have a clock, in the order that their clocks have in every set
 */
@SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
public record GraphPart(int configuration, int[] timedPlaces, PartMarkings markings, PartDiagrams sets) {
    public static final int VERSION = 2;

    private static final int COMPRESSION_LEVEL = 1;

    /** Throws {@link ArithmeticException} if they overflow a long. */
    public long states() {
        long[] sizes = sets.sizes();
        long states = 0;
        for (int row = 0; row < markings.size(); row++) {
            states = Math.addExact(states, sizes[sets.rootOf(markings.setOf(row))]);
        }
        return states;
    }

    byte[] toBytes() {
        NumberWriter out =
                new NumberWriter().write(VERSION).write(configuration).writeList(timedPlaces);
        markings.write(out);
        sets.write(out);
        return Zstd.compress(out.toBytes(), COMPRESSION_LEVEL);
    }

    /** The bytes are those that {@link #toBytes} gave. */
    static GraphPart read(byte[] bytes) {
        NumberReader in = new NumberReader(Zstd.decompress(bytes, Math.toIntExact(Zstd.getFrameContentSize(bytes))));
        checkArgument(in.readInt() == VERSION, "the part is of another version");
        return new GraphPart(in.readInt(), in.readInts(), PartMarkings.read(in), PartDiagrams.read(in));
    }
}
