package org.reachline.symbolic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.reachline.symbolic.marking.Field;
import org.reachline.task.MemoryAccount;

/**
 * Remembers results that depend on a few fields of a packed marking, in trees that ask for the fields in the order in
 * which they were read. A result is a <i>leaf</i>: a string of ints in {@link #cells}. One thread uses it at a time.
 *
 * <p>A tree is named by the cell that refers to its top. Such a cell holds {@link #UNKNOWN}, a node's index, or the
 * complement of a leaf's. A node takes a value from the marking, subtracts a base, clamps that, and goes to that child.
 */
final class DecisionTrees {
    static final int UNKNOWN = 0;

    private static final int WORD = 0;
    private static final int SHIFT = 1;
    private static final int MASK = 2;
    private static final int BASE = 3;
    private static final int LAST_CHILD = 4;
    private static final int CHILDREN = 5;

    private final MemoryAccount memory;
    private final int[] walking = new int[StateSets.CAPACITY];
    int[] cells;
    private int used = 1;

    /** One question: the whole of a field, or for a counter whether it holds at least some tokens. */
    record Question(Field field, int tokens) {}

    DecisionTrees(MemoryAccount memory) {
        this.memory = memory;
        cells = memory.newInts(1 << 10);
    }

    long bytes() {
        return (long) used * Integer.BYTES;
    }

    /** Forgets all trees. */
    void clear() {
        memory.free(cells);
        cells = memory.newInts(1 << 10);
        used = 1;
    }

    int newTree() {
        return allocate(1);
    }

    /** Returns the complement of the leaf for the marking whose words begin at {@code at}, or {@link #UNKNOWN}. */
    int find(int tree, int[] markings, int at) {
        int node = cells[tree];
        while (node > 0) {
            node = cells[childOf(cells, node, markings, at)];
        }
        return node;
    }

    /** Does the same for many markings a level at a time, so that no branch depends on a marking. */
    void find(int tree, int[] markings, int[] starts, int count, int[] results) {
        int[] nodes = cells;
        int top = nodes[tree];
        int left = 0;
        for (int index = 0; index < count; index++) {
            int next = top > 0 ? nodes[childOf(nodes, top, markings, starts[index])] : top;
            results[index] = next;
            walking[left] = index;
            left += -next >>> 31;
        }
        while (left > 0) {
            int level = left;
            left = 0;
            for (int position = 0; position < level; position++) {
                int index = walking[position];
                int next = nodes[childOf(nodes, results[index], markings, starts[index])];
                results[index] = next;
                walking[left] = index;
                left += -next >>> 31;
            }
        }
    }

    /** Adds the leaf for a marking that has none, of which some questions were asked, and returns its complement. */
    int add(int tree, int[] markings, int at, Iterable<Question> questions, IntArrayList leaf) {
        int cell = tree;
        for (Question question : questions) {
            if (cells[cell] == UNKNOWN) {
                int node = newNode(question);
                cells[cell] = node;
            }
            cell = childOf(cells, cells[cell], markings, at);
        }
        int start = allocate(leaf.size());
        leaf.getElements(0, cells, start, leaf.size());
        cells[cell] = ~start;
        return ~start;
    }

    private static int childOf(int[] nodes, int node, int[] markings, int at) {
        int value = markings[at + nodes[node + WORD]] >>> nodes[node + SHIFT] & nodes[node + MASK];
        return node + CHILDREN + Math.min(Math.max(value - nodes[node + BASE], 0), nodes[node + LAST_CHILD]);
    }

    private int newNode(Question question) {
        Field field = question.field();
        int lastChild = field.isCounter() ? 1 : field.mask;
        int node = allocate(CHILDREN + lastChild + 1);
        cells[node + WORD] = field.word;
        cells[node + SHIFT] = field.shift;
        cells[node + MASK] = field.mask;
        cells[node + BASE] = field.isCounter() ? question.tokens() - 1 : 0;
        cells[node + LAST_CHILD] = lastChild;
        return node;
    }

    /** Sets cells aside, which count towards the {@link #bytes}, and returns the first. */
    int allocate(int length) {
        if (length > cells.length - used) {
            cells = memory.resize(cells, 2L * used + length);
        }
        used += length;
        return used - length;
    }
}
