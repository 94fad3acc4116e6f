package org.reachline.encoding.kernel;

import java.util.BitSet;
import java.util.List;
import org.reachline.encoding.step.Nets;
import org.reachline.graph.Expander.Sighting;
import org.reachline.graph.StateBuffer;
import org.reachline.graph.Tally;
import org.reachline.model.Invariant;
import org.reachline.model.Switch;
import org.reachline.task.Goal;

/** Expands blocks of one configuration, counts them and watches for its goals. One thread uses it at a time. */
final class ConfigurationExpander {
    private final Nets nets;
    private final int configuration;
    private final Kernel kernel;
    private final Block block;
    private final BlockFormulas formulas;
    private final List<Sighting> sightings;

    /** The invariants that are known to hold everywhere, or were found settled. */
    private final BitSet settled;

    private final BitSet exited = new BitSet();
    private boolean deadlocked;
    private boolean switchOnly;
    private long states;
    private long edges;

    /** The {@code proven} invariants are not checked. Each goal is added to {@code sightings} when it is first met. */
    ConfigurationExpander(Packing packing, int configuration, Kernel kernel, BitSet proven, List<Sighting> sightings) {
        settled = (BitSet) proven.clone();
        this.configuration = configuration;
        this.kernel = kernel;
        this.sightings = sightings;
        nets = packing.nets();
        block = new Block(packing.words());
        formulas = new BlockFormulas(packing.layout(configuration), block);
    }

    Block block() {
        return block;
    }

    /** Expands the states in its block, if any, and empties it. */
    void flush(StateBuffer out) {
        if (block.size() == 0) {
            return;
        }
        kernel.step(block, out);
        long stuck = countSteps();
        long switching = takeSwitches(out);
        switchOnly |= (stuck & switching) != 0;
        if (!deadlocked && (stuck & ~switching) != 0) {
            deadlocked = true;
            report(Goal.Kind.DEADLOCK, 0, stuck & ~switching);
        }
        checkInvariants();
        states += block.size();
        block.setSize(0);
    }

    Tally tally() {
        return new Tally(states, edges, kernel.fired().toLongArray(), switchOnly);
    }

    /** Returns the states that no step leaves. */
    private long countSteps() {
        int[] steps = block.edges();
        long stuck = 0;
        long sum = 0;
        for (int index = 0; index < block.size(); index++) {
            sum += steps[index];
            stuck |= (long) ((steps[index] - 1) >>> (Integer.SIZE - 1)) << index;
        }
        edges += sum;
        return stuck;
    }

    /** Returns the states that a switch leaves. */
    private long takeSwitches(StateBuffer out) {
        long switching = 0;
        for (int switchIndex : nets.switchesFrom(configuration)) {
            Switch declaration = nets.switchAt(switchIndex);
            long allowed = formulas.holding(declaration.guard(), block.all());
            switching |= allowed;
            if (declaration.target() != Switch.OUTSIDE) {
                for (long rest = allowed; rest != 0; rest &= rest - 1) {
                    edges += kernel.reconfigure(switchIndex, block, Long.numberOfTrailingZeros(rest), out);
                }
            } else if (allowed != 0) {
                edges += Long.bitCount(allowed);
                if (!exited.get(switchIndex)) {
                    exited.set(switchIndex);
                    report(Goal.Kind.EXIT, switchIndex, allowed);
                }
            }
        }
        return switching;
    }

    private void checkInvariants() {
        List<Invariant> invariants = nets.get(configuration).configuration().invariants();
        for (int index = settled.nextClearBit(0); index < invariants.size(); index = settled.nextClearBit(index + 1)) {
            long violating =
                    block.all() & ~formulas.holding(invariants.get(index).formula(), block.all());
            if (violating != 0) {
                settled.set(index);
                report(Goal.Kind.INVARIANT, index, violating);
            }
        }
    }

    private void report(Goal.Kind kind, int index, long meeting) {
        int origin = block.origins()[Long.numberOfTrailingZeros(meeting)];
        sightings.add(new Sighting(new Goal(kind, configuration, index), origin));
    }
}
