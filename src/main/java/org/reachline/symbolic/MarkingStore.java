package org.reachline.symbolic;

import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.symbolic.RecordTable.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.reachline.clocks.ClockSets;
import org.reachline.task.Goal;
import org.reachline.task.MemoryAccount;

/**
 * The markings that a search has met, each with the clock values that were <i>visited</i> and those that are
 * <i>pending</i>, which may overlap. A marking is named by its record's id. One thread uses it at a time.
 *
 * <p>A marking's layout is learnt: it is refined whenever a set arrives that does not fit it.
 */
public final class MarkingStore {
    private static final int VISITED = 0;
    private static final int PENDING = 1;
    private static final int LAYOUT = 2;
    private static final int MOVES = 3;
    private static final int TAG = 4;
    private static final int FIELDS = 5;

    /** In the field {@link #LAYOUT}: the marking is listed in {@link #withYoungSets}. */
    private static final int LISTED = 1 << 31;

    /** Few young nodes may be shared by very many markings, so the list of those has a limit of its own. */
    private static final int MOST_LISTED = 1 << 18;

    private final SetGraph graph;
    private final ClockSets sets;
    private final Layouts layouts;
    private final RecordTable markings;
    private final RecordTable moveLists;
    private final IntArrayList withYoungSets = new IntArrayList();
    private final IntArrayList wantedLists = new IntArrayList();

    public MarkingStore(SetGraph graph, MemoryAccount memory) {
        this.graph = graph;
        sets = graph.sets();
        layouts = graph.layouts();
        markings = new RecordTable(FIELDS, memory);
        moveLists = new RecordTable(0, memory);
    }

    public int size() {
        return markings.size();
    }

    /** Returns the marking with a key, which is added if it is new. */
    public int intern(IntArrayList key) {
        return markings.intern(key);
    }

    /** Replaces the contents of {@code targets} by the marking of each successor. */
    public void intern(Successors successors, IntArrayList targets) {
        successors.intern(markings, targets);
    }

    /** Fetches what the visits of some markings will read first. See {@link org.reachline.clocks.Prefetch}. */
    public void prefetch(IntArrayList some) {
        markings.prefetch(some.elements(), some.size());
        wantedLists.size(some.size());
        for (int index = 0; index < some.size(); index++) {
            wantedLists.elements()[index] = markings.get(some.getInt(index), MOVES);
        }
        moveLists.prefetch(wantedLists.elements(), some.size());
    }

    /** See {@link RecordTable#next}. */
    public int next(int marking) {
        return markings.next(marking);
    }

    public void readKey(int marking, IntArrayList key) {
        markings.readKey(marking, key);
    }

    public int configuration(int marking) {
        return markings.keyWord(marking, 0);
    }

    /** Returns the number that the search keeps with a marking, 0 at first. */
    public int tag(int marking) {
        return markings.get(marking, TAG);
    }

    public void setTag(int marking, int tag) {
        markings.set(marking, TAG, tag);
    }

    public int visited(int marking) {
        return markings.get(marking, VISITED);
    }

    public int pending(int marking) {
        return markings.get(marking, PENDING);
    }

    /** The marking has been offered a set. */
    public Layout layout(int marking) {
        return layouts.get(layoutId(marking));
    }

    /** Adds to a marking's pending set. */
    public void offer(int marking, Layout layout, int set) {
        offer(marking, layout.id, set);
    }

    /** Adds one of some successors to the pending set of its marking. */
    public void offer(int marking, Successors successors, int index) {
        offer(marking, successors.layout(index), successors.set(index));
    }

    private void offer(int marking, int layout, int set) {
        int fitted = fit(marking, layout, set);
        put(marking, PENDING, sets.union(pending(marking), fitted));
    }

    /** Adds to a marking's visited set, and returns how many states that gains. */
    public long restore(int marking, Layout layout, int set) {
        return sets.size(addVisited(marking, fit(marking, layout.id, set)));
    }

    /** Moves a marking's pending set into its visited set, and returns the part that was new. */
    public int visit(int marking) {
        int pending = pending(marking);
        markings.set(marking, PENDING, EMPTY);
        return addVisited(marking, pending);
    }

    public void clear(int marking) {
        markings.set(marking, VISITED, EMPTY);
        markings.set(marking, PENDING, EMPTY);
    }

    /**
     * Replaces the contents of {@code moves} by the moves of a set of the marking with this key. {@code met} hears of
     * the goals that the marking meets whatever its clocks, at least the first time.
     */
    public void readMoves(int marking, IntArrayList key, int set, IntArrayList moves, Consumer<Goal> met) {
        int known = markings.get(marking, MOVES);
        if (known != NONE) {
            moveLists.readKey(known, moves);
            return;
        }
        graph.compile(key, layout(marking), set, moves, met);
        if (graph.reusable()) {
            markings.set(marking, MOVES, moveLists.intern(moves));
        }
    }

    /** Collects garbage if there is enough, and tells whether it did. {@code otherRoots} is as for {@link ClockSets#collect}. */
    public boolean collectIfDue(ClockSets.Roots otherRoots) {
        if (!sets.wantsCollection() && withYoungSets.size() < MOST_LISTED) {
            return false;
        }
        sets.collect(sets.wantsMajorCollection(size()), (all, keep) -> {
            if (all) {
                for (int marking = next(NONE); marking != NONE; marking = next(marking)) {
                    keep(marking, keep);
                }
            } else {
                withYoungSets.forEach(marking -> keep(marking, keep));
            }
            otherRoots.update(all, keep);
        });
        withYoungSets.clear();
        return true;
    }

    private void keep(int marking, IntUnaryOperator keep) {
        markings.set(marking, VISITED, keep.applyAsInt(visited(marking)));
        markings.set(marking, PENDING, keep.applyAsInt(pending(marking)));
        markings.set(marking, LAYOUT, layoutId(marking));
    }

    private int addVisited(int marking, int set) {
        if (set == EMPTY) {
            return EMPTY;
        }
        long added = sets.addNew(visited(marking), set);
        put(marking, VISITED, ClockSets.unionOf(added));
        return ClockSets.newOf(added);
    }

    /** Returns a set in the marking's layout, which is refined first if it must be. */
    private int fit(int marking, int layout, int set) {
        int own = layoutId(marking);
        if (own == layout) {
            return set;
        }
        Layouts.Conversion theirs = layouts.join(layout, own == NONE ? layout : own);
        if (theirs.joined() != own) {
            markings.set(marking, LAYOUT, (markings.get(marking, LAYOUT) & LISTED) | theirs.joined());
            markings.set(marking, MOVES, NONE);
            if (own != NONE) {
                Layouts.Conversion ours = layouts.join(own, theirs.joined());
                put(marking, VISITED, layouts.convert(visited(marking), ours));
                put(marking, PENDING, layouts.convert(pending(marking), ours));
            }
        }
        return layouts.convert(set, theirs);
    }

    private int layoutId(int marking) {
        return markings.get(marking, LAYOUT) & ~LISTED;
    }

    private void put(int marking, int field, int set) {
        markings.set(marking, field, set);
        int layout = markings.get(marking, LAYOUT);
        if (sets.isYoung(set) && (layout & LISTED) == 0) {
            markings.set(marking, LAYOUT, layout | LISTED);
            withYoungSets.add(marking);
        }
    }
}
