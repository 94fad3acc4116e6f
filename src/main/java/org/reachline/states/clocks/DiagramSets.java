package org.reachline.states.clocks;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;

import java.math.BigInteger;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Crew;
import org.reachline.platform.memory.MemoryAccount;

/** The {@link ClockSets} that are interval decision diagrams. Equal sets have the same interned number, and a set is weighed by its members. */
public final class DiagramSets implements ClockSets {
    /** {@link #meets} makes no nodes, but its caller has mostly built a restriction for it. */
    private static final int WORK_PER_TEST = 100;

    private static final int FIRST_YOUNG_WORDS = 1 << 12;

    /** Keeps the young nodes within the processor's second cache. */
    private static final int MOST_YOUNG_WORDS = 1 << 15;

    /** The caches are sized anew after this much work, even if it has made few young nodes. */
    private static final int MOST_WORK_TO_TIDY = 1 << 22;

    private final MemoryAccount memory;
    private final OldNodes old;
    private final NodeStore store;
    private final EntryStack stack;
    private final UniqueNodes unique;
    private final Merger merger;
    private final long[] onePair = new long[1];
    private final long[] interning = new long[Prefetch.AT_ONCE];
    private final Unions unions;
    private final Projector projector;
    private final TimeElapse elapse;
    private final MomentCounter counter;
    private final CacheSize cacheSize;
    private final Interner interner;
    private @Nullable BackwardSets backward;
    private long youngLimitWords = FIRST_YOUNG_WORDS;
    private long workWhenTidied;
    private long droppedWords;
    private long tests;

    public DiagramSets(MemoryAccount memory) {
        this(new OldNodes(memory), new Interner(), memory);
    }

    private DiagramSets(OldNodes old, Interner interner, MemoryAccount memory) {
        this.old = old;
        this.interner = interner;
        this.memory = memory;
        cacheSize = new CacheSize(memory.limitBytes());
        store = new NodeStore(old.range, memory);
        stack = new EntryStack(memory);
        unique = old.join(store);
        merger = new Merger(store, unique, memory);
        unions = new Unions(store, stack, memory);
        projector = new Projector(store, stack, unions, memory);
        elapse = new TimeElapse(store, stack, unions, memory);
        counter = new MomentCounter(store, memory);
    }

    /** Returns a store with the same interned sets, which charges all else to an account. No sibling is in use. */
    public DiagramSets newSibling(MemoryAccount own) {
        return new DiagramSets(old, interner, own);
    }

    @Override
    public void leave() {
        old.leave(unique);
    }

    @Override
    public long size(int set) {
        return store.size(set);
    }

    @Override
    public int union(int one, int other) {
        cacheSize.countOperation();
        return unions.union(one, other);
    }

    @Override
    public long addNew(int known, int offered) {
        onePair[0] = ClockSets.pair(intern(known), offered);
        merger.merge(onePair, 1, true);
        return onePair[0];
    }

    @Override
    public void addAll(long[] pairs, int count, boolean newMembersWanted) {
        for (int index = 0; index < count; index++) {
            if (!ClockSets.isInterned(ClockSets.unionOf(pairs[index]))) {
                pairs[index] = ClockSets.pair(intern(ClockSets.unionOf(pairs[index])), ClockSets.newOf(pairs[index]));
            }
        }
        merger.merge(pairs, count, newMembersWanted);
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

    /** Lets go of the projections, rules and queries. Those that a caller holds stay valid. */
    public void forgetInstructions() {
        interner.clear();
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
        tests++;
        return set != EMPTY && projector.meets(set, restriction);
    }

    /**
     * Returns the rule by which time passes until a member lies in one of the boxes {@code due}.
     *
     * @param stops the value at which each level's clock stops
     * @param active the boxes whose moments are wanted, which cover the due ones
     */
    public WaitRule waitRule(long[] stops, List<Box> due, List<Box> active) {
        return WaitRules.build(interner, stops, due, active);
    }

    /** Returns every wanted moment that the members of a set pass, their first and last included, and perhaps others. */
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

    public BackwardSets backward() {
        if (backward == null) {
            backward = new BackwardSets(store, stack, unions, memory);
        }
        return backward;
    }

    public SetMembers members() {
        return new SetMembers(store, stack);
    }

    /** Returns a set with one more level on top, which holds a number. */
    public int label(int set, int label) {
        int base = stack.top;
        stack.put(base, label, label + 1L, set);
        return store.make(stack, base);
    }

    @Override
    public int labelOf(int labelled) {
        return (int) Sets.end(store.lastEntry(labelled)) - 1;
    }

    /** Returns the set below a label. */
    public int unlabel(int labelled) {
        return Sets.child(store.lastEntry(labelled));
    }

    @Override
    public int intern(int set) {
        if (ClockSets.isInterned(set)) {
            return set;
        }
        int copy = store.copyOf(set);
        return copy != EMPTY ? copy : ClockSets.unionOf(addNew(EMPTY, set));
    }

    @Override
    public void internAll(int[] sets, int count) {
        for (int index = 0; index < count; index++) {
            interning[index] = ClockSets.pair(EMPTY, sets[index]);
        }
        merger.merge(interning, count, false);
        for (int index = 0; index < count; index++) {
            sets[index] = ClockSets.unionOf(interning[index]);
        }
    }

    @Override
    public void prefetch(int[] sets, int count) {
        store.prefetch(sets, count);
    }

    @Override
    public NodeWriter newWriter() {
        return new NodeWriter(store);
    }

    @Override
    public NodeReader newReader() {
        return new NodeReader(this, store, stack);
    }

    @Override
    public FrozenSets frozenIn(byte[] bytes) {
        return new FrozenNodes(bytes, unique, stack, memory);
    }

    @Override
    public SetFreezer newFreezer(int earlierBytes) {
        return new NodeFreezer(store, stack, earlierBytes);
    }

    @Override
    public long work() {
        return droppedWords + store.young.usedWords() + merger.work() + WORK_PER_TEST * tests;
    }

    @Override
    public void tidy() {
        if (store.young.usedWords() > youngLimitWords || work() - workWhenTidied > MOST_WORK_TO_TIDY) {
            dropYoung();
            youngLimitWords = Math.min(MOST_YOUNG_WORDS, 2 * youngLimitWords);
        }
    }

    @Override
    public double garbage(long roots) {
        return old.garbage(store.old.usedWordsOfRange(), roots);
    }

    @Override
    public boolean isCrowded() {
        return old.isCrowded();
    }

    @Override
    public void collect(List<ClockSets> siblings, Roots roots, Crew crew) {
        crew.run(member -> ((DiagramSets) siblings.get(member)).dropYoung());
        old.collect(roots, crew);
    }

    private void dropYoung() {
        int cacheBits = cacheSize.next(work() - workWhenTidied);
        workWhenTidied = work();
        droppedWords += store.young.usedWords();
        store.dropYoung(cacheBits);
        merger.forget(cacheBits);
        unions.forget(cacheBits);
        projector.forget(cacheBits);
        elapse.forget(cacheBits);
        counter.forget();
        if (backward != null) {
            backward.forget(cacheBits);
        }
    }

    @Override
    public BigInteger exactSize(int set) {
        return BigInteger.valueOf(size(set));
    }

    @Override
    public long weight(int set) {
        return size(set);
    }

    @Override
    public long gain(int known, int union, int fresh) {
        return size(fresh);
    }

    @Override
    public int intersection(int set, int other) {
        return backward().intersection(set, other);
    }

    @Override
    public int difference(int set, int other) {
        return backward().difference(set, other);
    }

    @Override
    public boolean isAll(int part, int whole) {
        return part == whole;
    }

    @Override
    public boolean hasCutTimes() {
        return backward().hasCutTimes();
    }
}
