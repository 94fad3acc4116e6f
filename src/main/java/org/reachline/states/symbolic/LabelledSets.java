package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Crew;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.DiagramSets;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.part.ZonePiece;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.zones.ZoneStore;

/**
 * Sets of a marking's clock values, each labelled with its {@link ClockLayout}. Markings share
 * interned sets, and memos answer most questions about those. One thread uses it at a time.
 *
 * <p>Each helper of its {@link #crew} has a <i>sibling</i>, with the same interned sets and layouts, and memos of its own.
 */
public final class LabelledSets {
    /** A memo may take this much however few the markings are. It suffices for the counts of one group of shards. */
    private static final long SMALL_MEMO_BYTES = 2 << 20;

    private static final long NEGLIGIBLE_MEMO_BYTES = 64 << 10;
    private static final long NEGLIGIBLE_PLAN_BYTES = 1 << 20;
    private static final long IMAGE_BYTES_PER_ROOT = 16;
    private static final long PAIR_BYTES_PER_ROOT = 4;

    final SetKind kind;
    final ShapeMemo images;
    final ShapeMemo counts;
    final MemoPolicy policy = new MemoPolicy();
    private final Family family;
    private final PairMemo pairs;
    private final ClockSets sets;
    private final ClockLayouts layouts;
    private final MemoryAccount memory;
    private final long[] keys = new long[Prefetch.AT_ONCE];

    // These are by the position of an addition among those that are computed together.
    private final int[] operands = new int[2 * Prefetch.AT_ONCE];
    private final int[] positions = new int[Prefetch.AT_ONCE];
    private final int[] freshSets = new int[Prefetch.AT_ONCE];
    private final long[] additions = new long[Prefetch.AT_ONCE];

    /** What siblings have in common. There is one of them for each member of the crew, in the same order. */
    private record Family(Instances<ClockLayout> layouts, List<LabelledSets> siblings, Crew crew) {}

    /** It becomes a sibling of {@code first}, if there is one. */
    LabelledSets(
            MarkingCodec codec,
            ClockSetKind held,
            Effects effects,
            @Nullable LabelledSets first,
            MemoryAccount memory) {
        this.memory = memory;
        family = first == null ? new Family(new Instances<>(memory), new ArrayList<>(), new Crew()) : first.family;
        layouts = new ClockLayouts(family.layouts());
        SetKind.Setting setting = new SetKind.Setting(codec, effects, layouts, memory);
        kind = first != null
                ? first.kind.newSibling(setting)
                : held == ClockSetKind.DIAGRAMS ? new DiagramKind(setting) : new ZoneKind(setting);
        sets = kind.store();
        images = new ShapeMemo(memory);
        counts = new ShapeMemo(memory);
        pairs = new PairMemo(memory);
        family.siblings().add(this);
        crew().resize(family.siblings().size());
    }

    /** Returns the threads of it and its siblings. */
    public Crew crew() {
        return family.crew();
    }

    /** Ends the latest sibling and its thread. */
    public void dropSibling() {
        family.siblings().removeLast().sets.leave();
        crew().resize(family.siblings().size());
    }

    /** Says after how many new questions it asks whether its memos pay. */
    public void weighMemosAfter(long misses) {
        policy.tellingMisses = misses;
    }

    public ClockSets store() {
        return sets;
    }

    public boolean areDiagrams() {
        return kind instanceof DiagramKind;
    }

    /** They {@link #areDiagrams}. */
    public DiagramSets diagrams() {
        return diagramKind().sets;
    }

    DiagramKind diagramKind() {
        return (DiagramKind) kind;
    }

    public ClockLayouts layouts() {
        return layouts;
    }

    /** Returns the interned union of an interned set and another. Neither is empty. */
    public int union(int one, int other) {
        int union = recallUnion(one, other);
        if (union == EMPTY) {
            union = ClockSets.unionOf(addUnshared(one, other));
            rememberUnion(one, other, union);
        }
        return union;
    }

    /** Does as {@link #addNew} for an offered set that need not be interned, and asks no memo. Neither is empty. */
    public long addUnshared(int known, int offered) {
        int fitted = kind.fit(offered, known);
        return sets.addNew(kind.fit(known, fitted), fitted);
    }

    /** Returns the union of an interned set and another if it is remembered, or else the empty set. */
    int recallUnion(int one, int other) {
        if (one == other) {
            return one;
        }
        long union = ClockSets.isInterned(other) ? pairs.get(keyOfUnion(one, other)) : PairMemo.UNKNOWN;
        return union == PairMemo.UNKNOWN ? EMPTY : (int) union;
    }

    void rememberUnion(int one, int other, int union) {
        if (one != EMPTY && ClockSets.isInterned(other)) {
            pairs.put(keyOfUnion(one, other), union);
        }
    }

    /** Does as {@link #addAll} for one pair, and returns a {@link ClockSets#pair}. */
    public long addNew(int known, int offered) {
        int[] union = {known};
        int[] fresh = {offered};
        addAll(union, fresh, 1);
        return ClockSets.pair(union[0], fresh[0]);
    }

    /**
     * Adds each offered set to a known one, and replaces them by their interned union and the members that were new. Both are
     * interned, and the offered one is not empty. There are at most {@link Prefetch#AT_ONCE}.
     */
    public void addAll(int[] known, int[] offered, int count) {
        boolean remembers = policy.remembers();
        if (remembers) {
            prefetchAdditions(known, offered, count);
        }
        int missing = 0;
        for (int index = 0; index < count; index++) {
            long added = known[index] == EMPTY || known[index] == offered[index]
                    ? ClockSets.pair(offered[index], known[index] == EMPTY ? offered[index] : EMPTY)
                    : remembers ? pairs.get(keyOfAddition(known[index], offered[index])) : PairMemo.UNKNOWN;
            if (added == PairMemo.UNKNOWN) {
                operands[2 * missing] = known[index];
                operands[2 * missing + 1] = offered[index];
                positions[missing++] = index;
            } else {
                known[index] = ClockSets.unionOf(added);
                offered[index] = ClockSets.newOf(added);
            }
        }
        computeAdditions(missing, remembers);
        for (int index = 0; index < missing; index++) {
            known[positions[index]] = ClockSets.unionOf(additions[index]);
            offered[positions[index]] = ClockSets.newOf(additions[index]);
        }
    }

    private void computeAdditions(int count, boolean remembers) {
        sets.prefetch(operands, 2 * count);
        for (int index = 0; index < count; index++) {
            int fitted = kind.fit(operands[2 * index + 1], operands[2 * index]);
            additions[index] = ClockSets.pair(kind.fit(operands[2 * index], fitted), fitted);
        }
        sets.addAll(additions, count, true);
        for (int index = 0; index < count; index++) {
            freshSets[index] = ClockSets.newOf(additions[index]);
        }
        if (remembers) {
            sets.internAll(freshSets, count);
        }
        for (int index = 0; index < count; index++) {
            int union = freshSets[index] == EMPTY ? operands[2 * index] : ClockSets.unionOf(additions[index]);
            additions[index] = ClockSets.pair(union, freshSets[index]);
            if (remembers) {
                pairs.put(keyOfAddition(operands[2 * index], operands[2 * index + 1]), additions[index]);
            }
        }
    }

    /** Fetches what {@link UnionBatch#union} will read for some pairs. See {@link Prefetch}. */
    public void prefetchUnions(int[] ones, int[] others, int count) {
        for (int index = 0; index < count; index++) {
            keys[index] = keyOfUnion(ones[index], others[index]);
        }
        pairs.prefetch(keys, count);
    }

    private void prefetchAdditions(int[] known, int[] offered, int count) {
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
        return collectIfOver(1, rootCount, roots);
    }

    /** Does the same once the {@link ClockSets#garbage} is more than some, or memory is short. */
    public boolean collectIfOver(double garbage, long rootCount, ClockSets.Roots roots) {
        boolean due = tidyAndAskToCollect(garbage, rootCount);
        if (due) {
            collect(roots);
        }
        return due;
    }

    /** Does what {@link #collectIfOver} can while siblings are in use, and tells whether that would collect. */
    public boolean tidyAndAskToCollect(double garbage, long rootCount) {
        sets.tidy();
        // A sibling's markings are mostly its own, but it also helps with those of others.
        long ownRoots = Math.min(rootCount, 2 * rootCount / crew().size());
        images.adapt(Math.max(SMALL_MEMO_BYTES, IMAGE_BYTES_PER_ROOT * ownRoots));
        pairs.adapt(Math.max(SMALL_MEMO_BYTES, PAIR_BYTES_PER_ROOT * ownRoots));
        counts.adapt(SMALL_MEMO_BYTES);
        return sets.garbage(rootCount) > garbage || memosCrowdMemory() || plansCrowdMemory();
    }

    /** A line with many modes may have more plans than zones. Those of diagrams are few, and cannot be forgotten beside siblings. */
    private boolean plansCrowdMemory() {
        return !areDiagrams() && planBytes() > NEGLIGIBLE_PLAN_BYTES && memory.roomBytes() < planBytes() / 2;
    }

    private boolean memosCrowdMemory() {
        long bytes = images.bytes() + counts.bytes() + pairs.bytes();
        return bytes > NEGLIGIBLE_MEMO_BYTES && memory.roomBytes() < bytes / 2;
    }

    /** Frees all sets but the roots. No sibling is in use. */
    public void collect(ClockSets.Roots roots) {
        List<LabelledSets> siblings = family.siblings();
        if (plansCrowdMemory()) {
            siblings.forEach(LabelledSets::forgetPlans);
        }
        crew().run(member -> siblings.get(member).beforeCollection());
        ClockSets.DividedRoots all = (keep, part, parts) -> {
            roots.updatePart(keep, part, parts);
            siblings.get(part).images.update(keep);
        };
        sets.collect(siblings.stream().map(LabelledSets::store).toList(), all, crew());
        crew().run(member -> siblings.get(member).afterCollection());
    }

    /** Returns what {@link #forgetPlans} would free. */
    public long planBytes() {
        return kind.planBytes();
    }

    /** Forgets what has been worked out for the layouts, which is done again on demand. Diagrams have no sibling, and all siblings of zones do the same at once. */
    public void forgetPlans() {
        kind.forgetPlans();
    }

    private void beforeCollection() {
        if (memosCrowdMemory()) {
            images.shrink();
            counts.shrink();
            pairs.shrink();
        }
        pairs.clear();
        images.beforeCollection(policy.remembers());
        counts.beforeCollection(false);
    }

    private void afterCollection() {
        images.afterCollection();
        counts.afterCollection();
        kind.forgetSets();
    }

    /** Returns the set in which all of some clocks are 0. */
    int zeros(long[] stops) {
        return sets.intern(kind.zeros(layouts.of(stops, new int[stops.length])));
    }

    ClockLayout layoutOf(int set) {
        return layouts.get(sets.labelOf(set));
    }

    /** Returns a set as a part holds it. The sets are zones. */
    public ZonePiece pieceOf(int set) {
        ZoneStore zones = (ZoneStore) sets;
        return new ZonePiece(layoutOf(set).levels, zones.get(set).count, zones.spell(set));
    }
}
