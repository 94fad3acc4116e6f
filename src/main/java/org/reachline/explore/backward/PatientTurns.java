package org.reachline.explore.backward;

import java.util.function.IntPredicate;

/**
 * Does for several owners some of what {@link TargetsFirst} does for one, with no message. Turns come in the order of arrival, but a
 * marking passes up its first few while a target of one of its moves has had no news. On a cycle that wait would never end.
 */
final class PatientTurns implements Turns {
    private static final int MOST_PASSES = 8;

    private final IntRing ring;
    private final IntColumn passes;

    private final HeardTargets heard;

    PatientTurns(MarkingGraph markings, IntPredicate passable, IntPredicate takes, Columns columns) {
        heard = new HeardTargets(markings, passable, takes, columns);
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
        if (passes.get(marking) < MOST_PASSES && heard.lacksNews(marking)) {
            passes.cellsToChange()[marking]++;
            ring.add(marking);
            return NONE;
        }
        passes.set(marking, MOST_PASSES);
        return marking;
    }

    @Override
    public void hadTurn(int marking) {
        heard.add(marking);
    }

    @Override
    public void free() {
        ring.free();
        passes.free();
        heard.free();
    }
}
