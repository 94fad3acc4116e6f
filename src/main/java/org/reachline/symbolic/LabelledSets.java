package org.reachline.symbolic;

import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.clocks.Sets.UNIT;

import org.reachline.clocks.ClockSets;
import org.reachline.clocks.Prefetch;
import org.reachline.symbolic.marking.MarkingCodec;
import org.reachline.task.MemoryAccount;

/**
 * Sets of a marking's clock values, each {@link ClockSets#label labelled} with its {@link Layout}. Markings share
 * interned sets, and memos answer most questions about those. One thread uses it at a time.
 */
public final class LabelledSets {
    /** A memo may take this much however few the markings are. It suffices for the counts of one group of shards. */
    private static final long SMALL_MEMO_BYTES = 2 << 20;

    private static final long IMAGE_BYTES_PER_ROOT = 16;
    private static final long PAIR_BYTES_PER_ROOT = 4;

    final ClockEffects actions;
    final ManyClocks manyClocks;
    final ShapeMemo images;
    final ShapeMemo counts;
    final MemoPolicy policy = new MemoPolicy();
    private final PairMemo pairs;
    private final ClockSets sets;
    private final Layouts layouts;
    private final MemoryAccount memory;
    private final long[] keys = new long[Prefetch.AT_ONCE];

    LabelledSets(MarkingCodec codec, Effects effects, MemoryAccount memory) {
        this.memory = memory;
        sets = new ClockSets(memory);
        layouts = new Layouts(sets, memory);
        actions = new ClockEffects(sets, layouts, codec, effects, memory);
        manyClocks = new ManyClocks(this, effects, actions, codec.nets());
        images = new ShapeMemo(memory);
        counts = new ShapeMemo(memory);
        pairs = new PairMemo(memory);
    }

    public ClockSets diagrams() {
        return sets;
    }

    public Layouts layouts() {
        return layouts;
    }

    /** Returns the interned union of an interned set and another. Neither is empty. */
    public int union(int one, int other) {
        if (one == other) {
            return one;
        }
        if (!ClockSets.isInterned(other)) {
            return computeUnion(one, other);
        }
        long key = keyOfUnion(one, other);
        long union = pairs.get(key);
        if (union == PairMemo.UNKNOWN) {
            union = computeUnion(one, other);
            pairs.put(key, union);
        }
        return (int) union;
    }

    private int computeUnion(int one, int other) {
        int fitted = fit(other, one);
        return sets.intern(sets.union(fit(one, fitted), fitted));
    }

    /** Does as {@link ClockSets#addNew}. Both sets are interned, and so is the union. The offered one is not empty. */
    public long addNew(int known, int offered) {
        if (known == EMPTY || known == offered) {
            return ClockSets.pair(offered, known == EMPTY ? offered : EMPTY);
        }
        if (!policy.remembers()) {
            return computeAddition(known, offered);
        }
        long key = keyOfAddition(known, offered);
        long added = pairs.get(key);
        if (added == PairMemo.UNKNOWN) {
            added = computeAddition(known, offered);
            added = ClockSets.pair(ClockSets.unionOf(added), sets.intern(ClockSets.newOf(added)));
            pairs.put(key, added);
        }
        return added;
    }

    private long computeAddition(int known, int offered) {
        int fitted = fit(offered, known);
        long added = sets.addNew(fit(known, fitted), fitted);
        int fresh = ClockSets.newOf(added);
        return ClockSets.pair(fresh == EMPTY ? known : sets.intern(ClockSets.unionOf(added)), fresh);
    }

    /** Fetches what {@link #union} will read for some pairs. See {@link Prefetch}. */
    public void prefetchUnions(int[] ones, int[] others, int count) {
        for (int index = 0; index < count; index++) {
            keys[index] = keyOfUnion(ones[index], others[index]);
        }
        pairs.prefetch(keys, count);
    }

    /** Does the same for {@link #addNew}. */
    public void prefetchAdditions(int[] known, int[] offered, int count) {
        int wanted = 0;
        for (int index = 0; index < count; index++) {
            keys[wanted] = keyOfAddition(known[index], offered[index]);
            wanted += -known[index] >>> 31;
        }
        pairs.prefetch(keys, wanted);
    }

    private static long keyOfUnion(int one, int other) {
        return ~keyOfAddition(Math.min(one, other), Math.max(one, other));
    }

    private static long keyOfAddition(int known, int offered) {
        return (long) known << Integer.SIZE | offered;
    }

    /** Frees garbage if there is enough, and tells whether interned sets have moved. There are about so many roots. */
    public boolean collectIfDue(long rootCount, ClockSets.Roots roots) {
        sets.tidy();
        images.adapt(Math.max(SMALL_MEMO_BYTES, IMAGE_BYTES_PER_ROOT * rootCount));
        pairs.adapt(Math.max(SMALL_MEMO_BYTES, PAIR_BYTES_PER_ROOT * rootCount));
        counts.adapt(SMALL_MEMO_BYTES);
        if (!sets.wantsCollection(rootCount)) {
            return false;
        }
        collect(roots);
        return true;
    }

    void collect(ClockSets.Roots roots) {
        if (memory.roomBytes() < memory.heldBytes() / 8) {
            images.shrink();
            counts.shrink();
            pairs.shrink();
        }
        pairs.clear();
        images.beforeCollection(policy.remembers());
        counts.beforeCollection(false);
        sets.collect(keep -> {
            roots.update(keep);
            images.update(keep);
        });
        images.afterCollection();
        counts.afterCollection();
        manyClocks.forgetSets();
    }

    /** Returns the set in which all of some clocks are 0. */
    int zeros(long[] stops) {
        return sets.intern(sets.label(UNIT, layouts.of(stops, new int[stops.length]).id));
    }

    Layout layoutOf(int set) {
        return layouts.get(sets.labelOf(set));
    }

    /** Returns a set in the coarsest layout that can hold another set of its marking too. */
    private int fit(int set, int other) {
        int own = sets.labelOf(set);
        int theirs = sets.labelOf(other);
        if (own == theirs) {
            return set;
        }
        Layouts.Conversion conversion = layouts.join(own, theirs);
        return conversion.joined() == own ? set : convert(sets.unlabel(set), conversion);
    }

    int convert(int unlabelled, Layouts.Conversion conversion) {
        return sets.label(layouts.convert(unlabelled, conversion), conversion.joined());
    }
}
