package org.reachline.states.symbolic.marking;

import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;

/**
 * Chooses {@link Regions} from the moves of a walk. Their weights are a place invariant, modulo 1, of all but the rarest
 * moves, and as random as that allows. Take a bottling line whose rolls have 241 labels. The labels that are left and the
 * bottles that are in the line have the same sum, modulo 241, until a full pallet leaves. One thread uses it at a time.
 */
public final class RegionFinder {
    private static final int NEVER_RARE = Integer.MAX_VALUE;

    private static final int BYTES_PER_EFFECT = 128;
    private static final int BYTES_PER_ROW = 96;
    private static final int BYTES_PER_ENTRY = 48;

    private final MemoryAccount memory;
    private final PlaceOrder order;
    private final int classes;

    /** Counts the moves by their effect, which lists a class and the change of its tokens in turn. */
    private final Map<IntArrayList, Integer> effects = new LinkedHashMap<>();

    /** By class, how many tokens the walk has taken or put. */
    private final long[] changes;

    private int moves;

    /** What it holds is taken from an account, which its caller closes. */
    public RegionFinder(PlaceOrder order, MemoryAccount memory) {
        this.memory = memory;
        this.order = order;
        classes = order.classLimit();
        changes = new long[classes];
    }

    /** Takes the next move of the walk. */
    public void add(State source, State target) {
        IntArrayList effect = effectOf(source, target);
        for (int at = 0; at < effect.size(); at += 2) {
            changes[effect.getInt(at)] += Math.abs(effect.getInt(at + 1));
        }
        effects.merge(charged(effect), 1, Integer::sum);
        moves++;
    }

    /** Takes another move, after all of the walk's. If the walk has done without it, it will stay within a region. */
    public void addOther(State source, State target) {
        effects.putIfAbsent(charged(effectOf(source, target)), NEVER_RARE);
    }

    /** Returns regions whose weights, and each counter's high bits, change in at most one of so many moves of the walk. */
    public Regions find(int movesPerChange) {
        long[] weights;
        try (MemoryAccount forRows = memory.newAccount()) {
            @Nullable Int2LongSortedMap[] rows = new Int2LongSortedMap[classes];
            long rare = 0;
            for (Map.Entry<IntArrayList, Integer> effect : effects.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .toList()) {
                rare += effect.getValue();
                if (rare > moves / movesPerChange) {
                    addRow(rows, effect.getKey(), forRows);
                }
            }
            weights = solve(rows);
        }
        int[] shifts = Arrays.stream(changes)
                .mapToInt(change ->
                        Math.min(Integer.SIZE - 1, Fields.bitsFor(change * movesPerChange / Math.max(1, moves))))
                .toArray();
        return new Regions(weights, shifts, new int[0], new int[0]);
    }

    /**
     * Adds an effect to a matrix in echelon form, by Euclid's algorithm on whole rows. A row lies at the index of its first
     * number that is not 0. Should a number overflow, the regions will only be worse.
     */
    private static void addRow(@Nullable Int2LongSortedMap[] rows, IntArrayList effect, MemoryAccount forRows) {
        Int2LongSortedMap row = new Int2LongAVLTreeMap();
        for (int at = 0; at < effect.size(); at += 2) {
            row.put(effect.getInt(at), effect.getInt(at + 1));
        }
        while (!row.isEmpty()) {
            Interruption.poll();
            int column = row.firstIntKey();
            Int2LongSortedMap pivot = rows[column];
            if (pivot != null) {
                subtract(row, row.get(column) / pivot.get(column), pivot);
            }
            if (row.containsKey(column)) {
                forRows.take(bytesOf(row));
                rows[column] = row;
                if (pivot == null) {
                    return;
                }
                forRows.giveBack(bytesOf(pivot));
                row = pivot;
            }
        }
    }

    /** A row has no entry for a 0. */
    private static void subtract(Int2LongSortedMap row, long times, Int2LongSortedMap other) {
        for (Int2LongMap.Entry entry : other.int2LongEntrySet()) {
            long left = row.get(entry.getIntKey()) - times * entry.getLongValue();
            if (left == 0) {
                row.remove(entry.getIntKey());
            } else {
                row.put(entry.getIntKey(), left);
            }
        }
    }

    private static long bytesOf(Int2LongSortedMap row) {
        return BYTES_PER_ROW + (long) BYTES_PER_ENTRY * row.size();
    }

    private IntArrayList charged(IntArrayList effect) {
        if (!effects.containsKey(effect)) {
            memory.take(BYTES_PER_EFFECT + (long) Integer.BYTES * effect.elements().length);
        }
        return effect;
    }

    /** Returns weights under which each row changes the sum by a whole number. Those that the rows leave free are random. */
    private long[] solve(@Nullable Int2LongSortedMap[] rows) {
        long[] weights = new SplittableRandom(0).longs(classes).toArray();
        for (int column = classes - 1; column >= 0; column--) {
            Int2LongSortedMap row = rows[column];
            if (row != null) {
                long rest = 0;
                for (Int2LongMap.Entry entry : row.tailMap(column + 1).int2LongEntrySet()) {
                    rest += entry.getLongValue() * weights[entry.getIntKey()];
                }
                weights[column] = BigInteger.ONE
                        .shiftLeft(Long.SIZE)
                        .subtract(BigInteger.valueOf(rest))
                        .divide(BigInteger.valueOf(row.get(column)))
                        .longValue();
            }
        }
        return weights;
    }

    private IntArrayList effectOf(State source, State target) {
        int[] byClass = new int[classes];
        addTokens(target, 1, byClass);
        addTokens(source, -1, byClass);
        IntArrayList effect = new IntArrayList();
        for (int placeClass = 0; placeClass < classes; placeClass++) {
            if (byClass[placeClass] != 0) {
                effect.add(placeClass);
                effect.add(byClass[placeClass]);
            }
        }
        return effect;
    }

    private void addTokens(State state, int sign, int[] byClass) {
        for (int place = 0; place < state.marking().length; place++) {
            byClass[order.classOf(state.configuration(), place)] += sign * state.marking()[place];
        }
    }
}
