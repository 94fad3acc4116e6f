package org.reachline.explore.backward;

import java.util.function.IntPredicate;

/**
 * Does across slices what {@link TargetsFirst} does within one. A marking is <i>parked</i> until the targets of all its moves have had a
 * turn, so where there are no cycles each needs only one. Once nothing else can be done, none is parked any more.
 */
final class ParkedTurns implements Turns {
    private final TargetsFirst order;
    private final MarkingGraph markings;
    private final HeardTargets heard;
    private final MarkingBits parked;
    private int parkedCount;
    private boolean patient = true;

    ParkedTurns(MarkingGraph markings, IntPredicate passable, IntPredicate takes, Columns columns) {
        this.markings = markings;
        order = new TargetsFirst(markings, passable, takes, columns);
        heard = new HeardTargets(markings, passable, takes, columns);
        parked = new MarkingBits(markings.ownCount(), columns);
    }

    @Override
    public boolean prepare() {
        return order.prepare();
    }

    @Override
    public int size() {
        return order.size() + parkedCount;
    }

    @Override
    public void add(int marking) {
        order.add(marking);
    }

    @Override
    public int remove() {
        int marking = order.remove();
        if (patient && heard.lacksNews(marking)) {
            parked.set(marking);
            parkedCount++;
            return NONE;
        }
        return marking;
    }

    @Override
    public int parked() {
        return parkedCount;
    }

    @Override
    public void losePatience() {
        patient = false;
        for (int marking = 0; parkedCount > 0; unpark(marking)) {
            marking = parked.nextFrom(marking);
        }
    }

    @Override
    public void hadTurn(int marking) {
        heard.add(marking);
        LinkLists entering = markings.entering();
        for (int move = entering.first(marking); parkedCount > 0 && move < entering.limit(marking); move++) {
            if (parked.get(entering.end(move))) {
                unpark(entering.end(move));
            }
        }
    }

    private void unpark(int marking) {
        parked.clear(marking);
        parkedCount--;
        order.add(marking);
    }

    @Override
    public void free() {
        order.free();
        heard.free();
        parked.free();
    }
}
