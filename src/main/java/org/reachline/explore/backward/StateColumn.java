package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.symbolic.MovePreimages.EVERYTHING;

import java.util.Arrays;
import org.reachline.states.clocks.ClockSets;

/**
 * One owner's part of a set of states: for each own marking, a part of its visited set. Most sets have all or none of each
 * marking's states, and then take only a bit for it. One thread uses it at a time.
 */
final class StateColumn {
    /** The markings of which it has some states. */
    final MarkingBits present;

    private final OwnMarkings markings;
    private final ClockSets clockSets;

    /** The states of those that it has only in part. It is empty until there is one. */
    private final SetColumn parts;

    /** It begins empty. */
    StateColumn(OwnMarkings markings, Columns columns) {
        this.markings = markings;
        clockSets = columns.clockSets;
        parts = new SetColumn(0, columns);
        present = new MarkingBits(markings.count, columns);
    }

    static StateColumn ofAll(OwnMarkings markings, Columns columns) {
        StateColumn all = new StateColumn(markings, columns);
        Arrays.fill(all.present.words.cellsToChange(), -1);
        all.present.words.set(markings.count / Integer.SIZE, (1 << markings.count) - 1);
        return all;
    }

    int get(int marking) {
        return !has(marking)
                ? EMPTY
                : hasParts() && !parts.isEmpty(marking) ? parts.get(marking) : markings.visited.get(marking);
    }

    boolean has(int marking) {
        return present.get(marking);
    }

    boolean hasAllOf(int marking) {
        return has(marking) && (!hasParts() || parts.isEmpty(marking));
    }

    /** Whether it has some marking only in part. */
    boolean hasParts() {
        return parts.size() > 0;
    }

    boolean isEmpty() {
        return present.nextFrom(0) >= markings.count;
    }

    /** Gives a marking its states, which are interned, or {@link org.reachline.states.symbolic.MovePreimages#EVERYTHING}. */
    void put(int marking, int states) {
        if (states != EMPTY) {
            present.set(marking);
            if (states != EVERYTHING && !clockSets.isAll(states, markings.visited.get(marking))) {
                if (!hasParts()) {
                    parts.extendTo(markings.count);
                }
                parts.set(marking, states);
            }
        }
    }

    void free() {
        present.free();
        parts.free();
    }
}
