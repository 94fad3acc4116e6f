package org.reachline.encoding.part;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.reachline.encoding.kernel.Block;
import org.reachline.encoding.kernel.Frame;
import org.reachline.encoding.kernel.Packing;
import org.reachline.encoding.kernel.Slot;
import org.reachline.encoding.step.Stepper;
import org.reachline.graph.OutgrownException;
import org.reachline.graph.StateBuffer;
import org.reachline.model.State;

/**
 * Fires the steps in which a transition may force others. It asks the general stepper once for each situation that it
 * meets, and remembers which table of which part to apply. One thread uses it at a time.
 */
final class Cascades {
    private static final int MAX_REMEMBERED = 1 << 14;

    private final Packing packing;
    private final PartTables tables;
    private final Stepper stepper;
    private final long hintMask;
    private final Known[][] known;
    private final BitSet fired = new BitSet();

    /** One part's share in a step. */
    private record Effect(Slot slot, char[] results) {}

    private record Known(long situation, Effect[][] steps) {}

    Cascades(Packing packing, int configuration, PartTables tables) {
        this.packing = packing;
        this.tables = tables;
        stepper = new Stepper(packing.nets().get(configuration));
        hintMask = packing.frame().hintMask();
        known = new Known[tables.starters().length][0];
    }

    /** Returns the transitions that were in a step so far. */
    BitSet fired() {
        return fired;
    }

    /** Appends the results of the steps that a feasible transition starts with no wait, and returns their number. */
    int fire(int rank, Block block, int index, StateBuffer out) {
        PartTables.Starter starter = tables.starters()[rank];
        long situation = starter.situations().of(block, index);
        Known[] cache = known[rank];
        Known entry = cache.length == 0 ? null : cache[(int) situation & (cache.length - 1)];
        if (entry == null || entry.situation() != situation) {
            entry = learn(rank, situation, packing.unpack(block, index));
        }
        for (Effect[] step : entry.steps()) {
            int start = out.length();
            long[] successors = out.reserve(block.words());
            block.copy(index, successors, start);
            successors[start] = (successors[start] & ~hintMask) | starter.hint();
            for (Effect effect : step) {
                long before = effect.slot().read(successors, start);
                char after = effect.results()[(int) before];
                if (after == Part.OUTGROWN) {
                    throw new OutgrownException(packing.unpack(block, index));
                }
                successors[start + effect.slot().word()] ^=
                        (before ^ after) << effect.slot().shift();
            }
            out.setLength(start + block.words());
        }
        return entry.steps().length;
    }

    private Known learn(int rank, long situation, State state) {
        PartTables.Starter starter = tables.starters()[rank];
        List<Effect[]> steps = new ArrayList<>();
        stepper.visitStepsOf(starter.transition(), state, (_, transitions, count) -> {
            Block.checkEdges(steps.size() + 1);
            steps.add(effects(Arrays.copyOf(transitions, count)));
            return true;
        });
        if (known[rank].length == 0) {
            known[rank] =
                    new Known[1 << Frame.bitsFor(Math.min(starter.situations().count(), MAX_REMEMBERED) - 1)];
        }
        Known entry = new Known(situation, steps.toArray(new Effect[0][]));
        known[rank][(int) situation & (known[rank].length - 1)] = entry;
        return entry;
    }

    private Effect[] effects(int[] step) {
        PartLayout layout = tables.layout();
        SortedMap<Integer, List<Integer>> shares = new TreeMap<>();
        Arrays.sort(step);
        for (int transition : step) {
            fired.set(transition);
            shares.computeIfAbsent(layout.ownerOf(transition), _ -> new ArrayList<>())
                    .add(transition);
        }
        List<Effect> effects = new ArrayList<>();
        shares.forEach((part, share) -> effects.add(new Effect(
                layout.slot(part),
                requireNonNull(layout.parts().get(part).effects().get(share), "a space lacks a move"))));
        return effects.toArray(new Effect[0]);
    }
}
