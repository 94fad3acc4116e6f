package org.reachline.explore.backward;

import com.google.common.collect.Iterables;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.StoreCursor;
import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.symbolic.KeySearches;
import org.reachline.states.symbolic.KeyTable;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * One owner's counted markings, numbered from 0, and the moves between them. One thread uses it at a time.
 *
 * <p>The markings of other owners that its moves lead to are <i>copies</i>, and have the numbers after its own. It <i>subscribes</i> to
 * each of them, and their owners then tell it of every change. So every move is followed back by the owner of its source, and
 * a change crosses the network once for each subscriber, however many moves it bears on.
 */
final class MarkingGraph {
    static final int ABSENT = -1;

    /** A move is the marking at its other end, and its {@link MoveLabels label}. A subscriber is an owner, and its number for its copy. */
    static final int PAIR = 2;

    /** Differs from those of the tables that the markings come from, which they leave in the order of their slots. */
    private static final long SEED = 0x2545F4914F6CDD1DL;

    final int words;

    private final MarkingCodec codec;

    /** Holds the words of each marking in turn. */
    private final IntColumn markings;

    /** The set of each own marking. */
    final IntColumn visited;

    private final IntColumn ownersOfCopies;
    private final IntColumn shapes;
    private final IntColumn firstLeaving;
    private final IntColumn leaving;
    private final IntColumn subscriptions;
    private final KeyTable numbers;
    private final KeySearches searches;
    private final MemoryAccount memory;
    private @Nullable Lists entering;
    private @Nullable Lists subscribers;

    /** Some pairs for each marking. They lie in the cells from its {@code first} up to that of the next. */
    record Lists(int[] first, int[] cells) {}

    MarkingGraph(MarkingCodec codec, MemoryAccount memory) {
        this.codec = codec;
        words = codec.words();
        this.memory = memory;
        markings = new IntColumn(memory);
        visited = new IntColumn(memory);
        ownersOfCopies = new IntColumn(memory);
        shapes = new IntColumn(memory);
        firstLeaving = new IntColumn(memory);
        leaving = new IntColumn(memory);
        subscriptions = new IntColumn(memory);
        numbers = new KeyTable(words, SEED, memory);
        searches = new KeySearches(words);
        firstLeaving.add(0);
    }

    int ownCount() {
        return visited.size;
    }

    /** Includes the copies. */
    int count() {
        return numbers.size();
    }

    /** The words of a marking begin at its number times {@link #words}. */
    int[] markings() {
        return markings.cells;
    }

    /** Adds all own markings, before any copy. Those of a configuration lie together, since most sets and searches are about a few. */
    void addOwn(MarkingStore store) {
        int[] next = new int[codec.nets().size() + 1];
        for (StoreCursor cursor = new StoreCursor(store); cursor.advance(); ) {
            next[codec.configurationOf(cursor.markings, cursor.at) + 1]++;
        }
        accumulate(next);
        int count = next[next.length - 1];
        visited.allocate(count);
        markings.allocate((long) count * words);
        for (StoreCursor cursor = new StoreCursor(store); cursor.advance(); ) {
            int marking = next[codec.configurationOf(cursor.markings, cursor.at)]++;
            System.arraycopy(cursor.markings, cursor.at, markings.cells, marking * words, words);
            visited.cells[marking] = cursor.visited;
        }
        numbers.reserve(count);
        for (int marking = 0; marking < count; marking++) {
            if (marking % Prefetch.AT_ONCE == 0) {
                prefetch(markings.cells, marking, count);
            }
            number(markings.cells, marking * words);
        }
    }

    /** Adds another owner's marking that it lacks, and returns its number. */
    int addCopy(int[] source, int at, int owner) {
        for (int word = 0; word < words; word++) {
            markings.add(source[at + word]);
        }
        ownersOfCopies.add(owner);
        number(source, at);
        return count() - 1;
    }

    /** Fetches what it takes to find the numbers of the next few markings of an array. See {@link Prefetch}. */
    void prefetch(int[] source, int first, int limit) {
        int count = Math.min(Prefetch.AT_ONCE, limit - first);
        for (int index = 0, at = first * words; index < count; index++, at += words) {
            searches.set(index, numbers, source[at], PackedWords.hash(source, at, words));
        }
        searches.fetch(count);
        searches.end(count);
    }

    private void number(int[] source, int at) {
        numbers.add(numbers.find(source, at), source, at, count() + 1);
    }

    int ownerOf(int copy) {
        return ownersOfCopies.cells[copy - ownCount()];
    }

    int configurationOf(int marking) {
        return codec.configurationOf(markings.cells, marking * words);
    }

    /** Returns the number of the marking whose words begin at {@code at}, or {@link #ABSENT}. */
    int numberOf(int[] source, int at) {
        return numbers.value(numbers.find(source, at)) - 1;
    }

    /** Returns the number of a reachable state's marking, or {@link #ABSENT} if it has another owner. */
    int ownNumberOf(State state) {
        int number = numberOf(codec.pack(state.configuration(), state.marking()), 0);
        return number < ownCount() ? number : ABSENT;
    }

    /** Adds a move of the first own marking that has not been {@link #endMoves ended}. */
    void addMove(int target, int label) {
        leaving.add(target);
        leaving.add(label);
    }

    void endMoves(int shape) {
        shapes.add(shape);
        firstLeaving.add(leaving.size);
    }

    /**
     * Gives each marking its rank, less 1, as its number. There are no copies, and no list but of the leaving moves has been asked for.
     *
     * @param others further columns with a cell for each marking
     */
    void renumber(int[] ranks, Iterable<IntColumn> others) {
        Iterables.concat(List.of(visited, shapes), others).forEach(column -> column.permute(ranks, 1));
        markings.permute(ranks, words);
        numbers.replaceValues(value -> value == 0 ? 0 : ranks[value - 1]);
        int[] first = memory.newInts(ownCount() + 1L);
        for (int marking = 0; marking < ownCount(); marking++) {
            first[ranks[marking]] = firstLeaving.cells[marking + 1] - firstLeaving.cells[marking];
        }
        accumulate(first);
        int[] moves = memory.newInts(leaving.size);
        for (int marking = 0; marking < ownCount(); marking++) {
            int to = first[ranks[marking] - 1];
            for (int at = firstLeaving.cells[marking]; at < firstLeaving.cells[marking + 1]; at += PAIR, to += PAIR) {
                moves[to] = ranks[leaving.cells[at]] - 1;
                moves[to + 1] = leaving.cells[at + 1];
            }
        }
        firstLeaving.replace(first);
        leaving.replace(moves);
    }

    void addSubscriber(int marking, int owner, int copy) {
        subscriptions.add(marking);
        subscriptions.add(owner);
        subscriptions.add(copy);
    }

    int shapeOf(int marking) {
        return shapes.cells[marking];
    }

    Lists leaving() {
        return new Lists(firstLeaving.cells, leaving.cells);
    }

    /** All moves have been added. */
    Lists entering() {
        if (entering == null) {
            int[] first = ends(count(), leaving, PAIR);
            int[] cells = memory.newInts(leaving.size);
            for (int source = ownCount() - 1; source >= 0; source--) {
                for (int move = firstLeaving.cells[source]; move < firstLeaving.cells[source + 1]; move += PAIR) {
                    put(first, cells, leaving.cells[move], source, leaving.cells[move + 1]);
                }
            }
            entering = new Lists(first, cells);
        }
        return entering;
    }

    /** All subscribers have been added. */
    Lists subscribers() {
        if (subscribers == null) {
            int[] listed = subscriptions.cells;
            int[] first = ends(ownCount(), subscriptions, 1 + PAIR);
            int[] cells = memory.newInts(first[ownCount()]);
            for (int at = 0; at < subscriptions.size; at += 1 + PAIR) {
                put(first, cells, listed[at], listed[at + 1], listed[at + 2]);
            }
            subscriptions.free();
            subscribers = new Lists(first, cells);
        }
        return subscribers;
    }

    /** Returns where each marking's list ends, if it has a pair for each record that begins with its number. */
    private int[] ends(int count, IntColumn records, int recordInts) {
        int[] ends = memory.newInts(count + 1L);
        for (int at = 0; at < records.size; at += recordInts) {
            ends[records.cells[at]] += PAIR;
        }
        accumulate(ends);
        return ends;
    }

    private static void accumulate(int[] counts) {
        for (int index = 1; index < counts.length; index++) {
            counts[index] += counts[index - 1];
        }
    }

    /** Fills a list from its end, which so becomes its beginning. */
    private static void put(int[] first, int[] cells, int marking, int one, int other) {
        first[marking] -= PAIR;
        cells[first[marking]] = one;
        cells[first[marking] + 1] = other;
    }
}
