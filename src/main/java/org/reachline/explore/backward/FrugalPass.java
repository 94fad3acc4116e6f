package org.reachline.explore.backward;

import org.reachline.property.MoveFilter;

/**
 * A pass in which a change to a marking gives turns to the markings that lead to it. If there is no room for the lists of those, it <i>polls</i>
 * instead: all get another turn, for as long as any changes. That halves the memory for the moves, and suits only a shallow search.
 */
abstract class FrugalPass extends MarkingPass {
    /** After so many turns for each marking it makes the lists after all, or fails for lack of memory. */
    private static final int MOST_POLLS_PER_MARKING = 200;

    /** The markings that may change, unless they are found. */
    final StateColumn within;

    private long pollsLeft;
    private boolean changed;

    FrugalPass(Ground ground, StateColumn within, MoveFilter filter) {
        super(ground, filter);
        this.within = within;
        pollsLeft = markings.canListEntering() ? 0 : (long) MOST_POLLS_PER_MARKING * markings.count();
    }

    /** Gives turns to the markings that a change to a marking or copy bears on, and returns how many moves it has looked at. */
    final int wakeSources(int marking) {
        if (pollsLeft > 0) {
            changed = true;
            return 0;
        }
        LinkLists entering = markings.entering();
        for (int move = entering.first(marking); move < entering.limit(marking); move++) {
            int source = entering.end(move);
            if (takes(entering.label(move)) && !found.get(source) && within.has(source)) {
                turns.add(source);
            }
        }
        return entering.countOf(marking);
    }

    @Override
    final int advance(BackwardMail mail) {
        int steps = super.advance(mail);
        if (changed && turns.size() == 0) {
            changed = false;
            turns.addAll(within.present, found);
            pollsLeft -= (long) turns.size() + found.words.size() / 2;
            steps += found.words.size() / 2;
        }
        return steps;
    }
}
