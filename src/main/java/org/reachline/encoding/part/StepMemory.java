package org.reachline.encoding.part;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.reachline.encoding.kernel.Packing;
import org.reachline.encoding.kernel.Slot;
import org.reachline.encoding.kernel.StateBlock;
import org.reachline.graph.OutgrownException;
import org.reachline.model.State;
import org.reachline.semantics.Stepper;

/**
 * Knows the steps that some spontaneous transitions start in a situation, as the table of each part to apply. It asks
 * the general stepper about a situation that it has not met, or has forgotten. One thread uses it at a time.
 */
final class StepMemory {
    private static final int MAX_REMEMBERED = 1 << 14;

    /** A transition's first situations are looked up by their numbers, which for most is all of them. */
    private static final int MAX_NUMBERED = 256;

    private final Packing packing;
    private final PartTables tables;
    private final Stepper stepper;
    private final BitSet fired = new BitSet();
    private @Nullable Known[] known = new Known[1];
    private final @Nullable Known[][] numbered;
    private final long[] singleKey = new long[2];
    private int learned;

    /** One part's share in a step. */
    record Effect(Slot slot, char[] results) {}

    private record Known(long[] key, Effect[][] steps) {
        boolean matches(long[] other, int length) {
            long difference = key.length ^ length;
            for (int index = 0; index < Math.min(key.length, length); index++) {
                difference |= key[index] ^ other[index];
            }
            return difference == 0;
        }
    }

    StepMemory(Packing packing, int configuration, PartTables tables) {
        this.packing = packing;
        this.tables = tables;
        stepper = new Stepper(packing.nets().get(configuration));
        numbered = Arrays.stream(tables.starters())
                .map(starter -> new Known[(int) Math.min(starter.situations().count(), MAX_NUMBERED)])
                .toArray(Known[][]::new);
    }

    /** Returns the transitions that were in a step so far. */
    BitSet fired() {
        return fired;
    }

    /** Returns the steps that start with the transition of a rank, which is feasible in a state of this situation. */
    Effect[][] steps(int rank, long situation, StateBlock block, int index) {
        @Nullable Known[] row = numbered[rank];
        Known entry = situation < row.length ? row[(int) situation] : null;
        if (entry == null) {
            singleKey[0] = rank;
            singleKey[1] = situation;
            entry = recall(singleKey, singleKey.length, block, index);
            if (situation < row.length) {
                row[(int) situation] = entry;
            }
        }
        return entry.steps();
    }

    /**
     * Returns the steps that start with some of these transitions, which are feasible in a state.
     *
     * @param key up to {@code length}, each transition's rank and then its situation
     */
    Effect[][] steps(long[] key, int length, StateBlock block, int index) {
        return recall(key, length, block, index).steps();
    }

    private Known recall(long[] key, int length, StateBlock block, int index) {
        int hash = hash(key, length);
        Known entry = known[hash & (known.length - 1)];
        if (entry == null || !entry.matches(key, length)) {
            entry = learn(Arrays.copyOf(key, length), packing.unpack(block, index));
            known[hash & (known.length - 1)] = entry;
        }
        return entry;
    }

    /** Flips the bits that a step changes in a state of a block, in the words at {@code words[start]}. */
    void apply(Effect[] step, StateBlock block, int index, long[] words, int start) {
        for (Effect effect : step) {
            long before = block.read(effect.slot(), index);
            char after = effect.results()[(int) before];
            if (after == Part.OUTGROWN) {
                throw new OutgrownException(packing.unpack(block, index));
            }
            words[start + effect.slot().word()] ^=
                    (before ^ after) << effect.slot().shift();
        }
    }

    private static int hash(long[] key, int length) {
        long hash = 0;
        for (int index = 0; index < length; index++) {
            hash = Long.rotateLeft((hash + key[index]) * 0x9E3779B97F4A7C15L, Integer.SIZE);
        }
        return (int) hash;
    }

    private Known learn(long[] key, State state) {
        // Two situations that keep evicting each other also make it grow, until they part.
        if (++learned > known.length / 4 && known.length < MAX_REMEMBERED) {
            known = new Known[4 * known.length];
            learned = 0;
        }
        int[] starters = new int[key.length / 2];
        Arrays.setAll(starters, index -> tables.ranking().starter((int) key[2 * index]));
        List<Effect[]> steps = new ArrayList<>();
        stepper.visitStepsOf(starters, state, (_, transitions, count) -> {
            StateBlock.checkEdges(steps.size() + 1);
            steps.add(effects(Arrays.copyOf(transitions, count)));
            return true;
        });
        return new Known(key, steps.toArray(new Effect[0][]));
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
