package org.reachline.states.encoding.kernel;

import com.google.common.math.LongMath;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Invariant;
import org.reachline.model.Switch;
import org.reachline.model.task.Goal;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.semantics.step.Nets;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander.Sighting;
import org.reachline.states.graph.Tally;

/** Expands blocks of one configuration, counts them and watches for its goals. One thread uses it at a time. */
final class ConfigurationExpander {
    /** A block gets fewer states where their successors could take more room than this. */
    private static final long MAX_SUCCESSOR_WORDS = 1 << 22;

    private final Packing packing;
    private final Nets nets;
    private final int configuration;
    private final Kernel kernel;
    private final StateBlock block;
    private final BlockFormulas formulas;
    private final List<Sighting> sightings;

    /** The invariants that are known to hold everywhere, or were found settled. */
    private final BitSet settled;

    private final BitSet exited = new BitSet();
    private boolean deadlocked;
    private boolean switchOnly;

    /** Is null unless a standstill is still sought. */
    private @Nullable StandstillSearch standstills;

    private long states;
    private long edges;

    /** The {@code proven} invariants are not checked. Each goal is added to {@code sightings} when it is first met. */
    ConfigurationExpander(
            Packing packing,
            int configuration,
            Kernel kernel,
            BitSet proven,
            StandstillSearch search,
            List<Sighting> sightings) {
        settled = (BitSet) proven.clone();
        this.configuration = configuration;
        this.kernel = kernel;
        this.sightings = sightings;
        this.packing = packing;
        nets = packing.nets();
        standstills = nets.task().seeksStandstill() ? search : null;
        long mostWords = LongMath.saturatedMultiply(nets.roughEdgeLimit(configuration), packing.words());
        block = new StateBlock(packing.words(), Math.clamp(MAX_SUCCESSOR_WORDS / mostWords, 1, StateBlock.CAPACITY));
        formulas = new BlockFormulas(packing.layout(configuration), block);
    }

    StateBlock block() {
        return block;
    }

    /** Expands the states in its block, if any, and empties it. */
    void flush(StateBuffer out) {
        if (block.size() == 0) {
            return;
        }
        kernel.step(block, out);
        boolean anyStuck = countSteps();
        BitSet switching = takeSwitches(out);
        if (anyStuck) {
            examineStuck(switching);
        }
        checkInvariants();
        states += block.size();
        block.setSize(0);
    }

    Tally tally() {
        return Tally.of(states, edges, kernel.fired().toLongArray(), switchOnly);
    }

    /** Returns whether there is a state that no step leaves. */
    private boolean countSteps() {
        int[] steps = block.edges();
        long sum = 0;
        int negativeIfStuck = 0;
        for (int index = 0, size = block.size(); index < size; index++) {
            sum += steps[index];
            negativeIfStuck |= steps[index] - 1;
        }
        edges += sum;
        return negativeIfStuck < 0;
    }

    /** Returns the states that a switch leaves. */
    private BitSet takeSwitches(StateBuffer out) {
        BitSet switching = new BitSet();
        for (int switchIndex : nets.switchesFrom(configuration)) {
            Switch declaration = nets.switchAt(switchIndex);
            BitSet allowed = formulas.holding(declaration.guard());
            switching.or(allowed);
            edges += allowed.cardinality();
            if (declaration.target() != Switch.OUTSIDE) {
                for (int index = allowed.nextSetBit(0); index >= 0; index = allowed.nextSetBit(index + 1)) {
                    kernel.reconfigure(switchIndex, block, index, out);
                }
            } else if (!allowed.isEmpty() && !exited.get(switchIndex)) {
                exited.set(switchIndex);
                report(Goal.Kind.EXIT, switchIndex, allowed.nextSetBit(0));
            }
        }
        return switching;
    }

    private void examineStuck(BitSet switching) {
        for (int index = 0; index < block.size(); index++) {
            if (block.edges()[index] == 0 && switching.get(index)) {
                switchOnly = true;
                if (standstills != null && standstills.isStandstill(packing.unpack(block, index))) {
                    standstills = null;
                    report(Goal.Kind.STANDSTILL, 0, index);
                }
            } else if (block.edges()[index] == 0 && !deadlocked) {
                deadlocked = true;
                report(Goal.Kind.DEADLOCK, 0, index);
            }
        }
    }

    private void checkInvariants() {
        List<Invariant> invariants = nets.get(configuration).configuration().invariants();
        for (int index = settled.nextClearBit(0); index < invariants.size(); index = settled.nextClearBit(index + 1)) {
            int violating = formulas.holding(invariants.get(index).formula()).nextClearBit(0);
            if (violating < block.size()) {
                settled.set(index);
                report(Goal.Kind.INVARIANT, index, violating);
            }
        }
    }

    private void report(Goal.Kind kind, int index, int state) {
        sightings.add(new Sighting(new Goal(kind, configuration, index), block.origins()[state]));
    }
}
