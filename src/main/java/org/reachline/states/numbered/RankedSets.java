package org.reachline.states.numbered;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.reachline.states.part.PartDiagrams;

/**
 * The sets of all parts in one mapped file, with the counts that give each member its <i>rank</i>: the number of lesser members. Thread-safe.
 *
 * <p>Everything is named by the index of its first word, and refers back by a distance, so that a part's words may lie anywhere.
 *
 * <ul>
 *   <li>A node has its number of branches and its number of members, and then two words for each branch: its least value above the distance
 *       to its child, and the members of the earlier branches. The end of every path is a node without branches and with one member.
 *   <li>A layout has the level of each clock.
 *   <li>A set is the distance to its root above that to its layout.
 * </ul>
 */
record RankedSets(MemorySegment words) {
    private static final int HEADER_WORDS = 2;

    /** Returns the words of a part's sets. The last of them stand for the sets, in their order. */
    static LongArrayList wordsOf(PartDiagrams part) {
        long[] sizes = part.sizes();
        int[] starts = new int[part.nodeLimit()];
        LongArrayList out = LongArrayList.of(0, 1);
        for (int node = PartDiagrams.FIRST_NODE; node < starts.length; node++) {
            int start = out.size();
            starts[node] = start;
            out.add(0);
            out.add(0);
            part.visitBranches(node, (low, end, child) -> {
                long before = out.getLong(start + 1);
                out.add(low << Integer.SIZE | start - starts[child]);
                out.add(before);
                out.set(start, out.getLong(start) + 1);
                out.set(start + 1, before + (end - low) * sizes[child]);
            });
        }
        IdentityHashMap<int[], Integer> layouts = new IdentityHashMap<>();
        for (int set = 0; set < part.setCount(); set++) {
            if (layouts.putIfAbsent(part.levelsOf(set), out.size()) == null) {
                Arrays.stream(part.levelsOf(set)).forEach(out::add);
            }
        }
        for (int set = 0; set < part.setCount(); set++) {
            int layout = requireNonNull(layouts.get(part.levelsOf(set)));
            out.add((long) (out.size() - starts[part.rootOf(set)]) << Integer.SIZE | out.size() - layout);
        }
        return out;
    }

    long rootOf(long set) {
        return set - (word(set) >>> Integer.SIZE);
    }

    /** See {@link org.reachline.states.part.ClockDiagrams#levelsOf}. */
    int levelOf(long set, int clock) {
        return (int) word(set - (int) word(set) + clock);
    }

    int branches(long node) {
        return (int) word(node);
    }

    long size(long node) {
        return word(node + 1);
    }

    long low(long node, int branch) {
        return word(node + HEADER_WORDS + 2L * branch) >>> Integer.SIZE;
    }

    long child(long node, int branch) {
        return node - (int) word(node + HEADER_WORDS + 2L * branch);
    }

    /** Returns the members of the branches before one, which may be the one after the last. */
    long before(long node, int branch) {
        return branch == branches(node) ? size(node) : word(node + HEADER_WORDS + 2L * branch + 1);
    }

    /** Returns the branch that leads to the member with a rank. */
    int branchOfMember(long node, long rank) {
        int branch = 0;
        for (int count = branches(node); count > 1; count -= count >> 1) {
            branch += before(node, branch + (count >> 1)) <= rank ? count >> 1 : 0;
        }
        return branch;
    }

    private long word(long index) {
        return words.getAtIndex(ValueLayout.JAVA_LONG_UNALIGNED, index);
    }
}
