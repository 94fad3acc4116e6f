package org.reachline.states.encoding.field;

import java.util.BitSet;
import org.reachline.model.State;
import org.reachline.semantics.step.Stepper;
import org.reachline.states.encoding.kernel.BitLayout;
import org.reachline.states.encoding.kernel.Kernel;
import org.reachline.states.encoding.kernel.Packing;
import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.StateBuffer;

/** Expands any configuration by unpacking each state and packing each successor. One thread uses it at a time. */
final class GeneralKernel implements Kernel {
    /** With this many steps, a state is held to the limit before the rest take any room. */
    private static final int MANY_STEPS = 1 << 18;

    private final Packing packing;
    private final BitLayout layout;
    private final Stepper stepper;
    private final StepFilter filter;
    private final long[] packed;
    private final State source;
    private final State target;
    private final BitSet fired = new BitSet();

    GeneralKernel(Packing packing, int configuration, StepFilter filter) {
        this.filter = filter;
        packed = new long[packing.words()];
        this.packing = packing;
        layout = packing.layout(configuration);
        stepper = new Stepper(packing.nets().get(configuration));
        source = packing.nets().declared(configuration);
        target = packing.nets().declared(configuration);
    }

    @Override
    public void step(StateBlock block, StateBuffer out) {
        for (int index = 0; index < block.size(); index++) {
            step(block, index, out);
        }
    }

    @Override
    public void reconfigure(int switchIndex, StateBlock block, int index, StateBuffer out) {
        UnpackedSwitches.reconfigure(packing, switchIndex, block, index, out);
    }

    @Override
    public BitSet fired() {
        return fired;
    }

    private void step(StateBlock block, int index, StateBuffer out) {
        block.copy(index, packed, 0);
        layout.unpack(packed, 0, source);
        int sourceHint = (int) (packed[0] & packing.frame().hintMask());
        int[] edges = block.edges();
        edges[index] = 0;
        stepper.visitSteps(source, (_, transitions, count) -> {
            if (++edges[index] == MANY_STEPS) {
                checkEdges();
            }
            for (int member = 0; member < count; member++) {
                fired.set(transitions[member]);
            }
            int hint = filter.hintFor(sourceHint, transitions[0]);
            if (hint == StepFilter.SKIP) {
                return true;
            }
            stepper.fire(source, 0, transitions, count, target);
            if (!packing.append(target, hint, out)) {
                throw new OutgrownException(packing.unpack(block, index));
            }
            out.relieveIfCrowded(packed.length);
            return true;
        });
    }

    private void checkEdges() {
        long[] edges = {0};
        new Stepper(packing.nets().get(source.configuration())).visitSteps(source, (_, _, _) -> {
            StateBlock.checkEdges(++edges[0]);
            return true;
        });
    }
}
