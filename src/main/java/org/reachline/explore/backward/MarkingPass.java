package org.reachline.explore.backward;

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
        found = new MarkingBits(markings.count(), memory);
        turns = new CircularTurns(markings.count(), memory);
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

    @Override
    void receive(int copy, int layer, int summary, int news) {
        find(copy);
    }

    @Override
    final int pendingCount() {
        return turns.size();
    }

    @Override
    final int advance(BackwardMail mail) {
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
