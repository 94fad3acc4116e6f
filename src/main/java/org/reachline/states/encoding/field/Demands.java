package org.reachline.states.encoding.field;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.reachline.states.encoding.kernel.ChunkTable;
import org.reachline.states.encoding.kernel.MaskTable;
import org.reachline.states.encoding.kernel.Slot;

/** Collects how many tokens each of 64 transitions needs in its places, and makes tables of that. */
final class Demands {
    private final FieldLayout layout;
    private final ImpliedWords implied;
    private final SortedMap<Integer, List<Range>> rangesByPlace = new TreeMap<>();

    private record Range(long bit, long least, long most) {}

    Demands(FieldLayout layout, ImpliedWords implied) {
        this.layout = layout;
        this.implied = implied;
    }

    /** Notes that the transition of a bit needs from {@code least} to {@code most} tokens in a place. */
    void add(long bit, int place, long least, long most) {
        if (least > 0 || most < Integer.MAX_VALUE) {
            rangesByPlace.computeIfAbsent(place, _ -> new ArrayList<>()).add(new Range(bit, least, most));
        }
    }

    MaskTable[] tables() {
        List<MaskTable> tables = new ArrayList<>();
        List<ChunkTable.Term> terms = new ArrayList<>();
        rangesByPlace.forEach((place, ranges) -> {
            Slot slot =
                    layout.fieldOf(place) instanceof TokenField.Implied ? implied.slotOf(place) : layout.slotOf(place);
            if (slot.width() <= FieldChooser.MAX_SOURCE_WIDTH) {
                terms.add(new ChunkTable.Term(slot, value -> allowed(ranges, layout.tokens(place, value))));
            } else {
                LongStream edges =
                        ranges.stream().flatMapToLong(range -> LongStream.of(0, range.least(), range.most() + 1));
                long[] values = edges.sorted().distinct().toArray();
                tables.add(new RangeTable(
                        slot,
                        values,
                        Arrays.stream(values)
                                .map(value -> allowed(ranges, value))
                                .toArray()));
            }
        });
        Collections.addAll(tables, ChunkTable.ofMasks(terms));
        return tables.toArray(new MaskTable[0]);
    }

    private static long allowed(List<Range> ranges, long tokens) {
        long allowed = -1;
        for (Range range : ranges) {
            if (tokens < range.least() || tokens > range.most()) {
                allowed &= ~range.bit();
            }
        }
        return allowed;
    }
}
