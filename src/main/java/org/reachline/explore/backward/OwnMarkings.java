package org.reachline.explore.backward;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.reachline.explore.tables.Grouping;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.explore.tables.StoreCursor;
import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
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
    /** Holds the words of each marking in turn. */
    final int[] cells;

    final int[] visited;
    private final MarkingCodec codec;
    private final Grouping grouping;
    /** The first bucket of each section. */
    private final int[] sections;
    /** The first marking of each bucket. */
    private final int[] buckets;

    private final Prefetch prefetch = new Prefetch();

    OwnMarkings(MarkingCodec codec, MarkingStore store, int[] groups, MemoryAccount memory) {
        this.codec = codec;
        grouping = store.grouping;
        words = codec.words();
        sections = memory.newInts((long) codec.nets().size() * ShardFunction.GROUPS + 1);
        forEach(store, groups, (cursor, group) -> sections[sectionOf(cursor.markings, cursor.at, group) + 1]++);
        count = Math.toIntExact(Arrays.stream(sections).asLongStream().sum());
        Arrays.setAll(sections, section -> Math.ceilDiv(sections[section], MARKINGS_PER_BUCKET));
        IntColumn.accumulate(sections);
        buckets = memory.newInts(sections[sections.length - 1] + 2L);
        forEach(store, groups, (cursor, group) -> buckets[bucketOf(cursor.markings, cursor.at, group)]++);
        IntColumn.accumulate(buckets);
        cells = memory.newInts((count + 1L) * words);
        visited = memory.newInts(count);
        forEach(store, groups, (cursor, group) -> {
            int marking = --buckets[bucketOf(cursor.markings, cursor.at, group)];
            PackedWords.copy(cursor.markings, cursor.at, cells, marking * words, words);
            visited[marking] = cursor.visited;
        });
    }

    int configurationOf(int marking) {
        return codec.configurationOf(cells, marking * words);
    }

    /** Returns the number after those of a configuration's markings. */
    int limitOf(int configuration) {
        return buckets[sections[(configuration + 1) * ShardFunction.GROUPS]];
    }

    /** Returns the number of the marking whose words begin at {@code at}, or {@link #ABSENT}. */
    int numberOf(int[] source, int at, int group) {
        return find(source, at, bucketOf(source, at, group));
    }

    int numberOf(State state) {
        int[] marking = codec.pack(state.configuration(), state.marking());
        return numberOf(marking, 0, ShardFunction.groupOfClocks(grouping.hashOf(marking)));
    }

    /** Does the same for the targets of all moves, so that their waits for memory overlap. */
    void findTargets(Moves moves, int[] numbers) {
        grouping.findHashes(moves);
        for (int first = 0; first < moves.size; first += Prefetch.AT_ONCE) {
            int limit = Math.min(moves.size, first + Prefetch.AT_ONCE);
            for (int move = first; move < limit; move++) {
                numbers[move] =
                        bucketOf(moves.targets, move * words, ShardFunction.groupOfClocks(moves.clockHashes[move]));
            }
            int read = 0;
            for (int move = first; move < limit; move++) {
                read += cells[buckets[numbers[move]] * words];
            }
            prefetch.use(read);
            for (int move = first; move < limit; move++) {
                numbers[move] = find(moves.targets, move * words, numbers[move]);
            }
        }
    }

    private int find(int[] source, int at, int bucket) {
        for (int marking = buckets[bucket]; marking < buckets[bucket + 1]; marking++) {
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
        return sections[section] + (int) ((hash * (sections[section + 1] - sections[section])) >>> Integer.SIZE);
    }

    private static void forEach(MarkingStore store, int[] groups, ObjIntConsumer<StoreCursor> action) {
        for (int group : groups) {
            for (StoreCursor cursor = new StoreCursor(store, wanted -> wanted == group); cursor.advance(); ) {
                action.accept(cursor, group);
            }
        }
    }
}
