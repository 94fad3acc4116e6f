package org.reachline.semantics.warning;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.reachline.model.Transition;
import org.reachline.platform.concurrent.Interruption;

/** What the structure of a net alone says about which of its transitions can fire for ever. All places are taken to be bounded, unless they are named as growing. */
public final class Repetition {
    /** Stopping early leaves more transitions in doubt, which is safe. */
    private static final int MOST_ROUNDS = 64;

    private static final int USUAL_ROUNDS = 4;

    private final List<Transition> transitions;
    private final BitSet repeatable;

    private final BitSet growing;

    private Repetition(List<Transition> transitions, BitSet growing, BitSet repeatable) {
        this.transitions = transitions;
        this.growing = growing;
        this.repeatable = repeatable;
    }

    /** Returns those that might fire again and again while only the candidates fire. Every such cycle lies within them. */
    public static BitSet among(List<Transition> transitions, IntPredicate candidate) {
        BitSet all = new BitSet();
        all.set(0, transitions.size());
        return among(transitions, new BitSet(), all, candidate, () -> {});
    }

    /** Likewise, where all the candidates are among some transitions. It tells of each round past the usual few.
     *
     * @param growing places that may be filled without end, so that nothing need take their tokens away
     */
    static BitSet among(
            List<Transition> transitions, BitSet growing, BitSet some, IntPredicate candidate, Runnable onExtraRound) {
        Repetition repetition = new Repetition(transitions, growing, new BitSet());
        some.stream().filter(candidate).forEach(repetition.repeatable::set);
        int rounds = 0;
        while (rounds < MOST_ROUNDS && repetition.dropUnbalanced()) {
            Interruption.poll();
            if (++rounds > USUAL_ROUNDS) {
                onExtraRound.run();
            }
        }
        return repetition.repeatable;
    }

    /** Drops the transitions whose tokens or events the others cannot supply, or whose tokens they cannot take away, and tells whether there were any. */
    private boolean dropUnbalanced() {
        BitSet refilled = new BitSet();
        BitSet drained = (BitSet) growing.clone();
        for (int index = repeatable.nextSetBit(0); index >= 0; index = repeatable.nextSetBit(index + 1)) {
            for (Transition.Put put : transitions.get(index).puts()) {
                refilled.set(put.place());
            }
            for (Transition.Take take : transitions.get(index).takes()) {
                drained.set(take.place());
            }
        }
        int before = repeatable.cardinality();
        for (int index = repeatable.nextSetBit(0); index >= 0; index = repeatable.nextSetBit(index + 1)) {
            Transition transition = transitions.get(index);
            repeatable.set(
                    index,
                    isSupplied(transition, refilled)
                            && transition.puts().stream().allMatch(put -> drained.get(put.place())));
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
