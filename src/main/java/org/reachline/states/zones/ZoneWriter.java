package org.reachline.states.zones;

import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.IntConsumer;
import org.reachline.platform.store.NumberWriter;
import org.reachline.states.clocks.SetWriter;

/** Spells each set out once, and then names it by how long ago that was. */
final class ZoneWriter implements SetWriter {
    static final int SPELLED = 1;

    private final ZoneStore store;

    /** Count from 1. */
    private final Int2IntOpenHashMap numbers = new Int2IntOpenHashMap();

    ZoneWriter(ZoneStore store) {
        this.store = store;
    }

    @Override
    public int size() {
        return numbers.size();
    }

    @Override
    public void forget() {
        numbers.clear();
    }

    @Override
    public void prefetch(int labelled) {
        // Spelling a set out takes far longer than the wait for its number.
    }

    @Override
    public void writeLabelled(int set, NumberWriter out, IntConsumer writeLabel) {
        int number = numbers.get(set);
        if (set == EMPTY || number != 0) {
            out.write(set == EMPTY ? EMPTY : SPELLED + 1 + numbers.size() - number);
            return;
        }
        out.write(SPELLED);
        writeLabel.accept(store.labelOf(set));
        store.get(set).write(out);
        numbers.put(set, numbers.size() + 1);
    }
}
