package org.reachline.symbolic;

import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.clocks.Sets.UNIT;

import org.reachline.clocks.ClockSets;
import org.reachline.clocks.Prefetch;
import org.reachline.symbolic.marking.MarkingCodec;
import org.reachline.task.MemoryAccount;

/**
 * Sets of a marking's clock values, each {@link ClockSets#label labelled} with its {@link Layout}. Markings share
 * interned sets, and a {@link Memo} answers most questions about those. One thread uses it at a time.
 */
public final class LabelledSets {
    /** The topic of the memo for how many states of a set are stuck, which no effect has. */
    private static final int STUCK = Memo.NUMBER;

    private final ClockSets sets;
    private final Layouts layouts;
    private final ClockEffects actions;
    private final ManyClocks manyClocks;
    private final Memo memo;
    private final int[] buckets = new int[Prefetch.AT_ONCE];

    LabelledSets(MarkingCodec codec, Effects effects, MemoryAccount memory) {
        sets = new ClockSets(memory);
        layouts = new Layouts(sets, memory);
        actions = new ClockEffects(sets, layouts, codec, effects, memory);
        manyClocks = new ManyClocks(this, effects, actions, codec.nets());
        memo = new Memo(memory);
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
        int bucket = memo.bucketOf(one, other, Memo.UNION);
        int union = memo.get(bucket, one, other, Memo.UNION);
        if (union == Memo.UNKNOWN) {
            union = computeUnion(one, other);
            memo.put(bucket, one, other, Memo.UNION, union);
        }
        return union;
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
        if (!memo.pays()) {
            return computeAddition(known, offered);
        }
        int bucket = memo.bucketOf(known, offered, Memo.UNION);
        int fresh = memo.get(bucket, known, offered, Memo.NEW_PART);
        int union =
                fresh == EMPTY ? known : fresh == Memo.UNKNOWN ? fresh : memo.get(bucket, known, offered, Memo.UNION);
        if (union == Memo.UNKNOWN) {
            long added = computeAddition(known, offered);
            fresh = sets.intern(ClockSets.newOf(added));
            union = ClockSets.unionOf(added);
            memo.put(bucket, known, offered, Memo.NEW_PART, fresh);
            if (fresh != EMPTY) {
                memo.put(bucket, known, offered, Memo.UNION, union);
            }
        }
        return ClockSets.pair(union, fresh);
    }

    private long computeAddition(int known, int offered) {
        int fitted = fit(offered, known);
        long added = sets.addNew(fit(known, fitted), fitted);
        int fresh = ClockSets.newOf(added);
        return ClockSets.pair(fresh == EMPTY ? known : sets.intern(ClockSets.unionOf(added)), fresh);
    }

    /** Fetches what {@link #union} or {@link #addNew} will read for some pairs. See {@link Prefetch}. */
    public void prefetchPairs(int[] ones, int[] others, int count) {
        int wanted = 0;
        for (int index = 0; index < count; index++) {
            buckets[wanted] = memo.bucketOf(ones[index], others[index], Memo.UNION);
            wanted += -ones[index] >>> 31;
        }
        memo.prefetch(buckets, 0, wanted);
    }

    /** Frees garbage if there is enough, and tells whether interned sets have moved. There are about so many roots. */
    public boolean collectIfDue(long rootCount, ClockSets.Roots roots) {
        sets.tidy();
        memo.adapt(Math.min(4 * rootCount, sets.internedWords() / 2));
        if (!sets.wantsCollection(rootCount)) {
            return false;
        }
        memo.beforeCollection();
        sets.collect(keep -> {
            roots.update(keep);
            memo.update(keep);
        });
        memo.afterCollection();
        manyClocks.forgetSets();
        return true;
    }

    /** Returns the set in which all of some clocks are 0. */
    int zeros(long[] stops) {
        return sets.intern(sets.label(UNIT, layouts.of(stops, new int[stops.length]).id));
    }

    Layout layoutOf(int set) {
        return layouts.get(sets.labelOf(set));
    }

    /** Finds the images of some moves, and drops those that have none. */
    void findImages(StateSets from, Moves moves) {
        int kept = 0;
        for (int start = 0; start < moves.size; start += Prefetch.AT_ONCE) {
            int end = findBuckets(from, moves, start, 0);
            for (int move = start; move < end; move++) {
                int source = moves.sources[move];
                moves.images[move] = isIdentity(from, moves, move)
                        ? from.sets[source]
                        : image(from, source, moves.effects[move], moves.memoSlots[move]);
                if (moves.images[move] != EMPTY) {
                    moves.move(move, kept++);
                }
            }
        }
        moves.size = kept;
    }

    /** Counts the edges of some moves. The sets are interned. */
    void countEdges(StateSets from, Moves moves, SetGraph.EdgeCounts counts) {
        for (int start = 0; start < moves.size; start += Prefetch.AT_ONCE) {
            int end = findBuckets(from, moves, start, Memo.NUMBER);
            for (int move = start; move < end; move++) {
                int source = moves.sources[move];
                long edges = isIdentity(from, moves, move)
                        ? sets.size(from.sets[source])
                        : edges(from.sets[source], from.shapes[source], moves.effects[move], moves.memoSlots[move]);
                counts.add(from.shapes[source].configuration, moves.steps[move], edges);
            }
        }
    }

    /** Whether a source passes a moment in the guard of an effect that is a test. */
    boolean passes(StateSets from, int source, int test) {
        return image(from, source, test, memo.bucketOf(from.sets[source], from.shapes[source].id, test)) != EMPTY;
    }

    /** Counts the states of a set from which no wait leads to a step. Where no time passes, there are none. */
    long countStuck(int set, Shape shape) {
        if (!shape.mayRest || set == EMPTY) {
            return 0;
        }
        int bucket = memo.bucketOf(set, shape.id, STUCK);
        int known = memo.get(bucket, set, shape.id, STUCK);
        if (known != Memo.UNKNOWN) {
            return known;
        }
        FewStates few = manyClocks.statesOf(set, shape);
        long stuck = few != null ? few.countStuck() : timing(set, shape).countStuck(sets.unlabel(set));
        return remember(bucket, set, shape, STUCK, stuck);
    }

    /** Counts the states of a set in which time passes and nothing ever falls due. */
    long countAtRest(int set, Shape shape) {
        if (!shape.mayRest || set == EMPTY || !shape.hasAnytime) {
            return countStuck(set, shape);
        }
        FewStates few = manyClocks.statesOf(set, shape);
        return few != null ? few.countAtRest() : timing(set, shape).countAtRest(sets.unlabel(set));
    }

    private Timing timing(int set, Shape shape) {
        return actions.timing(sets.labelOf(set), shape);
    }

    private static boolean isIdentity(StateSets from, Moves moves, int move) {
        return moves.effects[move] == Effects.UNTIMED && from.shapes[moves.sources[move]].instant;
    }

    /** Finds and fetches the buckets of the moves from one on, and returns where it stopped. */
    private int findBuckets(StateSets from, Moves moves, int start, int topicFlag) {
        int end = Math.min(moves.size, start + Prefetch.AT_ONCE);
        for (int move = start; move < end; move++) {
            int source = moves.sources[move];
            moves.memoSlots[move] = isIdentity(from, moves, move)
                    ? 0
                    : memo.bucketOf(from.sets[source], from.shapes[source].id, moves.effects[move] | topicFlag);
        }
        memo.prefetch(moves.memoSlots, start, end);
        return end;
    }

    private int image(StateSets from, int source, int effect, int bucket) {
        int set = from.sets[source];
        if (!ClockSets.isInterned(set) || !memo.pays()) {
            return computeImage(from, source, effect);
        }
        int image = memo.get(bucket, set, from.shapes[source].id, effect);
        if (image == Memo.UNKNOWN) {
            image = sets.intern(computeImage(from, source, effect));
            memo.put(bucket, set, from.shapes[source].id, effect, image);
        }
        return image;
    }

    private int computeImage(StateSets from, int source, int effect) {
        int set = from.sets[source];
        int ofFew = manyClocks.image(set, from.shapes[source], effect);
        if (ofFew != ManyClocks.DECLINED) {
            return ofFew;
        }
        Action action = actions.action(sets.labelOf(set), from.shapes[source], effect);
        if (action.guard == null) {
            return EMPTY;
        }
        if (action.waits && from.moments[source] == EMPTY) {
            from.moments[source] = action.timing.moments(sets.unlabel(set));
        }
        return apply(action, action.waits ? from.moments[source] : sets.unlabel(set));
    }

    private int apply(Action action, int moments) {
        if (action.tests) {
            return sets.meets(moments, action.restriction) ? UNIT : EMPTY;
        }
        int image = sets.project(moments, action.projection);
        return image == EMPTY ? EMPTY : convert(image, action.normalisation);
    }

    private long edges(int set, Shape shape, int effect, int bucket) {
        int known = memo.get(bucket, set, shape.id, effect | Memo.NUMBER);
        if (known != Memo.UNKNOWN) {
            return known;
        }
        long edges = manyClocks.edges(set, shape, effect);
        if (edges == ManyClocks.DECLINED) {
            edges = actions.action(sets.labelOf(set), shape, effect).edges(sets, sets.unlabel(set));
        }
        return remember(bucket, set, shape, effect | Memo.NUMBER, edges);
    }

    private long remember(int bucket, int set, Shape shape, int topic, long number) {
        if (number <= Integer.MAX_VALUE && ClockSets.isInterned(set)) {
            memo.put(bucket, set, shape.id, topic, (int) number);
        }
        return number;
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

    private int convert(int unlabelled, Layouts.Conversion conversion) {
        return sets.label(layouts.convert(unlabelled, conversion), conversion.joined());
    }
}
