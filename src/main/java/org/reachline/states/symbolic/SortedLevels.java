package org.reachline.states.symbolic;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.clocks.DiagramSets;
import org.reachline.states.part.PartDiagrams;

/**
 * Rewrites the sets of a part so that their members, compared level by level, are in the same order as when they are compared clock by
 * clock. Which clocks share a level depends on the course of the search, but that order does not. One thread uses it.
 *
 * <p>It holds if each clock that tells more than those before it is on the lowest level so far. A clock tells more if it is the first of its
 * level, or stops later than the earlier ones of that level. Any other gets a level of its own, which few sets need.
 */
public final class SortedLevels implements AutoCloseable {
    private static final long MOST_BYTES = 16 << 20;

    private final MemoryAccount memory;
    private final PartDiagrams original;
    private final PartLoader loader;
    private final PartDiagrams sorted = new PartDiagrams();
    private final IntUnaryOperator copyOriginal;
    private final IntUnaryOperator copyRewritten;

    public SortedLevels(PartDiagrams original, MemoryPool pool) {
        this.original = original;
        memory = new MemoryAccount(pool);
        DiagramSets sets = new DiagramSets(memory);
        ClockLayouts layouts = new ClockLayouts(new Instances<>(memory));
        loader = new PartLoader(
                sets, layouts, new LayoutConversions(sets, layouts, new ClockPlans(memory), memory), original);
        copyOriginal = sorted.copierFrom(original);
        copyRewritten = sorted.copierFrom(new SetDiagrams(sets, layouts));
    }

    /** Returns the sets that have been added. */
    public PartDiagrams diagrams() {
        return sorted;
    }

    /**
     * Adds one of the original sets, with its clocks in another order, and returns its new number.
     *
     * @param clocks the original position of each clock
     * @param stops those of its marking's clocks, in the new order
     */
    public int add(int set, int[] clocks, long[] stops) {
        int[] before = original.levelsOf(set);
        int[] moved = Arrays.stream(clocks).map(clock -> before[clock]).toArray();
        int[] levels = sortedLevels(moved, stops);
        if (Arrays.equals(moved, before) && Arrays.equals(levels, before)) {
            return copyOriginal.applyAsInt(set);
        }
        return copyRewritten.applyAsInt(loader.load(set, stops, moved, levels));
    }

    /** Rewritten sets can be many times the size of a part's own. Once this is true, the rest should go to another instance. */
    public boolean isFull() {
        return memory.heldBytes() > MOST_BYTES;
    }

    @Override
    public void close() {
        memory.close();
    }

    private static int[] sortedLevels(int[] levels, long[] stops) {
        int[] sorted = new int[levels.length];
        int[] newLevels = new int[levels.length + 1];
        long[] latestStops = new long[levels.length + 1];
        int lowest = 0;
        for (int clock = 0; clock < levels.length; clock++) {
            int level = levels[clock];
            if (level != ClockLayout.ZERO && stops[clock] > latestStops[level]) {
                if (latestStops[level] == 0 || newLevels[level] != lowest) {
                    newLevels[level] = ++lowest;
                }
                latestStops[level] = stops[clock];
            }
            sorted[clock] = newLevels[level];
        }
        return sorted;
    }
}
