package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import org.reachline.property.MoveFilter;

/** A pass that never looks at clocks. Its turns are cheap and make no sets, so it takes all that it can in each round. */
abstract class MarkingPass extends GraphPass {
    private static final int TURNS_AT_ONCE = 64;
    /** So many of its steps cost about one of a pass on clocks. */
    private static final int STEPS_PER_STEP = 4;

    /** The markings and copies that it has found. */
    final MarkingBits found;

    final CircularTurns turns;

    MarkingPass(Ground ground, MoveFilter filter) {
        super(ground, filter);
        found = new MarkingBits(markings.count(), columns);
        turns = new CircularTurns(markings.count(), columns);
    }

    /** The marking may be a copy. Returns how many moves it has looked at. */
    abstract int takeTurn(int marking, BackwardMail mail);

    /** Gives a marking or copy a turn, unless it was found before. */
    final void find(int marking) {
        if (!found.get(marking)) {
            found.set(marking);
            turns.add(marking);
        }
    }

    /** Has the subscribers of an own marking find their copies. */
    final void announce(int marking, BackwardMail mail) {
        if (marking < markings.ownCount()) {
            markings.forEachSubscriber(marking, (owner, copy) -> mail.send(owner, copy, 0, EMPTY, EMPTY));
        }
    }

    @Override
    void receive(int copy, int layer, int summary, int news) {
        find(copy);
    }

    @Override
    final int pendingCount() {
        return turns.size();
    }

    @Override
    int advance(BackwardMail mail) {
        int steps = STEPS_PER_STEP;
        for (int turn = 0; turn < TURNS_AT_ONCE && turns.size() > 0; turn++) {
            steps += 1 + takeTurn(turns.remove(), mail);
        }
        return steps / STEPS_PER_STEP;
    }

    @Override
    void free() {
        found.free();
        turns.free();
    }
}
