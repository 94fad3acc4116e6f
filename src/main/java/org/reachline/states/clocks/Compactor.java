package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.FIRST_OLD;
import static org.reachline.states.clocks.NodeStore.PAGE_BITS;
import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.NodeStore.offset;
import static org.reachline.states.clocks.Sets.LEAF;
import static org.reachline.states.clocks.Sets.child;

import org.reachline.platform.memory.MemoryAccount;

/**
 * One collection of a {@link NodeStore} that has no young nodes. It moves the live nodes together, and reuses each page
 * as soon as they have left it.
 *
 * <p>A node lies above its children, so one pass downward finds all that are live and one pass upward moves them. Neither
 * follows a reference: a node's new address is listed under the number of live nodes below it.
 */
final class Compactor {
    private final NodeStore store;

    /** A bit for each address, and for each long of those how many live nodes lie below it. */
    private final long[] live;

    private final int[] liveBelow;
    private int[] newAddresses = {};

    private Compactor(NodeStore store, MemoryAccount memory) {
        this.store = store;
        live = memory.newLongs(store.old.endAddress() / Long.SIZE);
        liveBelow = memory.newInts(live.length);
    }

    static void compact(NodeStore store, UniqueNodes unique, ClockSets.Roots roots, MemoryAccount memory) {
        Compactor compactor = new Compactor(store, memory);
        roots.update(compactor::mark);
        compactor.newAddresses = memory.newInts(compactor.markChildren());
        compactor.move();
        roots.update(compactor::moved);
        unique.rebuild(compactor.newAddresses);
        store.old.trim(Math.min(store.old.usedWords(), memory.roomBytes() / (4 * Long.BYTES)));
        memory.free(compactor.live);
        memory.free(compactor.liveBelow);
        memory.free(compactor.newAddresses);
    }

    private static boolean isNode(int set) {
        return set >= FIRST_OLD && set < LEAF;
    }

    private int mark(int set) {
        if (isNode(set)) {
            live[set / Long.SIZE] |= 1L << set;
        }
        return set;
    }

    /** Returns the number of live nodes. */
    private int markChildren() {
        for (int block = live.length - 1; block >= 0; block--) {
            for (long bits = live[block]; bits != 0; ) {
                int bit = Long.SIZE - 1 - Long.numberOfLeadingZeros(bits);
                int address = block * Long.SIZE + bit;
                long[] words = store.page(address);
                for (int index = first(address), limit = limit(words, address); index < limit; index++) {
                    mark(child(words[index]));
                }
                bits = live[block] & ~(-1L << bit);
            }
        }
        int count = 0;
        for (int block = 0; block < live.length; block++) {
            liveBelow[block] = count;
            count += Long.bitCount(live[block]);
        }
        return count;
    }

    private void move() {
        long[][] pages = store.old.detach();
        int moved = 0;
        for (int page = 0; page < pages.length; page++) {
            int firstBlock = (FIRST_OLD + (page << PAGE_BITS)) / Long.SIZE;
            for (int block = firstBlock; block < firstBlock + NodeStore.PAGE_WORDS / Long.SIZE; block++) {
                for (long bits = live[block]; bits != 0; bits &= bits - 1) {
                    newAddresses[moved++] = move(pages[page], block * Long.SIZE + Long.numberOfTrailingZeros(bits));
                }
            }
            store.old.recycle(pages[page]);
        }
    }

    private int move(long[] words, int address) {
        int first = first(address);
        int limit = limit(words, address);
        for (int index = first; index < limit; index++) {
            words[index] = Sets.entry(Sets.end(words[index]), moved(child(words[index])));
        }
        return store.write(store.old, words, first, limit - first, words[offset(address) + 1]);
    }

    private int moved(int set) {
        return isNode(set)
                ? newAddresses[liveBelow[set / Long.SIZE] + Long.bitCount(live[set / Long.SIZE] & ~(-1L << set))]
                : set;
    }
}
