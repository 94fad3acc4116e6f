package org.reachline.states.zones;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Crew;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.FrozenSets;
import org.reachline.states.clocks.Interval;
import org.reachline.states.clocks.SetFreezer;
import org.reachline.states.clocks.SetReader;
import org.reachline.states.clocks.SetWriter;
import org.reachline.states.clocks.WaitEffect;
import org.reachline.states.zones.ZoneUnion.Merging;

/** The {@link ClockSets} that are unions of zones. A set weighs as much as it has zones. An operation that changes nothing returns the set that it was given. */
public final class ZoneStore implements ClockSets {
    private static final int MOST_YOUNG_CELLS = 1 << 15;

    /** What making a set costs beside its zones. */
    private static final int WORK_PER_SET = 8;

    public final ZoneCounts counts;

    private final InternedZones interned;
    private final MemoryAccount memory;
    private final List<ZoneSet> young = new ArrayList<>();
    private final ZoneForm form;
    private final ZoneUnion result;
    private final ZoneUnion operand;
    private final ZoneRemainder remainder;
    private final Zone zone = new Zone();
    private final Zone projected = new Zone();

    /** Each row at its own index. */
    private int[] firstRows = {};

    private long youngCells;
    private long work;
    private boolean hasCutTimes;

    public ZoneStore(ZoneForm form, MemoryAccount memory) {
        this(form, new InternedZones(memory), memory);
    }

    private ZoneStore(ZoneForm form, InternedZones interned, MemoryAccount memory) {
        this.form = form.another();
        result = form.newUnion();
        operand = form.newUnion();
        remainder = new ZoneRemainder(form);
        this.interned = interned;
        this.memory = memory;
        counts = new ZoneCounts(form.another(), memory);
    }

    /** Returns a store with the same interned sets, which charges all else to an account. */
    public ZoneStore newSibling(MemoryAccount own) {
        return new ZoneStore(form, interned, own);
    }

    /** The set is not empty. */
    public ZoneSet get(int set) {
        return set < InternedZones.LIMIT ? interned.get(set) : young.get(set - InternedZones.LIMIT);
    }

    /** Returns the set that has the zones of a union, which may be none. See {@link ZoneSet#timed}. */
    public int make(int label, @Nullable WaitEffect timed, ZoneUnion zones) {
        if (zones.count() == 0) {
            return EMPTY;
        }
        ZoneTree tree = zones.shareTree();
        return make(
                tree != null && tree.count > ZoneUnion.MOST_LISTED
                        ? new ZoneSet(label, zones.rows(), timed, tree)
                        : new ZoneSet(label, zones.rows(), timed, sorted(zones.toArray())));
    }

    /** Large sets do not recur in another order, so they stay as they are. */
    private static long[][] sorted(long[][] stored) {
        for (int next = 1; next < stored.length && stored.length <= ZoneUnion.MOST_LISTED; next++) {
            long[] moving = stored[next];
            int at = next;
            for (; at > 0 && Matrices.hashOf(stored[at - 1]) > Matrices.hashOf(moving); at--) {
                stored[at] = stored[at - 1];
            }
            stored[at] = moving;
        }
        return stored;
    }

    int make(ZoneSet set) {
        young.add(set);
        youngCells += WORK_PER_SET + (long) Math.min(set.count, ZoneUnion.MOST_LISTED) * set.rows * set.rows;
        work += WORK_PER_SET;
        return InternedZones.LIMIT + young.size() - 1;
    }

    /** Counts work that was done on its sets elsewhere. */
    public void addWork(long done) {
        work += done;
    }

    /** A time has been too long to hold. */
    public void noteCutTime() {
        hasCutTimes = true;
    }

    @Override
    public long size(int set) {
        return ZoneCounts.saturated(exactSize(set));
    }

    @Override
    public BigInteger exactSize(int set) {
        return set == EMPTY ? BigInteger.ZERO : counts.size(get(set));
    }

    @Override
    public long weight(int set) {
        return set == EMPTY ? 0 : get(set).count;
    }

    @Override
    public long gain(int known, int union, int fresh) {
        return weight(union) - weight(known);
    }

    @Override
    public int union(int one, int other) {
        if (one == EMPTY || other == EMPTY || one == other) {
            return one | other;
        }
        int larger = weight(one) >= weight(other) ? one : other;
        ZoneSet known = get(larger);
        return addToResult(known, get(one ^ other ^ larger), Merging.COVER)
                ? make(known.label, known.timed, result)
                : larger;
    }

    private boolean addToResult(ZoneSet known, ZoneSet offered, Merging merging) {
        result.load(known);
        boolean any = false;
        for (long[] added : offered.zones()) {
            any |= result.add(added, merging);
        }
        return any;
    }

    @Override
    public long addNew(int known, int offered) {
        return add(known, offered, Merging.COVER, true);
    }

    @Override
    public void addAll(long[] pairs, int count, boolean freshWanted) {
        for (int index = 0; index < count; index++) {
            pairs[index] =
                    add(ClockSets.unionOf(pairs[index]), ClockSets.newOf(pairs[index]), Merging.COVER, freshWanted);
        }
    }

    private long add(int known, int offered, Merging merging, boolean freshWanted) {
        if (known == EMPTY || offered == EMPTY || known == offered) {
            int union = intern(known | offered);
            return ClockSets.pair(union, known == EMPTY ? union : EMPTY);
        }
        ZoneSet before = get(known);
        if (!addToResult(before, get(offered), merging)) {
            return ClockSets.pair(intern(known), EMPTY);
        }
        int union = intern(make(before.label, before.timed, result));
        if (!freshWanted) {
            return ClockSets.pair(union, union);
        }
        long[][] fresh = result.unsettled();
        return ClockSets.pair(
                union,
                fresh.length == result.count()
                        ? union
                        : make(new ZoneSet(before.label, before.rows, before.timed, sorted(fresh))));
    }

    /** Returns a set's zones that lie in no single zone of another. */
    public int withoutHeldZones(int set, int other) {
        ZoneSet own = get(set);
        operand.load(get(other));
        result.clear(own.rows);
        for (long[] part : own.zones()) {
            if (!operand.holdsInOne(part)) {
                result.append(part);
            }
        }
        return result.count() == own.count ? set : make(own.label, own.timed, result);
    }

    /** Returns a set's zones that lie wholly in another. */
    public int coveredZones(int set, int other) {
        ZoneSet own = get(set);
        operand.load(get(other));
        result.clear(own.rows);
        for (long[] part : own.zones()) {
            if (operand.covers(part)) {
                result.append(part);
            }
        }
        return result.count() == own.count ? set : make(own.label, own.timed, result);
    }

    @Override
    public int intersection(int set, int other) {
        if (set == EMPTY || other == EMPTY || set == other) {
            return set == other ? set : EMPTY;
        }
        ZoneSet own = get(set);
        ZoneSet filter = get(other);
        operand.load(filter);
        result.clear(own.rows);
        boolean changed = false;
        for (long[] part : own.zones()) {
            if (own.timed != null) {
                changed = true;
                work += (long) filter.count * own.rows;
                for (long[] allowed : filter.zones()) {
                    if (zone.load(part, own.rows).intersect(allowed, filter.rows)) {
                        result.add(zone, Merging.COVER);
                    }
                }
            } else if (operand.covers(part)) {
                result.append(part);
            } else {
                changed = true;
                operand.forEachInside(part, piece -> result.add(piece, Merging.COVER));
            }
        }
        return changed ? make(own.label, own.timed, result) : set;
    }

    @Override
    public int difference(int set, int other) {
        if (set == EMPTY || other == EMPTY || set == other) {
            return set == other ? EMPTY : set;
        }
        ZoneSet own = get(set);
        ZoneSet taken = get(other);
        operand.load(get(taken.timed == null ? other : lasting(other, 0)));
        result.clear(own.rows);
        boolean changed = false;
        for (long[] part : own.zones()) {
            if (operand.meets(part)) {
                changed = true;
                if (form.period() == 0) {
                    operand.forEachOutside(part, piece -> result.add(piece, Merging.COVER));
                } else {
                    Arrays.stream(remainder.of(part, operand)).forEach(piece -> result.add(piece, Merging.COVER));
                }
            } else {
                result.append(part);
            }
        }
        return changed ? make(own.label, null, result) : set;
    }

    @Override
    public boolean isAll(int part, int whole) {
        if (part == whole || get(part).timed != null) {
            return part == whole;
        }
        ZoneSet own = get(part);
        operand.load(own);
        for (long[] wanted : get(whole).zones()) {
            if (!operand.covers(wanted)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the members of a timed set that have at least some time, without their times. */
    public int lasting(int set, long time) {
        ZoneSet own = get(set);
        int last = form.rowsOf(own.rows) - 1;
        int size = form.sizeOf(last);
        if (firstRows.length < size) {
            firstRows = IntStream.range(0, size).toArray();
        }
        boolean adds = own.timed == WaitEffect.ADDS;
        Consumer<Zone> add = lasts -> result.add(projected.project(lasts, firstRows, size), Merging.COVER);
        result.clear(size);
        for (long[] part : own.zones()) {
            form.forEachBounded(zone.load(part, own.rows), adds ? last : 0, adds ? 0 : last, -time, add);
        }
        return make(own.label, null, result);
    }

    /** Returns the members of a set that lie within some bounds. */
    public int restrict(int set, RowBounds bounds) {
        ZoneSet own = get(set);
        result.clear(own.rows);
        for (long[] part : own.zones()) {
            if (form.mayMeet(part, own.rows, bounds)) {
                form.forEachWithin(zone.load(part, own.rows), bounds, within -> result.append(within.store()));
            }
        }
        return make(own.label, own.timed, result);
    }

    /** Returns the least and the greatest value of a row in a set. */
    public Interval rangeOf(int set, int row) {
        ZoneSet own = get(set);
        long low = Long.MAX_VALUE;
        long high = Long.MIN_VALUE;
        for (long[] part : own.zones()) {
            low = Math.min(low, -form.bound(part, own.rows, 0, row));
            high = Math.max(high, form.bound(part, own.rows, row, 0));
        }
        return new Interval(low, high);
    }

    @Override
    public boolean hasCutTimes() {
        return hasCutTimes;
    }

    @Override
    public int labelOf(int set) {
        return get(set).label;
    }

    @Override
    public int intern(int set) {
        return set < InternedZones.LIMIT ? set : interned.intern(get(set));
    }

    @Override
    public void internAll(int[] sets, int count) {
        for (int index = 0; index < count; index++) {
            sets[index] = intern(sets[index]);
        }
    }

    @Override
    public void prefetch(int[] sets, int count) {
        // The work on a set takes far longer than the wait for it.
    }

    @Override
    public SetWriter newWriter() {
        return new ZoneWriter(this);
    }

    @Override
    public SetReader newReader() {
        return new ZoneReader(this);
    }

    @Override
    public SetFreezer newFreezer(int earlierBytes) {
        return new ZoneFreezer(this, earlierBytes);
    }

    @Override
    public FrozenSets frozenIn(byte[] bytes) {
        return new FrozenZones(bytes, interned, memory);
    }

    @Override
    public long work() {
        return work + result.comparisons() + operand.comparisons() + remainder.comparisons() + counts.work();
    }

    @Override
    public void tidy() {
        if (youngCells > MOST_YOUNG_CELLS) {
            dropYoung();
        }
    }

    private void dropYoung() {
        young.clear();
        youngCells = 0;
    }

    @Override
    public double garbage(long roots) {
        return interned.garbage(roots);
    }

    @Override
    public boolean isCrowded() {
        return interned.isCrowded();
    }

    @Override
    public void collect(List<ClockSets> siblings, Roots roots, Crew crew) {
        siblings.forEach(sibling -> ((ZoneStore) sibling).dropYoung());
        interned.collect(roots, crew);
    }

    @Override
    public void leave() {
        dropYoung();
    }

    /** Spells a set out without its label, for another store. */
    public byte[] spell(int set) {
        NumberWriter out = new NumberWriter();
        get(set).write(out);
        return out.toBytes();
    }

    /** Returns the set that was spelled out, with a label. */
    public int read(int label, byte[] spelled) {
        return make(ZoneSet.read(label, new NumberReader(spelled), zone));
    }
}
