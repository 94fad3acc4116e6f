package org.reachline.states.zones;

import static java.util.Objects.requireNonNull;
import static org.reachline.states.clocks.Sets.UNIT;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.store.NumberWriter;
import org.reachline.states.clocks.FrozenSets;
import org.reachline.states.clocks.SetFreezer;

/** Spells sets out as {@link FrozenZones}: the label of each, and then its zones. */
final class ZoneFreezer implements SetFreezer {
    private final ZoneStore store;
    private final int earlierBytes;
    private final NumberWriter out = new NumberWriter();

    /** By the interned or frozen set that each was made from. */
    private final Int2IntOpenHashMap written = new Int2IntOpenHashMap();

    private @Nullable FrozenZones copied;

    ZoneFreezer(ZoneStore store, int earlierBytes) {
        this.store = store;
        this.earlierBytes = earlierBytes;
    }

    @Override
    public void shareWith(FrozenSets earlier) {
        ((FrozenZones) earlier)
                .thawed
                .int2IntEntrySet()
                .fastForEach(set -> written.put(set.getIntValue(), set.getIntKey()));
    }

    @Override
    public void copyFrom(FrozenSets old) {
        copied = (FrozenZones) old;
    }

    @Override
    public int freeze(int set) {
        if (set < 0 ? copied == null : set <= UNIT) {
            return set;
        }
        int frozen = written.get(set);
        if (frozen == 0) {
            if ((long) earlierBytes + out.length() > Integer.MAX_VALUE / 2) {
                throw MemoryAccount.full();
            }
            frozen = ~(earlierBytes + out.length());
            ZoneSet zones = set < 0 ? requireNonNull(copied).read(set) : store.get(set);
            zones.write(out.write(zones.label));
            written.put(set, frozen);
        }
        return frozen;
    }

    @Override
    public byte[] toBytes() {
        return out.toBytes();
    }
}
