package org.reachline.explore.backward;

import java.util.function.IntPredicate;

/**
 * Gives markings their turns after those that they lead to, except along cycles, and goes round in that order. A marking then hears
 * from all its targets at once, where in the order of arrival it would have a turn for each length of path. It knows only
 * the moves between own markings, so it suits an owner of all, or of a slice that few moves leave.
 */
final class TargetsFirst implements Turns {
    private static final int MOVES_AT_ONCE = 64;
    private static final int OPEN = -1;

    private final LinkLists leaving;
    private final IntPredicate passable;
    private final IntPredicate takes;

    /** The markings in the order in which a depth-first search has left them. */
    private final IntColumn order;

    /** One more than each marking's index in the order, or 0 if the search has not met it. */
    private final IntColumn ranks;

    /** Holds indexes in the order. */
    private final CircularTurns waiting;

    /** The search's path: each marking, and where its next move is listed. */
    private final IntColumn path;

    private int ordered;
    private int nextRoot;

    /** Only the moves from {@code passable} markings count, and only those with labels that it {@code takes}. */
    TargetsFirst(MarkingGraph markings, IntPredicate passable, IntPredicate takes, Columns columns) {
        this.passable = passable;
        this.takes = takes;

        leaving = markings.leaving();
        order = new IntColumn(markings.ownCount(), columns);
        ranks = new IntColumn(markings.ownCount(), columns);
        waiting = new CircularTurns(markings.ownCount(), columns);
        path = new IntColumn(0, columns);
    }

    @Override
    public boolean prepare() {
        for (int step = 0; step < MOVES_AT_ONCE; step++) {
            if (path.size() > 0) {
                followNextMove();
            } else if (nextRoot == ranks.size()) {
                path.clear();
                return false;
            } else if (ranks.get(nextRoot) == 0 && passable.test(nextRoot)) {
                enter(nextRoot);
            } else {
                nextRoot++;
            }
        }
        return true;
    }

    private void followNextMove() {
        int marking = path.get(path.size() - 2);
        int at = path.get(path.size() - 1);
        if (at == leaving.limit(marking)) {
            path.truncate(path.size() - 2);
            append(marking);
            return;
        }
        path.set(path.size() - 1, at + 1);
        int target = leaving.end(at);
        if (target < ranks.size() && ranks.get(target) == 0 && takes.test(leaving.label(at))) {
            if (passable.test(target)) {
                enter(target);
            } else {
                append(target);
            }
        }
    }

    private void enter(int marking) {
        ranks.set(marking, OPEN);
        path.add(marking);
        path.add(leaving.first(marking));
    }

    private void append(int marking) {
        order.set(ordered++, marking);
        ranks.set(marking, ordered);
    }

    @Override
    public int size() {
        return waiting.size();
    }

    @Override
    public void add(int marking) {
        if (ranks.get(marking) == 0) {
            append(marking);
        }
        waiting.add(ranks.get(marking) - 1);
    }

    @Override
    public int remove() {
        return order.get(waiting.remove());
    }

    @Override
    public void free() {
        order.free();
        ranks.free();
        waiting.free();
        path.free();
    }
}
