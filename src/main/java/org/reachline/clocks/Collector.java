package org.reachline.clocks;

import static org.reachline.clocks.NodeStore.HEADER_WORDS;
import static org.reachline.clocks.Sets.LEAF;
import static org.reachline.clocks.Sets.child;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.reachline.task.MemoryAccount;

/**
 * The garbage collector of a {@link NodeStore}. A minor collection copies the young nodes that survive, and makes them
 * unique by hash-consing. A major one is left to a {@link Compactor}. One thread uses it at a time.
 *
 * <p>Each look-up among the old nodes misses the processor's cache, and a node can be looked up only after its children.
 * So nodes wait in waves, each of which depends only on those before it, and the look-ups of a wave overlap. A node's
 * mark is minus the number of its wave while it waits, and then its new address.
 */
final class Collector {
    private static final int FIRST_NURSERY_WORDS = 1 << 12;
    private static final int MOST_NURSERY_WORDS = 1 << 19;
    private static final int LEAST_WORDS_FOR_MAJOR = 1 << 20;
    private static final int GROWTH_BEFORE_MAJOR = 3;
    private static final int MOST_WAITING_NODES = 1 << 10;

    private final NodeStore store;
    private final MemoryAccount memory;
    private final UniqueNodes unique;
    private final EntryStack stack;
    private final List<IntArrayList> waves = new ArrayList<>();
    private final int[] hashes = new int[MOST_WAITING_NODES];
    private final int[] bases = new int[MOST_WAITING_NODES + 1];
    private int waitingNodes;
    private int nurseryWords = FIRST_NURSERY_WORDS;
    private long majorAtWords = LEAST_WORDS_FOR_MAJOR;

    Collector(NodeStore store, MemoryAccount memory) {
        this.store = store;
        this.memory = memory;
        unique = new UniqueNodes(store, memory);
        stack = new EntryStack(memory);
    }

    boolean minorDue() {
        return store.youngEnd - store.oldEnd > nurseryWords;
    }

    /** A major collection visits every root, so it waits until there is more garbage than that. */
    boolean majorDue(long roots) {
        return store.oldEnd > majorAtWords + roots;
    }

    /** See {@link ClockSets#collect} for the roots. */
    void collectYoung(Consumer<IntUnaryOperator> roots) {
        roots.accept(set -> {
            enlist(set);
            return set;
        });
        moveWaves();
        roots.accept(this::moved);
        unique.promoteSurvivors();
        nurseryWords = Math.min(MOST_NURSERY_WORDS, 2 * nurseryWords);
    }

    /** There are no young nodes. */
    void collectOld(Consumer<IntUnaryOperator> roots) {
        Compactor.compact(store, roots, memory);
        unique.rebuild();
        majorAtWords = Math.max(LEAST_WORDS_FOR_MAJOR, (long) GROWTH_BEFORE_MAJOR * store.oldEnd);
    }

    private boolean stays(int set) {
        return set < store.oldEnd || set >= LEAF;
    }

    private int moved(int set) {
        return stays(set) ? set : store.mark(set);
    }

    /** Puts a set's nodes into waves, and returns the number of a wave after which it has moved. */
    private int enlist(int set) {
        if (stays(set)) {
            return 0;
        }
        int mark = store.mark(set);
        return mark != 0 ? Math.max(0, -mark) : enlistNode(set);
    }

    private int enlistNode(int address) {
        int before = 0;
        for (int index = address + HEADER_WORDS, limit = store.limit(address); index < limit; index++) {
            before = Math.max(before, enlist(child(store.words[index])));
        }
        if (before == waves.size()) {
            waves.add(new IntArrayList());
        }
        waves.get(before).add(address);
        store.setMark(address, -(before + 1));
        if (++waitingNodes == MOST_WAITING_NODES) {
            moveWaves();
        }
        return before + 1;
    }

    private void moveWaves() {
        for (IntArrayList wave : waves) {
            move(wave.elements(), wave.size());
            wave.clear();
        }
        waitingNodes = 0;
    }

    private void move(int[] addresses, int count) {
        stack.top = 0;
        for (int node = 0; node < count; node++) {
            int base = stack.top;
            for (int index = addresses[node] + HEADER_WORDS, limit = store.limit(addresses[node]);
                    index < limit;
                    index++) {
                long entry = store.words[index];
                stack.append(base, Sets.end(entry), moved(child(entry)));
            }
            hashes[node] = (int) NodeStore.hash(stack.entries, base, stack.top - base);
            bases[node + 1] = stack.top;
        }
        unique.prefetch(hashes, count);
        for (int node = 0; node < count; node++) {
            long size = store.words[addresses[node] + 1];
            int length = bases[node + 1] - bases[node];
            store.setMark(addresses[node], unique.intern(stack.entries, bases[node], length, hashes[node], size));
        }
    }
}
