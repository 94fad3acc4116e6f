package org.reachline.states.symbolic;

import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.marking.MarkingField;

/**
 * Remembers results that depend on a few fields of a packed marking, in trees that ask for the fields in the order in
 * which they were read. A result is a <i>leaf</i>: some bits of a shape's key, and a list of {@link StepLists}. One thread uses
 * it at a time.
 *
 * <p>A node is a question and then a <i>branch</i> for each answer. A branch is a leaf itself, or refers to a node. Its
 * high half has the leaf's bits, and its low half a flag under the index of the first step or of the node. That half is -1 in a leaf without steps. A tree is
 * named by its first node, which asks nothing.
 */
final class DecisionTrees {
    /** The branch, and the node, of what has not been learnt. */
    static final int UNKNOWN = 0;

    static final int IS_LEAF = 1;
    static final int FLAG_BITS = 1;

    /** The field's mask in the high half, and its first bit within the marking in the low half. */
    static final int FIELD = 0;

    /** The answer is the field's value plus the high half, shifted right by the low half. */
    static final int COMPARISON = 1;

    static final int BRANCHES = 2;

    private static final int FIRST_CELLS = 1 << 9;

    private final MemoryAccount memory;
    long[] cells;
    private int used = 1;

    /** One question: the whole of a field if {@code tokens} is 0, or else whether a counter holds at least so many. */
    record Question(MarkingField field, int tokens) {}

    DecisionTrees(MemoryAccount memory) {
        this.memory = memory;
        cells = memory.newLongs(FIRST_CELLS);
    }

    static long leaf(int bits, int firstStep) {
        return (long) bits << Integer.SIZE
                | Integer.toUnsignedLong(firstStep == StepLists.NONE ? -1 : firstStep << FLAG_BITS | IS_LEAF);
    }

    static int bitsOf(long leaf) {
        return (int) (leaf >>> Integer.SIZE);
    }

    /** Returns one of the trees of the {@link #newPair pair} that a leaf has in the place of its steps. */
    static int ofPair(long leaf, boolean second) {
        return indexOf(leaf) + (second ? BRANCHES + 1 : 0);
    }

    static boolean hasSteps(long leaf) {
        return (int) leaf >= 0;
    }

    /** Returns a branch's node, or its first step. */
    static int indexOf(long branch) {
        return (int) branch >>> FLAG_BITS;
    }

    /** Returns the index of a marking's word that a node reads. */
    static int wordOf(long field) {
        return (int) field >>> 5;
    }

    /** Returns which of a node's branches to take. */
    static int answer(long field, long comparison, int word) {
        int value = word >>> (int) field & (int) (field >>> Integer.SIZE);
        return (value + (int) (comparison >>> Integer.SIZE)) >>> (int) comparison;
    }

    long bytes() {
        return (long) used * Long.BYTES;
    }

    /** Forgets all trees. */
    void clear() {
        memory.free(cells);
        cells = memory.newLongs(FIRST_CELLS);
        used = 1;
    }

    int newTree() {
        return allocate(BRANCHES + 1);
    }

    /** Makes two trees, and returns the first. */
    int newPair() {
        return allocate(2 * (BRANCHES + 1));
    }

    /** Returns the first node of a tree that asks anything, if it has one. */
    int topOf(int tree) {
        long branch = cells[tree + BRANCHES];
        return branch == UNKNOWN || (branch & IS_LEAF) != 0 ? tree : indexOf(branch);
    }

    /** Returns the leaf for the marking whose words begin at {@code at}, or {@link #UNKNOWN}. */
    long find(int tree, int[] markings, int at) {
        long branch = cells[tree + BRANCHES];
        while (branch != UNKNOWN && (branch & IS_LEAF) == 0) {
            branch = cells[branchOf(indexOf(branch), markings, at)];
        }
        return branch;
    }

    /** Adds the leaf for a marking that has none, of which some questions were asked. */
    void add(int tree, int[] markings, int at, Iterable<Question> questions, long leaf) {
        int cell = tree + BRANCHES;
        for (Question question : questions) {
            if (cells[cell] == UNKNOWN) {
                int node = newNode(question);
                cells[cell] = (long) node << FLAG_BITS;
            }
            cell = branchOf(indexOf(cells[cell]), markings, at);
        }
        cells[cell] = leaf;
    }

    private int branchOf(int node, int[] markings, int at) {
        long field = cells[node + FIELD];
        return node + BRANCHES + answer(field, cells[node + COMPARISON], markings[at + wordOf(field)]);
    }

    private int newNode(Question question) {
        MarkingField field = question.field();
        int node = allocate(BRANCHES + (question.tokens() == 0 ? field.mask + 1 : 2));
        cells[node + FIELD] = (long) field.mask << Integer.SIZE | field.word * Integer.SIZE + field.shift;
        if (question.tokens() > 0) {
            cells[node + COMPARISON] = (long) -question.tokens() << Integer.SIZE | Integer.SIZE - 1;
        }
        return node;
    }

    private int allocate(int length) {
        if (length > cells.length - used) {
            cells = memory.resize(cells, 2L * used + length);
        }
        used += length;
        return used - length;
    }
}
