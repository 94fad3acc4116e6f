package org.reachline.states.encoding;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import java.util.List;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/**
 * What one node decides about packing a task. All else follows from this and the task.
 *
 * @param widenings how often it was widened
 * @param widths for each configuration and place, the bits that its tokens get where no bound is proven
 */
record Encoding(Kind kind, int widenings, int[][] widths) {
    /** Must be raised by any change that packs a task otherwise: to fields, ranks, hints or the numbering of spaces. */
    static final int VERSION = 1;

    /** The ways to pack a task. */
    enum Kind {
        /** A field for each place, for a task so small that nothing is worth preparing. */
        SIMPLE_FIELDS,
        COMPACT_FIELDS,
        /** Tuples of component states, or compact fields if the components have outgrown their tables. */
        PARTS
    }

    static Encoding read(byte[] bytes) {
        NumberReader in = new NumberReader(bytes);
        checkArgument(in.readInt() == VERSION, "the encoding is of another version");
        return new Encoding(
                Kind.values()[in.readInt()],
                in.readInt(),
                in.readList(() -> Ints.toArray(in.readList(in::readInt))).toArray(new int[0][]));
    }

    byte[] toBytes() {
        NumberWriter out = new NumberWriter()
                .write(VERSION)
                .write(List.of(Kind.values()).indexOf(kind))
                .write(widenings)
                .write(widths.length);
        for (int[] placeWidths : widths) {
            out.writeList(placeWidths);
        }
        return out.toBytes();
    }
}
