package org.reachline.states.encoding.part;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.semantics.step.StepVisitor;
import org.reachline.semantics.step.Stepper;
import org.reachline.states.encoding.kernel.Packing;
import org.reachline.states.encoding.kernel.Slot;
import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.graph.OutgrownException;

/**
 * Knows the steps that some spontaneous transitions start in a situation, as the table of each part to apply. It asks
 * the general stepper about a situation that it has not met, or has forgotten. Long lists of steps share a fixed room,
 * and those that do not fit are made anew for each state, one step at a time. One thread uses it at a time.
 */
final class StepMemory {
    private static final int MAX_REMEMBERED = 1 << 14;

    /** A transition's first situations are looked up by their numbers, which for most is all of them. */
    private static final int MAX_NUMBERED = 256;

    private static final int SHORT_LIST_BYTES = 1 << 11;

    /** The room for longer lists, which the configurations of a task divide. */
    private static final int LONG_LISTS_BYTES = 1 << 24;

    /** The same for the short ones. They are all forgotten when it is full. */
    private static final int SHORT_LISTS_BYTES = 1 << 25;

    /** What a step takes beside its effects, which are shared. */
    private static final int STEP_BYTES = 24;

    private final Packing packing;
    private final PartTables tables;
    private final Stepper stepper;
    private final BitSet fired = new BitSet();
    private @Nullable Known[] known = new Known[1];
    private final @Nullable Known[][] numbered;
    private final long[] singleKey = new long[2];
    private final Map<LongList, Known> longLists = new HashMap<>();
    private final Map<List<Integer>, Effect> jointEffects = new HashMap<>();
    private final @Nullable Effect[] loneEffects;
    private long roomBytes;
    private long shortBytes;
    private int learned;

    /** One part's share in a step. */
    record Effect(Slot slot, char[] results) {}

    /** The steps of a situation. They are not listed if they are too many: see {@link #visit}. */
    record Known(long[] key, int count, Effect @Nullable [][] steps) {
        private boolean matches(long[] other, int length) {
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
        loneEffects = new Effect[packing.nets().get(configuration).transitionCount()];
        roomBytes = LONG_LISTS_BYTES / packing.nets().size();
        numbered = Arrays.stream(tables.starters())
                .map(starter -> new Known[(int) Math.min(starter.situations().count(), MAX_NUMBERED)])
                .toArray(Known[][]::new);
    }

    /** Returns the transitions that were in a step so far. */
    BitSet fired() {
        return fired;
    }

    /** Returns the steps that start with the transition of a rank, which is feasible in a state of this situation. */
    Known steps(int rank, long situation, StateBlock block, int index) {
        @Nullable Known[] row = numbered[rank];
        Known entry = situation < row.length ? row[(int) situation] : null;
        if (entry == null) {
            singleKey[0] = rank;
            singleKey[1] = situation;
            entry = steps(singleKey, singleKey.length, block, index);
            if (situation < row.length) {
                row[(int) situation] = entry;
            }
        }
        return entry;
    }

    /**
     * Returns the steps that start with some of these transitions, which are feasible in a state.
     *
     * @param key up to {@code length}, each transition's rank and then its situation
     */
    Known steps(long[] key, int length, StateBlock block, int index) {
        int hash = hash(key, length);
        Known entry = known[hash & (known.length - 1)];
        if (entry == null || !entry.matches(key, length)) {
            entry = learn(Arrays.copyOf(key, length), packing.unpack(block, index));
            known[hash & (known.length - 1)] = entry;
        }
        return entry;
    }

    /** Makes each step of a situation anew, for a state of a block that is in it. */
    void visit(Known situation, StateBlock block, int index, Consumer<Effect[]> visitor) {
        stepper.visitStepsOf(starters(situation.key()), packing.unpack(block, index), (_, transitions, count) -> {
            visitor.accept(effects(transitions, count));
            return true;
        });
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
        Known kept = longLists.get(LongList.of(key));
        if (kept != null) {
            return kept;
        }
        Listing listing = new Listing();
        stepper.visitStepsOf(starters(key), state, listing);
        if (!listing.fits()) {
            return new Known(key, listing.count, null);
        }
        Known entry = new Known(key, listing.count, listing.steps.toArray(new Effect[0][]));
        if (listing.bytes > SHORT_LIST_BYTES) {
            roomBytes -= listing.bytes;
            longLists.put(LongList.of(key), entry);
        } else {
            makeRoomForShortList(listing.bytes);
        }
        return entry;
    }

    private void makeRoomForShortList(long bytes) {
        shortBytes += bytes;
        if (shortBytes > SHORT_LISTS_BYTES / packing.nets().size()) {
            Arrays.fill(known, null);
            for (@Nullable Known[] row : numbered) {
                Arrays.fill(row, null);
            }
            shortBytes = bytes;
        }
    }

    /** Counts steps, and lists them for as long as they fit. */
    private final class Listing implements StepVisitor {
        private final List<Effect[]> steps = new ArrayList<>();
        private int count;
        private long bytes;

        @Override
        public boolean step(long wait, int[] transitions, int size) {
            StateBlock.checkEdges(++count);
            if (fits()) {
                steps.add(effects(transitions, size));
                bytes += STEP_BYTES + (long) Integer.BYTES * steps.getLast().length;
            }
            return true;
        }

        boolean fits() {
            return bytes <= Math.max(SHORT_LIST_BYTES, roomBytes);
        }
    }

    private int[] starters(long[] key) {
        int[] starters = new int[key.length / 2];
        Arrays.setAll(starters, index -> tables.ranking().starter((int) key[2 * index]));
        return starters;
    }

    private Effect[] effects(int[] transitions, int count) {
        // Each has its part in the high half, and its transition in the low half.
        long[] members = new long[count];
        for (int index = 0; index < count; index++) {
            fired.set(transitions[index]);
            members[index] = (long) tables.layout().ownerOf(transitions[index]) << Integer.SIZE | transitions[index];
        }
        Arrays.sort(members);
        Effect[] effects = new Effect[count];
        int parts = 0;
        for (int from = 0, to = 1; from < count; to++) {
            if (to == count || members[to] >> Integer.SIZE != members[from] >> Integer.SIZE) {
                effects[parts++] = to - from == 1 ? loneEffect((int) members[from]) : jointEffect(members, from, to);
                from = to;
            }
        }
        return parts == count ? effects : Arrays.copyOf(effects, parts);
    }

    private Effect loneEffect(int transition) {
        Effect effect = loneEffects[transition];
        if (effect == null) {
            effect = effect(List.of(transition));
            loneEffects[transition] = effect;
        }
        return effect;
    }

    private Effect jointEffect(long[] members, int from, int to) {
        List<Integer> share = new ArrayList<>(to - from);
        for (int index = from; index < to; index++) {
            share.add((int) members[index]);
        }
        return jointEffects.computeIfAbsent(share, this::effect);
    }

    private Effect effect(List<Integer> share) {
        PartLayout layout = tables.layout();
        int part = layout.ownerOf(share.getFirst());
        return new Effect(
                layout.slot(part),
                requireNonNull(layout.parts().get(part).effects().get(share), "a space lacks a move"));
    }
}
