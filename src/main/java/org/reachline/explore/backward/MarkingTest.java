package org.reachline.explore.backward;

import java.util.Arrays;
import java.util.List;
import org.reachline.model.Formula;
import org.reachline.states.symbolic.marking.Condition;
import org.reachline.states.symbolic.marking.MarkingBlock;
import org.reachline.states.symbolic.marking.MarkingCodec;

/** Tells which own markings satisfy the formula of their configuration. It tests the next few with each, as a sweep will ask for those. */
final class MarkingTest {
    private final MarkingGraph markings;
    private final Condition[] conditions;
    private final MarkingBlock block = new MarkingBlock();

    /** The first marking of the block. */
    private int first;

    private long holding;

    MarkingTest(List<Formula> formulas, MarkingCodec codec, MarkingGraph markings) {
        this.markings = markings;
        conditions = new Condition[formulas.size()];
        Arrays.setAll(conditions, index -> Condition.of(formulas.get(index), codec.fields(index)));
    }

    boolean holdsIn(int marking) {
        if (marking < first || marking >= first + block.size) {
            testFrom(marking);
        }
        return (holding >>> (marking - first) & 1) != 0;
    }

    private void testFrom(int marking) {
        first = marking;
        int configuration = markings.configurationOf(first);
        int most = Math.min(markings.ownCount() - first, MarkingBlock.CAPACITY);
        block.markings = markings.markings();
        for (block.size = 0;
                block.size < most && markings.configurationOf(first + block.size) == configuration;
                block.size++) {
            block.starts[block.size] = (first + block.size) * markings.words;
        }
        holding = conditions[configuration].holdsIn(block);
    }
}
