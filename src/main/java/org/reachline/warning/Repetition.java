package org.reachline.warning;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.reachline.model.Transition;

/** What the structure of a net alone says about which of its transitions can fire for ever. */
public final class Repetition {
    /** Stopping early leaves more transitions in doubt, which is safe. */
    private static final int MOST_ROUNDS = 64;

    private final List<Transition> transitions;
    private final BitSet repeatable;

    private Repetition(List<Transition> transitions, BitSet repeatable) {
        this.transitions = transitions;
        this.repeatable = repeatable;
    }

    /** Returns those that might fire again and again while only the candidates fire. Every such cycle lies within them. */
    public static BitSet among(List<Transition> transitions, IntPredicate candidate) {
        BitSet all = new BitSet();
        all.set(0, transitions.size());
        return among(transitions, all, candidate);
    }

    /** Likewise, where all the candidates are among some transitions. */
    static BitSet among(List<Transition> transitions, BitSet some, IntPredicate candidate) {
        Repetition repetition = new Repetition(transitions, new BitSet());
        some.stream().filter(candidate).forEach(repetition.repeatable::set);
        int rounds = 0;
        while (rounds < MOST_ROUNDS && repetition.dropUnsupplied()) {
            rounds++;
        }
        return repetition.repeatable;
    }

    /** Drops the transitions whose tokens or events the others cannot supply, and tells whether there were any. */
    private boolean dropUnsupplied() {
        BitSet refilled = new BitSet();
        for (int index = repeatable.nextSetBit(0); index >= 0; index = repeatable.nextSetBit(index + 1)) {
            for (Transition.Put put : transitions.get(index).puts()) {
                refilled.set(put.place());
            }
        }
        int before = repeatable.cardinality();
        for (int index = repeatable.nextSetBit(0); index >= 0; index = repeatable.nextSetBit(index + 1)) {
            repeatable.set(index, isSupplied(transitions.get(index), refilled));
        }
        return repeatable.cardinality() < before;
    }

    private boolean isSupplied(Transition transition, BitSet refilled) {
        for (Transition.Take take : transition.takes()) {
            if (!refilled.get(take.place())) {
                return false;
            }
        }
        for (List<Integer> drivers : transition.triggers()) {
            for (int driver : drivers) {
                if (repeatable.get(driver)) {
                    return true;
                }
            }
        }
        return transition.spontaneous();
    }
}
