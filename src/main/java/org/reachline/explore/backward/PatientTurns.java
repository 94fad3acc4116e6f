package org.reachline.explore.backward;

import java.util.function.IntPredicate;

/**
 * Does for several owners some of what {@link TargetsFirst} does for one, with no message. Turns come in the order of arrival, but a
 * marking passes up its first few while a target of one of its moves has had no news. On a cycle that wait would never end.
 */
final class PatientTurns implements Turns {
    private static final int MOST_PASSES = 8;

    private final MarkingGraph markings;
    private final IntPredicate passable;
    private final IntPredicate takes;

    private final IntRing ring;
    private final IntColumn passes;

    /** The markings and copies that have had news. */
    private final MarkingBits heard;

    /** Only {@code passable} markings wait, and only for the moves with labels that it {@code takes}. */
    PatientTurns(MarkingGraph markings, IntPredicate passable, IntPredicate takes, Columns columns) {
        this.markings = markings;
        this.passable = passable;
        this.takes = takes;
        heard = new MarkingBits(markings.count(), columns);
        ring = new IntRing(markings.ownCount(), columns);
        passes = new IntColumn(markings.ownCount(), columns);
    }

    @Override
    public int size() {
        return ring.size();
    }

    @Override
    public void add(int marking) {
        ring.add(marking);
    }

    @Override
    public int remove() {
        int marking = ring.remove();
        if (passes.get(marking) < MOST_PASSES && lacksNews(marking)) {
            passes.cellsToChange()[marking]++;
            ring.add(marking);
            return NONE;
        }
        passes.set(marking, MOST_PASSES);
        return marking;
    }

    @Override
    public void hadTurn(int marking) {
        heard.set(marking);
    }

    private boolean lacksNews(int marking) {
        LinkLists leaving = markings.leaving();
        int limit = passable.test(marking) ? leaving.limit(marking) : 0;
        for (int at = leaving.first(marking); at < limit; at++) {
            int target = leaving.end(at);
            if (!heard.get(target) && target != marking && takes.test(leaving.label(at))) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void free() {
        ring.free();
        passes.free();
        heard.free();
    }
}
