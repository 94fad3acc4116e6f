package org.reachline.explore.backward;

import static org.reachline.explore.backward.MarkingGraph.PAIR;

import java.util.function.IntPredicate;
import org.reachline.platform.memory.MemoryAccount;

/**
 * Gives markings their turns after those that they lead to, except along cycles, and goes round in that order. A marking then hears
 * from all its targets at once, where in the order of arrival it would have a turn for each length of path. It needs all moves, so it
 * suits only an owner of all markings.
 */
final class TargetsFirst implements Turns {
    private static final int MOVES_AT_ONCE = 64;
    private static final int OPEN = -1;

    private final MarkingGraph.Lists leaving;
    private final IntPredicate passable;
    private final IntPredicate takes;
    private final MemoryAccount memory;

    /** The markings in the order in which a depth-first search has left them. */
    private final int[] order;

    /** One more than each marking's index in the order, or 0 if the search has not met it. */
    private final int[] ranks;

    /** Has a bit for each index in the order. */
    private final long[] waiting;

    /** The search's path: each marking, and where its next move is listed. */
    private final IntColumn path;

    private int ordered;
    private int nextRoot;
    private int size;
    private int cursor;

    /** Only the moves from {@code passable} markings count, and only those with labels that it {@code takes}. */
    TargetsFirst(MarkingGraph markings, IntPredicate passable, IntPredicate takes, MemoryAccount memory) {
        this.passable = passable;
        this.takes = takes;
        this.memory = memory;
        leaving = markings.leaving();
        order = memory.newInts(markings.ownCount());
        ranks = memory.newInts(markings.ownCount());
        waiting = memory.newLongs(markings.ownCount() / Long.SIZE + 1);
        path = new IntColumn(memory);
    }

    @Override
    public boolean prepare() {
        for (int step = 0; step < MOVES_AT_ONCE; step++) {
            if (path.size > 0) {
                followNextMove();
            } else if (nextRoot == ranks.length) {
                path.free();
                return false;
            } else if (ranks[nextRoot] == 0 && passable.test(nextRoot)) {
                enter(nextRoot);
            } else {
                nextRoot++;
            }
        }
        return true;
    }

    private void followNextMove() {
        int marking = path.cells[path.size - PAIR];
        int at = path.cells[path.size - 1];
        if (at == leaving.first()[marking + 1]) {
            path.size -= PAIR;
            append(marking);
            return;
        }
        path.cells[path.size - 1] = at + PAIR;
        int target = leaving.cells()[at];
        if (ranks[target] == 0 && takes.test(leaving.cells()[at + 1])) {
            if (passable.test(target)) {
                enter(target);
            } else {
                append(target);
            }
        }
    }

    private void enter(int marking) {
        ranks[marking] = OPEN;
        path.add(marking);
        path.add(leaving.first()[marking]);
    }

    private void append(int marking) {
        order[ordered++] = marking;
        ranks[marking] = ordered;
    }

    /** Returns the new number of each marking, plus 1, if they are to be numbered in this order. All are passable. */
    int[] ranks() {
        return ranks;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public void add(int marking) {
        if (ranks[marking] == 0) {
            append(marking);
        }
        int index = ranks[marking] - 1;
        waiting[index / Long.SIZE] |= 1L << index;
        size++;
    }

    @Override
    public int remove() {
        int word = cursor / Long.SIZE;
        long bits = waiting[word] & -1L << cursor;
        while (bits == 0) {
            word = word >= ordered / Long.SIZE ? 0 : word + 1;
            bits = waiting[word];
        }
        int index = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        waiting[word] &= ~(1L << index);
        size--;
        cursor = index + 1;
        return order[index];
    }

    @Override
    public void free() {
        memory.free(order);
        memory.free(ranks);
        memory.free(waiting);
        path.free();
    }
}
