package org.reachline.explore.backward;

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

    private final LinkLists leaving;
    private final IntPredicate passable;
    private final IntPredicate takes;
    private final MemoryAccount memory;

    /** The markings in the order in which a depth-first search has left them. */
    private final int[] order;

    /** One more than each marking's index in the order, or 0 if the search has not met it. */
    private final int[] ranks;

    /** Holds indexes in the order. */
    private final CircularTurns waiting;

    /** The search's path: each marking, and where its next move is listed. */
    private final IntColumn path;

    private int ordered;
    private int nextRoot;

    /** Only the moves from {@code passable} markings count, and only those with labels that it {@code takes}. */
    TargetsFirst(MarkingGraph markings, IntPredicate passable, IntPredicate takes, MemoryAccount memory) {
        this.passable = passable;
        this.takes = takes;
        this.memory = memory;
        leaving = markings.leaving();
        order = memory.newInts(markings.ownCount());
        ranks = memory.newInts(markings.ownCount());
        waiting = new CircularTurns(markings.ownCount(), memory);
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
        int marking = path.cells[path.size - 2];
        int at = path.cells[path.size - 1];
        if (at == leaving.limit(marking)) {
            path.size -= 2;
            append(marking);
            return;
        }
        path.cells[path.size - 1] = at + 1;
        int target = leaving.end(at);
        if (ranks[target] == 0 && takes.test(leaving.label(at))) {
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
        path.add(leaving.first(marking));
    }

    private void append(int marking) {
        order[ordered++] = marking;
        ranks[marking] = ordered;
    }

    @Override
    public int size() {
        return waiting.size();
    }

    @Override
    public void add(int marking) {
        if (ranks[marking] == 0) {
            append(marking);
        }
        waiting.add(ranks[marking] - 1);
    }

    @Override
    public int remove() {
        return order[waiting.remove()];
    }

    @Override
    public void free() {
        memory.free(order);
        memory.free(ranks);
        waiting.free();
        path.free();
    }
}
