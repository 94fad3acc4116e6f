package org.reachline.clocks;

import static org.reachline.clocks.NodeStore.FIRST_ADDRESS;
import static org.reachline.clocks.NodeStore.HEADER_WORDS;
import static org.reachline.clocks.Sets.LEAF;
import static org.reachline.clocks.Sets.child;

import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.reachline.task.MemoryAccount;

/**
 * One major collection of a {@link NodeStore} that has no young nodes. It slides the live nodes together in place.
 *
 * <p>A node lies above its children, so one pass downward finds all that are live and one pass upward moves them. Neither
 * follows a reference: a node's new address is the number of live words below it.
 */
final class Compactor {
    private final NodeStore store;
    private final long[] words;

    /** A bit for each live word, and for each long of those how many words will lie below it. */
    private long[] liveBits = {};

    private final int[] addressOfBlock;

    private Compactor(NodeStore store) {
        this.store = store;
        words = store.words;
        addressOfBlock = new int[store.oldEnd / Long.SIZE + 1];
    }

    /** See {@link ClockSets#collect} for the roots. */
    static void compact(NodeStore store, Consumer<IntUnaryOperator> roots, MemoryAccount memory) {
        long bytes = (long) (2 * Long.BYTES + Integer.BYTES) * (store.oldEnd / Long.SIZE + 1);
        memory.take(bytes);
        Compactor compactor = new Compactor(store);
        BitSet live = compactor.findLive(roots);
        compactor.assignAddresses(live);
        roots.accept(compactor::moved);
        compactor.slide(live);
        memory.giveBack(bytes);
    }

    private static boolean isNode(int set) {
        return set >= FIRST_ADDRESS && set < LEAF;
    }

    private BitSet findLive(Consumer<IntUnaryOperator> roots) {
        BitSet live = new BitSet(store.oldEnd);
        roots.accept(set -> {
            live.set(isNode(set) ? set : 0);
            return set;
        });
        for (int address = live.length() - 1; address >= FIRST_ADDRESS; address = live.previousSetBit(address - 1)) {
            int limit = store.limit(address);
            for (int index = address + HEADER_WORDS; index < limit; index++) {
                live.set(isNode(child(words[index])) ? child(words[index]) : 0);
            }
            live.set(address, limit);
        }
        live.clear(0);
        return live;
    }

    private void assignAddresses(BitSet live) {
        liveBits = live.toLongArray();
        for (int block = 0, address = FIRST_ADDRESS; block < liveBits.length; block++) {
            addressOfBlock[block] = address;
            address += Long.bitCount(liveBits[block]);
        }
    }

    private int moved(int set) {
        return isNode(set)
                ? addressOfBlock[set / Long.SIZE] + Long.bitCount(liveBits[set / Long.SIZE] & ~(-1L << set))
                : set;
    }

    private void slide(BitSet live) {
        int end = FIRST_ADDRESS;
        for (int address = live.nextSetBit(0); address >= 0; ) {
            int limit = store.limit(address);
            for (int index = address; index < limit; index++) {
                long word = words[index];
                words[end++] = index < address + HEADER_WORDS ? word : Sets.entry(Sets.end(word), moved(child(word)));
            }
            address = live.nextSetBit(limit);
        }
        store.oldEnd = end;
    }
}
