package org.reachline.explore.backward;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.states.symbolic.marking.Condition;
import org.reachline.states.symbolic.marking.MarkingBlock;
import org.reachline.states.symbolic.marking.MarkingCodec;

/** Tells which own markings satisfy the formula of their configuration. It tests 64 at once, as a sweep will ask for those. */
final class MarkingTest {
    private final OwnMarkings markings;
    private final Condition[] conditions;
    private final MarkingBlock block = new MarkingBlock();
    private int testedWord = -1;
    private long holding;

    MarkingTest(List<Formula> formulas, MarkingCodec codec, OwnMarkings markings) {
        this.markings = markings;
        conditions = new Condition[formulas.size()];
        Arrays.setAll(conditions, index -> Condition.of(formulas.get(index), codec.fields(index)));
    }

    /** Returns the test whether an urgent switch is open. */
    static MarkingTest ofUrgency(GraphPass.Ground ground) {
        Model model = ground.model();
        return new MarkingTest(
                StateFormula.opening(model, index -> model.switches().get(index).urgent())
                        .formulas(),
                ground.graph().codec(),
                ground.markings().own);
    }

    boolean holdsIn(int marking) {
        return (wordOf(marking) >>> marking & 1) != 0;
    }

    /** Returns the word of {@link MarkingBits} that has a marking's bit. */
    int wordOf(int marking) {
        if (marking / Long.SIZE != testedWord) {
            testedWord = marking / Long.SIZE;
            holding = test(testedWord);
        }
        return (int) (holding >>> (marking & Integer.SIZE));
    }

    /** Returns a bit for each of 64 markings, from so many times 64 on. */
    private long test(int word) {
        long bits = 0;
        block.markings = markings.cells();
        int limit = (int) Math.min(markings.count, (word + 1L) * Long.SIZE);
        for (int first = word * Long.SIZE; first < limit; first += block.size) {
            int configuration = markings.configurationOf(first);
            block.size = Math.min(limit, markings.limitOf(configuration)) - first;
            for (int index = 0; index < block.size; index++) {
                block.starts[index] = (first + index) * markings.words;
            }
            bits |= conditions[configuration].holdsIn(block) << first;
        }
        // The array may be swapped out.
        block.markings = IntArrays.EMPTY_ARRAY;
        return bits;
    }
}
