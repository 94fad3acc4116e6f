package org.reachline.states.zones;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.function.IntSupplier;
import org.reachline.platform.store.NumberReader;
import org.reachline.states.clocks.SetReader;

/** Reads what a {@link ZoneWriter} wrote. */
final class ZoneReader extends SetReader {
    private final ZoneStore store;
    private final Zone workspace = new Zone();

    ZoneReader(ZoneStore store) {
        super(store);
        this.store = store;
    }

    @Override
    public int readLabelled(NumberReader in, IntSupplier readLabel) {
        int first = in.readInt();
        if (first != ZoneWriter.SPELLED) {
            return first == EMPTY ? EMPTY : recall(first - ZoneWriter.SPELLED - 1);
        }
        ZoneSet set = ZoneSet.read(readLabel.getAsInt(), in, workspace);
        store.addWork((long) set.count * set.rows);
        return remember(store.make(set));
    }
}
