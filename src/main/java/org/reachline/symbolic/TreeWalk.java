package org.reachline.symbolic;

import static org.reachline.symbolic.DecisionTrees.BRANCHES;
import static org.reachline.symbolic.DecisionTrees.COMPARISON;
import static org.reachline.symbolic.DecisionTrees.FIELD;
import static org.reachline.symbolic.DecisionTrees.FLAG_BITS;
import static org.reachline.symbolic.DecisionTrees.HAS_STEPS;
import static org.reachline.symbolic.DecisionTrees.IS_LEAF;

import it.unimi.dsi.fastutil.ints.IntArrays;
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

    /** The first word of every marking, then the second, and so on. */
    private int[] columns = {};

    /** The words of their shapes' keys, in the same way. */
    int[] keys = {};

    /** The entries of the leaves that have steps. */
    long[] found = {};

    int foundCount;

    /** The entries that ended without a leaf, with their halves exchanged for the position and the tree's number. */
    final LongArrayList unknown = new LongArrayList();

    private long[] open = {};
    private int openCount;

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

    /** Turns to the sources whose indexes are the first of {@code members}. */
    void begin(StateSets from, int[] members, int memberCount, int keyWords) {
        count = memberCount;
        columns = IntArrays.grow(columns, count * from.words);
        keys = IntArrays.grow(keys, count * keyWords);
        Arrays.fill(keys, 0, count * keyWords, 0);
        for (int word = 0; word < from.words; word++) {
            copyColumn(from, members, word);
        }
        foundCount = 0;
    }

    private void copyColumn(StateSets from, int[] members, int word) {
        for (int position = 0; position < count; position++) {
            columns[word * count + position] = from.markings[members[position] * from.words + word];
        }
    }

    /** Takes every marking down the first level of a tree, whose leaves give bits of one word of the key. */
    void enterAll(int tree, int number, int keyWord) {
        makeRoom(count);
        long[] cells = trees.cells;
        int top = trees.topOf(tree);
        long field = cells[top + FIELD];
        long comparison = cells[top + COMPARISON];
        int column = DecisionTrees.wordOf(field) * count;
        int key = keyWord * count;
        int tag = number << POSITION_BITS;
        int opened = openCount;
        int leaves = foundCount;
        for (int position = 0; position < count; position++) {
            long branch = cells[top + BRANCHES + DecisionTrees.answer(field, comparison, columns[column + position])];
            keys[key + position] |= (int) (branch >>> Integer.SIZE);
            long entry = branch << Integer.SIZE | tag + position;
            open[opened] = entry;
            found[leaves] = entry;
            opened += (~(int) branch & IS_LEAF) >>> 1;
            leaves += (int) branch & HAS_STEPS;
        }
        openCount = opened;
        foundCount = leaves;
    }

    /** Puts one marking at the top of a tree. */
    void enter(int tree, int number, int position) {
        makeRoom(1);
        open[openCount++] = (long) trees.topOf(tree) << Integer.SIZE + FLAG_BITS | number << POSITION_BITS | position;
    }

    /**
     * Goes on until every entry has a leaf, or is {@link #unknown}.
     *
     * @param keyWords for each tree's number, the word of the key that it gives bits of. Further trees give none.
     */
    void finish(int[] keyWords) {
        makeRoom(openCount);
        while (openCount > 0) {
            descend(keyWords);
        }
    }

    private void descend(int[] keyWords) {
        long[] cells = trees.cells;
        int opened = 0;
        int leaves = foundCount;
        for (int index = 0; index < openCount; index++) {
            int node = indexOf(open[index]);
            int tag = (int) open[index];
            int position = positionOf(tag);
            if (node == DecisionTrees.UNKNOWN) {
                unknown.add((long) position << Integer.SIZE | tag >>> POSITION_BITS);
                continue;
            }
            long field = cells[node + FIELD];
            int word = columns[DecisionTrees.wordOf(field) * count + position];
            long branch = cells[node + BRANCHES + DecisionTrees.answer(field, cells[node + COMPARISON], word)];
            int keyWord = keyWords[Math.min(tag >>> POSITION_BITS, keyWords.length - 1)];
            keys[keyWord * count + position] |= (int) (branch >>> Integer.SIZE);
            long entry = branch << Integer.SIZE | tag;
            open[opened] = entry;
            found[leaves] = entry;
            opened += (~(int) branch & IS_LEAF) >>> 1;
            leaves += (int) branch & HAS_STEPS;
        }
        openCount = opened;
        foundCount = leaves;
    }

    /** Adds a list of steps that no tree holds. */
    void addSteps(int firstStep, int position) {
        makeRoom(1);
        found[foundCount] = (long) firstStep << Integer.SIZE + FLAG_BITS | position;
        foundCount += -firstStep >>> 31;
    }

    private void makeRoom(int entries) {
        if (openCount + entries > open.length || foundCount + entries > found.length) {
            open = LongArrays.grow(open, openCount + entries);
            found = LongArrays.grow(found, foundCount + entries);
        }
    }
}
