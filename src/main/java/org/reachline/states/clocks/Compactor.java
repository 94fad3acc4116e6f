package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.FIRST_OLD;
import static org.reachline.states.clocks.NodeStore.PAGE_BITS;
import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.NodeStore.offset;
import static org.reachline.states.clocks.Sets.LEAF;
import static org.reachline.states.clocks.Sets.child;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.reachline.platform.concurrent.Crew;
import org.reachline.platform.memory.MemoryAccount;

/**
 * One collection of the old nodes, by all the threads that share them. There are no young nodes. It moves the live nodes together,
 * and reuses each page as soon as they have left it.
 *
 * <p>A node lies above the children that its own thread made, and mostly above the others. So a few passes downward find all that
 * are live, and one pass moves them. Neither follows a reference: a node's new address is listed under the number of live nodes below it.
 */
final class Compactor {
    private static final VarHandle BITS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int BLOCKS_PER_PAGE = NodeStore.PAGE_WORDS / Long.SIZE;
    private static final int NODES_AT_ONCE = 16 * Prefetch.AT_ONCE;

    private final List<UniqueNodes> members;
    private final Crew crew;
    private final boolean shared;
    private final PageRange range;
    private final MemoryAccount memory;

    /** A bit for each address, and for each long of those how many live nodes lie below it. */
    private final long[] live;

    private final int[] liveBelow;
    private int[] newAddresses = {};

    /** There is a member for each of the crew's. */
    Compactor(List<UniqueNodes> members, Crew crew, MemoryAccount memory) {
        this.members = members;
        this.crew = crew;
        this.memory = memory;
        shared = crew.size() > 1;
        range = members.getFirst().store.old.range;
        live = memory.newLongs(range.endAddress() / Long.SIZE);
        liveBelow = memory.newInts(live.length);
    }

    void compact(ClockSets.Roots roots) {
        crew.run(member -> roots.updatePart(this::mark, member, crew.size()));
        markChildren();
        newAddresses = memory.newInts(countLive());
        long[][] pages = range.detach();
        members.forEach(UniqueNodes::reset);
        crew.forEach(pages.length, (member, page) -> move(members.get(member).store, pages[page], page));
        members.getFirst().index.clear(newAddresses.length, crew);
        crew.run(member -> roots.updatePart(this::moved, member, crew.size()));
        crew.forEach(
                Math.ceilDiv(newAddresses.length, NODES_AT_ONCE),
                (member, part) -> relink(members.get(member), part * NODES_AT_ONCE));

        memory.free(live);
        memory.free(liveBelow);
        memory.free(newAddresses);
    }

    private static boolean isNode(int set) {
        return set >= FIRST_OLD && set < LEAF;
    }

    private static int firstBlockOf(int page) {
        return (FIRST_OLD + (page << PAGE_BITS)) / Long.SIZE;
    }

    private int mark(int set) {
        if (isNode(set)) {
            if (!shared) {
                live[set / Long.SIZE] |= 1L << set;
            } else if ((live[set / Long.SIZE] & 1L << set) == 0) {
                var _ = (long) BITS.getAndBitwiseOr(live, set / Long.SIZE, 1L << set);
            }
        }
        return set;
    }

    private void markChildren() {
        long[] done = memory.newLongs(live.length);
        int pages = (range.endAddress() - FIRST_OLD) >>> PAGE_BITS;
        AtomicBoolean any = new AtomicBoolean();
        do {
            crew.forEach(pages, (member, fromTop) -> {
                if (markChildren(members.get(member).store, firstBlockOf(pages - 1 - fromTop), done)) {
                    any.set(true);
                }
            });
        } while (any.getAndSet(false));
        memory.free(done);
    }

    /** Goes through the live nodes of a page that are not done, and tells if there were any. */
    private boolean markChildren(NodeStore store, int firstBlock, long[] done) {
        boolean any = false;
        long[] words = store.page(firstBlock * Long.SIZE);
        for (int block = firstBlock + BLOCKS_PER_PAGE - 1; block >= firstBlock; block--) {
            for (long bits; (bits = live[block] & ~done[block]) != 0; any = true) {
                int address = block * Long.SIZE + Long.SIZE - 1 - Long.numberOfLeadingZeros(bits);
                done[block] |= 1L << address;
                for (int index = first(address), limit = limit(words, address); index < limit; index++) {
                    mark(child(words[index]));
                }
            }
        }
        return any;
    }

    private int countLive() {
        int count = 0;
        for (int block = 0; block < live.length; block++) {
            liveBelow[block] = count;
            count += Long.bitCount(live[block]);
        }
        return count;
    }

    private void move(NodeStore store, long[] words, int page) {
        int firstBlock = firstBlockOf(page);
        int moved = liveBelow[firstBlock];
        for (int block = firstBlock; block < firstBlock + BLOCKS_PER_PAGE; block++) {
            for (long bits = live[block]; bits != 0; bits &= bits - 1) {
                int address = block * Long.SIZE + Long.numberOfTrailingZeros(bits);
                newAddresses[moved++] = store.write(
                        store.old,
                        words,
                        first(address),
                        limit(words, address) - first(address),
                        words[offset(address) + 1]);
            }
        }
        range.recycle(words);
    }

    /** Gives some moved nodes the new addresses of their children, and indexes them. */
    private void relink(UniqueNodes member, int from) {
        int end = Math.min(newAddresses.length, from + NODES_AT_ONCE);
        for (int start = from; start < end; start += Prefetch.AT_ONCE) {
            int count = Math.min(Prefetch.AT_ONCE, end - start);
            for (int node = start; node < start + count; node++) {
                int address = newAddresses[node];
                long[] words = member.store.page(address);
                for (int index = first(address), limit = limit(words, address); index < limit; index++) {
                    words[index] = Sets.entry(Sets.end(words[index]), moved(child(words[index])));
                }
            }
            member.addMoved(newAddresses, start, count);
        }
    }

    private int moved(int set) {
        return isNode(set)
                ? newAddresses[liveBelow[set / Long.SIZE] + Long.bitCount(live[set / Long.SIZE] & ~(-1L << set))]
                : set;
    }
}
