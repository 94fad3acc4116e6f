package org.reachline.states.zones;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.store.NumberReader;
import org.reachline.states.clocks.FrozenSets;

/** The sets that a {@link ZoneFreezer} has spelled out. Each is named by the complement of its position. */
final class FrozenZones implements FrozenSets {
    final Int2IntOpenHashMap thawed = new Int2IntOpenHashMap();

    private final byte[] bytes;
    private final InternedZones interned;
    private final MemoryAccount memory;
    private final Zone workspace = new Zone();

    FrozenZones(byte[] bytes, InternedZones interned, MemoryAccount memory) {
        memory.take(bytes.length);
        this.bytes = bytes;
        this.interned = interned;
        this.memory = memory;
    }

    @Override
    public int thaw(int frozen) {
        return frozen >= 0 ? frozen : thawed.computeIfAbsent(frozen, (int _) -> interned.intern(read(frozen)));
    }

    ZoneSet read(int frozen) {
        NumberReader in = new NumberReader(bytes, ~frozen);
        return ZoneSet.read(in.readInt(), in, workspace);
    }

    @Override
    public void forgetThawed() {
        thawed.clear();
        thawed.trim();
    }

    @Override
    public void close() {
        forgetThawed();
        memory.giveBack(bytes.length);
    }
}
