package org.reachline.explore.backward;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.reachline.explore.tables.Grouping;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.explore.tables.StoreCursor;
import org.reachline.model.State;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * Some counted markings with their visited sets, numbered from 0. One thread uses it at a time.
 *
 * <p>They are sorted by configuration, then by {@link ShardFunction group}, and within such a <i>section</i> into <i>buckets</i> by their
 * hash. So they need no table to be found, and those that share sets and formulas lie together.
 */
final class OwnMarkings {
    static final int ABSENT = -1;
    private static final int MARKINGS_PER_BUCKET = 3;
    /** Differs from those of the tables that the markings come from. */
    private static final long SEED = 0x2545F4914F6CDD1DL;

    final int count;
    final int words;
    final SetColumn visited;
    private final IntColumn spelled;
    private final Filter filter;
    private final MarkingCodec codec;
    private final Grouping grouping;
    /** The first bucket of each section. */
    private final IntColumn sections;
    /** The first marking of each bucket. */
    private final IntColumn buckets;

    private final Prefetch prefetch = new Prefetch();

    /** Chooses among markings by their words, which begin at {@code at}. */
    @FunctionalInterface
    interface Filter {
        Filter ALL = (_, _) -> true;

        boolean takes(int[] markings, int at);
    }

    /** Takes the markings that are in some groups of a store and pass a filter. */
    OwnMarkings(MarkingCodec codec, MarkingStore store, int[] groups, Filter filter, Columns columns) {
        this.codec = codec;
        this.filter = filter;
        grouping = store.grouping;
        words = codec.words();
        sections = new IntColumn((long) codec.nets().size() * ShardFunction.GROUPS + 1, columns);
        int[] firstBuckets = sections.cellsToChange();
        forEach(store, groups, (cursor, group) -> firstBuckets[sectionOf(cursor.markings, cursor.at, group) + 1]++);
        count = Math.toIntExact(Arrays.stream(firstBuckets).asLongStream().sum());
        Arrays.setAll(firstBuckets, section -> Math.ceilDiv(firstBuckets[section], MARKINGS_PER_BUCKET));
        IntColumn.accumulate(firstBuckets);
        buckets = new IntColumn(firstBuckets[firstBuckets.length - 1] + 2L, columns);
        int[] firstMarkings = buckets.cellsToChange();
        forEach(store, groups, (cursor, group) -> firstMarkings[bucketOf(cursor.markings, cursor.at, group)]++);
        IntColumn.accumulate(firstMarkings);
        spelled = new IntColumn((count + 1L) * words, columns);
        visited = new SetColumn(count, columns);
        forEach(store, groups, (cursor, group) -> {
            int marking = --firstMarkings[bucketOf(cursor.markings, cursor.at, group)];
            PackedWords.copy(cursor.markings, cursor.at, spelled.cellsToChange(), marking * words, words);
            visited.set(marking, cursor.visited);
        });
    }

    /** Returns the words of each marking in turn. See {@link IntColumn#cells}. */
    int[] cells() {
        return spelled.cells();
    }

    int configurationOf(int marking) {
        return codec.configurationOf(cells(), marking * words);
    }

    /** Returns the number after those of a configuration's markings. */
    int limitOf(int configuration) {
        return buckets.get(sections.get((configuration + 1) * ShardFunction.GROUPS));
    }

    /** Puts all markings back into the store that they were taken from, whose tables have been freed. */
    void putBack(MarkingStore store) {
        for (int section = 0; section < sections.size() - 1; section++) {
            int limit = buckets.get(sections.get(section + 1));
            for (int marking = buckets.get(sections.get(section)); marking < limit; marking++) {
                store.putBack(cells(), marking * words, section % ShardFunction.GROUPS, visited.get(marking));
            }
        }
    }

    /** Returns the number of the marking whose words begin at {@code at}, or {@link #ABSENT}. */
    int numberOf(int[] source, int at, int group) {
        return find(source, at, bucketOf(source, at, group));
    }

    int numberOf(State state) {
        int[] marking = codec.pack(state.configuration(), state.marking());
        // The filter spares it the loading of its columns.
        return !filter.takes(marking, 0)
                ? ABSENT
                : numberOf(marking, 0, ShardFunction.groupOfClocks(grouping.hashOf(marking)));
    }

    /** Does the same for the targets of all moves, so that their waits for memory overlap. */
    void findTargets(Moves moves, int[] numbers) {
        grouping.findHashes(moves);
        int[] cells = cells();
        for (int first = 0; first < moves.size; first += Prefetch.AT_ONCE) {
            int limit = Math.min(moves.size, first + Prefetch.AT_ONCE);
            for (int move = first; move < limit; move++) {
                numbers[move] =
                        bucketOf(moves.targets, move * words, ShardFunction.groupOfClocks(moves.clockHashes[move]));
            }
            int read = 0;
            for (int move = first; move < limit; move++) {
                read += cells[buckets.get(numbers[move]) * words];
            }
            prefetch.use(read);
            for (int move = first; move < limit; move++) {
                numbers[move] = find(moves.targets, move * words, numbers[move]);
            }
        }
    }

    private int find(int[] source, int at, int bucket) {
        int[] cells = cells();
        for (int marking = buckets.get(bucket); marking < buckets.get(bucket + 1); marking++) {
            int own = marking * words;
            if (((cells[own] ^ source[at]) | (cells[own + 1] ^ source[at + 1])) == 0
                    && PackedWords.restEquals(cells, own, source, at, words)) {
                return marking;
            }
        }
        return ABSENT;
    }

    private int sectionOf(int[] source, int at, int group) {
        return codec.configurationOf(source, at) * ShardFunction.GROUPS + group;
    }

    /** An empty section gives a bucket of the next. */
    private int bucketOf(int[] source, int at, int group) {
        int section = sectionOf(source, at, group);
        long hash = (codec.hash(source, at) * SEED) >>> Integer.SIZE;
        return sections.get(section)
                + (int) ((hash * (sections.get(section + 1) - sections.get(section))) >>> Integer.SIZE);
    }

    private void forEach(MarkingStore store, int[] groups, ObjIntConsumer<StoreCursor> action) {
        for (int group : groups) {
            for (StoreCursor cursor = new StoreCursor(store, wanted -> wanted == group); cursor.advance(); ) {
                if (filter.takes(cursor.markings, cursor.at)) {
                    action.accept(cursor, group);
                }
            }
        }
    }
}
