package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.LEAF;
import static org.reachline.states.clocks.Sets.UNIT;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.reachline.states.part.ClockDiagrams;

/** Works on sets a member at a time. A member has a value for each level, from the top. One thread uses it at a time. */
public final class SetMembers {
    private static final int INDEX_BITS = 31;
    private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;

    private final NodeStore store;
    private final EntryStack stack;

    /** Some members, by their indexes. */
    @FunctionalInterface
    public interface Table {
        long value(int member, int level);
    }

    SetMembers(NodeStore store, EntryStack stack) {
        this.store = store;
        this.stack = stack;
    }

    /** Takes time in the logarithm of the nodes' widths. */
    public boolean contains(int set, long[] member) {
        int below = set;
        for (int level = 0; below > UNIT; level++) {
            if (below >= LEAF) {
                return Sets.low(below) <= member[level] && member[level] <= Sets.high(below);
            }
            below = child(store.entryAt(below, member[level]));
        }
        return below == UNIT;
    }

    /** Whether all members pass a test, which gets them in one array and does not {@link DiagramSets#tidy tidy}. */
    public boolean allMatch(int set, int levels, Predicate<long[]> test) {
        return allMatch(set, new long[levels], 0, test);
    }

    private boolean allMatch(int set, long[] member, int level, Predicate<long[]> test) {
        if (set <= UNIT) {
            return set == EMPTY || test.test(member);
        }
        if (set >= LEAF) {
            return allMatch(Sets.low(set), Sets.high(set) + 1L, UNIT, member, level, test);
        }
        long[] words = store.page(set);
        long from = 0;
        for (int index = first(set), limit = limit(words, set); index < limit; index++) {
            long entry = words[index];
            if (child(entry) != EMPTY && !allMatch(from, end(entry), child(entry), member, level, test)) {
                return false;
            }
            from = end(entry);
        }
        return true;
    }

    private boolean allMatch(long from, long end, int below, long[] member, int level, Predicate<long[]> test) {
        for (member[level] = from; member[level] < end; member[level]++) {
            if (!allMatch(below, member, level + 1, test)) {
                return false;
            }
        }
        return true;
    }

    /** Visits the intervals of a set's top level that have members, and the set below each. */
    public void visitBranches(int set, ClockDiagrams.BranchVisitor visitor) {
        if (set >= LEAF) {
            visitor.branch(Sets.low(set), Sets.high(set) + 1L, UNIT);
            return;
        }
        long[] words = store.page(set);
        long from = 0;
        for (int index = first(set), limit = limit(words, set); index < limit; from = end(words[index++])) {
            if (child(words[index]) != EMPTY) {
                visitor.branch(from, end(words[index]), child(words[index]));
            }
        }
    }

    /** Returns the set whose top level has the branches that a caller gives, by rising values. It may make other sets meanwhile. */
    public int nodeOf(Consumer<ClockDiagrams.BranchVisitor> branches) {
        int base = stack.top;
        branches.accept((low, end, child) -> stack.put(base, low, end, child));
        return store.make(stack, base);
    }

    /** Returns the set of the first {@code count} members of a table, at least one. */
    public int setOf(Table table, int count, int levels) {
        long[] order = new long[count];
        Arrays.setAll(order, member -> member);
        return build(table, order, 0, count, 0, levels);
    }

    /**
     * Returns the set of the first {@code count} members of an array, at least one, which it sorts. Each has its values in fields, that of
     * the top level highest, below the sign.
     *
     * @param shifts where the field of each level begins. The last is 0.
     */
    public int setOfPacked(long[] members, int count, int[] shifts) {
        Arrays.sort(members, 0, count);
        return shifts.length == 0 ? UNIT : buildPacked(members, 0, count, shifts, 0);
    }

    private int buildPacked(long[] members, int from, int to, int[] shifts, int level) {
        int base = stack.top;
        int shift = shifts[level];
        long field = level == 0 ? -1 : (1L << (shifts[level - 1] - shift)) - 1;
        for (int start = from, next = from; start < to; start = next) {
            long prefix = members[start] >>> shift;
            while (next < to && members[next] >>> shift == prefix) {
                next++;
            }
            int below = shift == 0 ? UNIT : buildPacked(members, start, next, shifts, level + 1);
            stack.put(base, prefix & field, (prefix & field) + 1, below);
        }
        return store.make(stack, base);
    }

    /** The members that a part of the order lists agree on the levels above. It sorts them by this level. */
    private int build(Table table, long[] order, int from, int to, int level, int levels) {
        if (level == levels) {
            return UNIT;
        }
        for (int index = from; index < to; index++) {
            long member = order[index] & INDEX_MASK;
            order[index] = table.value((int) member, level) << INDEX_BITS | member;
        }
        Arrays.sort(order, from, to);
        int base = stack.top;
        for (int start = from, next = from; start < to; start = next) {
            long value = order[start] >>> INDEX_BITS;
            while (next < to && order[next] >>> INDEX_BITS == value) {
                next++;
            }
            stack.put(base, value, value + 1, build(table, order, start, next, level + 1, levels));
        }
        return store.make(stack, base);
    }
}
