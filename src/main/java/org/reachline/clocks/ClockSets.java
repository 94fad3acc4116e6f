package org.reachline.clocks;

import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.clocks.Sets.INFINITY;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.store.NumberReader;
import org.reachline.store.NumberWriter;
import org.reachline.task.MemoryAccount;

/**
 * A store of sets of clock values, with every operation on them. One thread uses it at a time.
 *
 * <p>A set stays valid until the next {@link #collect}. Any operation may throw {@link
 * org.reachline.task.NoVerdictException} for lack of memory, after which the store is of no further use.
 */
public final class ClockSets {
    private final NodeStore store;
    private final EntryStack stack;
    private final Collector collector;
    private final Unions unions;
    private final Projector projector;
    private final TimeElapse elapse;
    private final MomentCounter counter;
    private final CacheSize cacheSize = new CacheSize();
    private final Interner interner = new Interner();

    public ClockSets(MemoryAccount memory) {
        store = new NodeStore(memory);
        stack = new EntryStack(memory);
        collector = new Collector(store, memory);
        unions = new Unions(store, stack, memory);
        projector = new Projector(store, stack, unions, memory);
        elapse = new TimeElapse(store, stack, unions, memory);
        counter = new MomentCounter(store, memory);
    }

    /** Throws {@link ArithmeticException} if the members overflow a long. */
    public long size(int set) {
        return store.size(set);
    }

    public int union(int one, int other) {
        cacheSize.countOperation();
        return unions.union(one, other);
    }

    /** Adds a set that is not empty to another. {@link #unionOf} and {@link #newOf} take the result apart. */
    public long addNew(int known, int offered) {
        cacheSize.countOperation();
        return unions.addNew(known, offered);
    }

    public static int unionOf(long added) {
        return (int) (added >>> Integer.SIZE);
    }

    /** Returns the offered members that were not known. */
    public static int newOf(long added) {
        return (int) added;
    }

    public int project(int set, Projection projection) {
        cacheSize.countOperation();
        return set == EMPTY ? EMPTY : projector.project(set, projection, 0);
    }

    /** Returns the instruction to keep a level's values in a guard, lowered to a cap, followed by others. */
    public Projection keep(Interval guard, long cap, Projection next) {
        boolean idle = guard.isAll() && cap == INFINITY && next == Projection.IDENTITY;
        return idle ? next : projection(Projection.Kind.KEEP, guard, cap, next);
    }

    /** Returns the instruction to keep the members whose level lies in a guard, and to remove that level. */
    public Projection drop(Interval guard, Projection next) {
        return projection(Projection.Kind.DROP, guard, INFINITY, next);
    }

    /** Returns the instruction to keep a level, and to hand its value to the next {@link #insert}. */
    public Projection copy(Projection next) {
        return projection(Projection.Kind.COPY, Interval.ALL, INFINITY, next);
    }

    /** Returns the instruction to insert a level with the value of a {@link #copy} above, or else with 0. */
    public Projection insert(Projection next) {
        return projection(Projection.Kind.PASTE, Interval.ALL, INFINITY, next);
    }

    private Projection projection(Projection.Kind kind, Interval guard, long cap, Projection next) {
        return interner.intern(
                new Projection.Description(kind, guard, cap, next),
                Projection.class,
                id -> new Projection(id, kind, guard, cap, next));
    }

    /** Returns the projection that keeps the members in a box, which is not empty. */
    public Projection restriction(Box box) {
        Projection projection = Projection.IDENTITY;
        for (Interval side : box.sides().reversed()) {
            projection = keep(side, INFINITY, projection);
        }
        return projection;
    }

    /** Returns the members that lie in a box. */
    public int restrict(int set, Box box) {
        return project(set, restriction(box));
    }

    /** Whether a {@link #restriction} leaves anything of a set. */
    public boolean meets(int set, Projection restriction) {
        return set != EMPTY && projector.meets(set, restriction);
    }

    /**
     * Returns the rule by which time passes until a member lies in one of the boxes {@code due}.
     *
     * @param stops the value at which each level's clock stops
     * @param active the boxes whose moments are wanted, which cover the due ones; null if every moment is
     */
    public WaitRule waitRule(long[] stops, List<Box> due, @Nullable List<Box> active) {
        return WaitRules.build(interner, stops, due, active);
    }

    /** Returns every wanted moment that the members of a set pass, their own values included, and perhaps others. */
    public int moments(int set, WaitRule rule) {
        return set == EMPTY ? EMPTY : elapse.moments(set, rule);
    }

    /**
     * Returns the question which members lie in a guard after a wait, during which they were in none of the boxes
     * {@code due}. Clocks do not stop. There is at least one level, and each box constrains one.
     *
     * @param absentLevel the level of the boxes that the sets lack because it is 0, or -1
     */
    public MomentQuery momentQuery(int absentLevel, List<Box> due, Box guard) {
        return MomentQuery.of(interner, absentLevel, due, guard);
    }

    /** Counts the pairs of a member and one of some waits that a query accepts. */
    public long count(int set, MomentQuery query, Interval waits) {
        return counter.count(set, query, waits);
    }

    /** Returns the values of a member that has some property. {@code anyHas} tells whether a subset has such a member. */
    public long[] pick(int set, IntPredicate anyHas) {
        return new MemberSearch(store, stack).find(set, anyHas);
    }

    public SetWriter writer(NumberWriter out) {
        return new SetWriter(store, out);
    }

    public SetReader reader(NumberReader in) {
        return new SetReader(store, stack, in);
    }

    /** Returns a measure of the work done since the last collection. */
    public int youngWords() {
        return store.youngEnd - store.oldEnd;
    }

    /** Whether a set would be lost in a minor collection that did not keep it. */
    public boolean isYoung(int set) {
        return set >= store.oldEnd && set < Sets.LEAF;
    }

    public boolean wantsCollection() {
        return collector.minorDue();
    }

    /** Passes the sets that are to stay through a function, once each, and uses the results in their place. */
    @FunctionalInterface
    public interface Roots {
        /** Unless {@code all} are wanted, it may leave out the sets that are not young. */
        void update(boolean all, IntUnaryOperator keep);
    }

    /** Whether the next collection should be a major one, given how many sets that would have to keep. */
    public boolean wantsMajorCollection(long roots) {
        return collector.majorDue(roots);
    }

    /** Frees the young nodes that are no longer needed, or all such nodes. The roots are updated several times. */
    public void collect(boolean major, Roots roots) {
        int cacheBits = cacheSize.next(youngWords());
        collector.collectYoung(keep -> roots.update(false, keep));
        if (major) {
            collector.collectOld(keep -> roots.update(true, keep));
        }
        store.dropYoung(cacheBits);
        unions.forget(cacheBits);
        projector.forget(cacheBits);
        elapse.forget(cacheBits);
        counter.forget(cacheBits);
    }
}
