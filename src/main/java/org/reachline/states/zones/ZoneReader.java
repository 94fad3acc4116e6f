package org.reachline.states.zones;

import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import org.reachline.platform.store.NumberReader;
import org.reachline.states.clocks.SetReader;

/** Reads what a {@link ZoneWriter} wrote. */
final class ZoneReader implements SetReader {
    private final ZoneStore store;
    private final Zone workspace = new Zone();
    private final IntArrayList known = new IntArrayList();
    private int internedCount;

    ZoneReader(ZoneStore store) {
        this.store = store;
    }

    @Override
    public int readLabelled(NumberReader in, IntSupplier readLabel) {
        int first = in.readInt();
        if (first != ZoneWriter.SPELLED) {
            return first == EMPTY ? EMPTY : known.getInt(known.size() - (first - ZoneWriter.SPELLED));
        }
        ZoneSet set = ZoneSet.read(readLabel.getAsInt(), in, workspace);
        store.addWork((long) set.count * set.rows);
        known.add(store.make(set));
        return known.topInt();
    }

    @Override
    public void internKnown() {
        for (; internedCount < known.size(); internedCount++) {
            known.set(internedCount, store.intern(known.getInt(internedCount)));
        }
    }

    @Override
    public void forget() {
        known.clear();
        internedCount = 0;
    }

    @Override
    public void update(IntUnaryOperator keep) {
        known.replaceAll(keep);
    }
}
