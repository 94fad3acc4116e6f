package org.reachline.states.symbolic;

import static org.reachline.states.symbolic.DecisionTrees.BRANCHES;
import static org.reachline.states.symbolic.DecisionTrees.COMPARISON;
import static org.reachline.states.symbolic.DecisionTrees.FIELD;
import static org.reachline.states.symbolic.DecisionTrees.FLAG_BITS;
import static org.reachline.states.symbolic.DecisionTrees.IS_LEAF;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Takes some markings of one configuration down many {@link DecisionTrees} at once, a level at a time, so that no jump
 * depends on a marking. It gathers the keys of their shapes and their lists of steps. One thread uses it at a time.
 *
 * <p>A marking is named by its <i>position</i>. An <i>entry</i> has the low half of a branch in its high half, and in its
 * low half the number that the caller gave the tree, above a position.
 */
final class TreeWalk {
    private static final int POSITION_BITS = Integer.numberOfTrailingZeros(StateSets.CAPACITY);

    private final DecisionTrees trees;
    int count;

    /** For each word, that of the marking at each position. */
    private int[][] columns = {};

    /** The words of their shapes' keys, in the same way. */
    int[][] keys = {};

    /** The entries of the leaves that have steps. */
    long[] found = {};

    int foundCount;

    /** The entries that ended without a leaf, with their halves exchanged for the position and the tree's number. */
    final LongArrayList unknown = new LongArrayList();

    /** The entries of nodes, and of leaves with steps that have not been sorted out. */
    private long[] open = {};

    private int openCount;
    private final int[] answers = new int[StateSets.CAPACITY];

    TreeWalk(DecisionTrees trees) {
        this.trees = trees;
    }

    static int positionOf(long entry) {
        return (int) entry & StateSets.CAPACITY - 1;
    }

    /** Returns an entry's node, or its first step. */
    static int indexOf(long entry) {
        return DecisionTrees.indexOf(entry >>> Integer.SIZE);
    }

    static long entryOf(int index, int position) {
        return (long) index << (Integer.SIZE + FLAG_BITS) | position;
    }

    /** Turns to the sources whose indexes are the first of {@code members}. */
    void begin(StateSets from, int[] members, int memberCount, int keyWords) {
        count = memberCount;
        columns = withRoom(columns, from.words);
        keys = withRoom(keys, keyWords);
        for (int word = 0; word < keyWords; word++) {
            Arrays.fill(keys[word], 0, count, 0);
        }
        for (int word = 0; word < from.words; word++) {
            copyColumn(from, members, word);
        }
        foundCount = 0;
    }

    private int[][] withRoom(int[][] old, int words) {
        int length = old.length == 0 ? 0 : old[0].length;
        return old.length >= words && length >= count
                ? old
                : new int[Math.max(old.length, words)][Math.max(length, 2 * Integer.highestOneBit(count))];
    }

    private void copyColumn(StateSets from, int[] members, int word) {
        int[] column = columns[word];
        for (int position = 0; position < count; position++) {
            column[position] = from.markings[members[position] * from.words + word];
        }
    }

    /** Takes every marking down the first level of a tree, whose leaves give bits of one word of the key. */
    void enterAll(int tree, int number, int keyWord) {
        makeRoom(count);
        int top = trees.topOf(tree);
        long field = trees.cells[top + FIELD];
        long comparison = trees.cells[top + COMPARISON];
        int[] column = columns[DecisionTrees.wordOf(field)];
        for (int position = 0; position < count; position++) {
            answers[position] = top + BRANCHES + DecisionTrees.answer(field, comparison, column[position]);
        }
        openCount = follow(trees.cells, answers, count, keys[keyWord], open, openCount, number << POSITION_BITS);
    }

    /** Lists the entries of some branches, but those of leaves without steps. It takes all it needs as arguments, to keep them in registers. */
    private static int follow(long[] cells, int[] branches, int count, int[] key, long[] entries, int first, int tag) {
        int end = first;
        for (int position = 0; position < count; position++) {
            long branch = cells[branches[position]];
            key[position] |= (int) (branch >>> Integer.SIZE);
            entries[end] = branch << Integer.SIZE | tag + position;
            end += ~(int) branch >>> 31;
        }
        return end;
    }

    /** Puts one marking at the top of a tree. */
    void enter(int tree, int number, int position) {
        makeRoom(1);
        open[openCount++] = entryOf(trees.topOf(tree), position) | number << POSITION_BITS;
    }

    /**
     * Goes on until every entry has a leaf, or is {@link #unknown}.
     *
     * @param keyWords for each tree's number, the word of the key that it gives bits of. Further trees give none.
     */
    void finish(int[] keyWords) {
        found = LongArrays.grow(found, foundCount + openCount);
        for (sortOutLeaves(); openCount > 0; sortOutLeaves()) {
            descend(keyWords);
        }
    }

    private void sortOutLeaves() {
        long[] entries = open;
        long[] leaves = found;
        int opened = 0;
        int end = foundCount;
        for (int index = 0, all = openCount; index < all; index++) {
            long entry = entries[index];
            int isLeaf = (int) (entry >>> Integer.SIZE) & IS_LEAF;
            leaves[end] = entry;
            entries[opened] = entry;
            end += isLeaf;
            opened += IS_LEAF - isLeaf;
        }
        openCount = opened;
        foundCount = end;
    }

    private void descend(int[] keyWords) {
        long[] cells = trees.cells;
        long[] entries = open;
        int end = 0;
        for (int index = 0, all = openCount; index < all; index++) {
            int node = indexOf(entries[index]);
            int tag = (int) entries[index];
            int position = positionOf(tag);
            if (node == DecisionTrees.UNKNOWN) {
                unknown.add((long) position << Integer.SIZE | tag >>> POSITION_BITS);
                continue;
            }
            long field = cells[node + FIELD];
            int word = columns[DecisionTrees.wordOf(field)][position];
            long branch = cells[node + BRANCHES + DecisionTrees.answer(field, cells[node + COMPARISON], word)];
            int keyWord = keyWords[Math.min(tag >>> POSITION_BITS, keyWords.length - 1)];
            keys[keyWord][position] |= (int) (branch >>> Integer.SIZE);
            entries[end] = branch << Integer.SIZE | tag;
            end += ~(int) branch >>> 31;
        }
        openCount = end;
    }

    private void makeRoom(int entries) {
        if (openCount + entries > open.length) {
            open = LongArrays.grow(open, openCount + entries);
        }
    }
}
