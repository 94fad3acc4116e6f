package org.reachline.explore.backward;

import java.util.BitSet;
import java.util.List;
import org.reachline.explore.shard.FiredTransitions;
import org.reachline.explore.shard.SetOrder;
import org.reachline.property.MoveFilter;

/** Answers {@link SetOrder.Fired}. Its turns only find the copies of the set's markings. */
final class InnerStepsPass extends MarkingPass {
    private final StateColumn set;
    private final BitSet inner = new BitSet();

    InnerStepsPass(Ground ground, StateColumn set, MoveFilter steps) {
        super(ground, steps);
        this.set = set;
    }

    @Override
    void begin(int marking) {
        if (set.has(marking)) {
            find(marking);
        }
    }

    @Override
    int takeTurn(int marking, BackwardMail mail) {
        announce(marking, mail);
        return 0;
    }

    /** Is called for each own marking, once the pass is over. */
    void collect(int marking) {
        LinkLists leaving = markings.leaving();
        for (int move = leaving.first(marking); set.has(marking) && move < leaving.limit(marking); move++) {
            if (found.get(leaving.end(move))) {
                inner.set(leaving.label(move));
            }
        }
    }

    List<SetOrder.Answer> answers() {
        FiredTransitions fired = new FiredTransitions();
        for (int marking = set.present.nextFrom(0); marking < markings.ownCount(); ) {
            int configuration = markings.own.configurationOf(marking);
            fired.addConfiguration(configuration);
            marking = set.present.nextFrom(markings.own.limitOf(configuration));
        }
        inner.andNot(barred);
        inner.stream().forEach(label -> fired.addStep(labels.configurationOf(label), labels.transitionsOf(label)));
        return fired.answers();
    }
}
