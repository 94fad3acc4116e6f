package org.reachline.explore.tables;

import static com.google.common.base.Preconditions.checkState;
import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.reachline.platform.concurrent.Crew;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.symbolic.KeySearches;
import org.reachline.states.symbolic.KeyTable;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.UnionBatch;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * One owner's markings, each with the clock values that were <i>visited</i> and those that are <i>pending</i>, which may
 * overlap. One thread uses it at a time, unless it is {@link #share shared}.
 *
 * <p>A marking costs its words and one int, in the table of its shard. That int is its visited set. While it has a pending
 * set, it is that set instead, marked as {@link #QUEUED}, and the visited set waits in the {@link MarkingFrontier}.
 */
public final class MarkingStore implements ClockSets.DividedRoots {
    public static final int QUEUED = Integer.MIN_VALUE;

    /** The value of a marking that has been handed over, and is yet to be removed. */
    private static final int GONE = QUEUED | EMPTY;

    private static final int FEWEST_SHARED_CELLS = 1 << 10;

    public final MarkingFrontier frontier;
    public final Grouping grouping;
    public final RecentChanges changes;

    /** Those of its own thread. */
    public final Visits visits;

    private final MarkingCodec codec;
    private final int words;
    private final LabelledSets sets;
    private final UnionBatch unions;

    private final MemoryAccount memory;
    final ShardTables tables;
    private final KeySearches searches;
    private final StateCounts counts;
    private long size;
    private boolean restoresAgain;

    // These are by the position of a marking among those that are handled together.
    private final int[] slots = new int[Prefetch.AT_ONCE];

    private final int[] known = new int[Prefetch.AT_ONCE];
    private final int[] offered = new int[Prefetch.AT_ONCE];

    /** Receives a marking whose words begin at {@code at}. Either set may be empty. */
    @FunctionalInterface
    public interface Visitor {
        void accept(int[] markings, int at, int shard, int visited, int pending);
    }

    /** See {@link ShardTables} for the size from which a table is split. */
    public MarkingStore(SetGraph graph, long seed, int bytesToSplit, MemoryAccount memory) {
        this.memory = memory;
        codec = graph.codec();
        words = codec.words();
        tables = new ShardTables(words, HashCommon.mix(seed + 1), bytesToSplit, memory);
        searches = new KeySearches(words);
        sets = graph.sets();
        unions = new UnionBatch(sets);
        frontier = new MarkingFrontier(words, memory);
        grouping = new Grouping(graph);
        changes = new RecentChanges(memory);
        counts = new StateCounts(codec.nets().size());
        visits = new Visits(this, graph, counts);
    }

    public long size() {
        return size;
    }

    /** Returns the visited states of each configuration, in a new array. */
    public long[] states() {
        return counts.byConfiguration();
    }

    /** Returns the tables that have a group's markings between them. */
    public List<KeyTable> tablesOf(int group) {
        return tables.ofGroups(group, group + 1);
    }

    /** Returns how many markings a group has. */
    public long sizeOf(int group) {
        return tablesOf(group).stream().mapToLong(KeyTable::size).sum();
    }

    /** Gives back the room of all markings. It is empty afterwards, but for their {@link #states}. */
    public void freeTables() {
        tables.ofGroups(0, ShardFunction.GROUPS).forEach(table -> memory.free(table.cells));
        IntStream.range(0, ShardFunction.GROUPS).forEach(this::detach);
    }

    /** After that, takes a marking back whose states it still counts. */
    public void putBack(int[] markings, int at, int group, int visited) {
        long hash = codec.hash(markings, at);
        KeyTable table = tableOf(ShardFunction.shardIn(group, hash));
        table.add(table.find(markings, at, hash), markings, at, visited);
        size++;
    }

    /** Adds to the pending sets of some markings. */
    public void offer(Offers offers) {
        for (int index = 0; index < offers.size; index++) {
            searches.set(
                    index, tableOf(offers.shards[index]), offers.markings[offers.starts[index]], offers.hashes[index]);
        }
        searches.fetch(offers.size);
        int waiting = 0;
        for (int index = 0; index < offers.size; index++) {
            int at = offers.starts[index];
            int set = offers.sets[index];
            KeyTable table = tableOf(offers.shards[index]);
            int slot = searches.find(index, table, offers.markings, at);
            int value = table.value(slot);
            if ((value & ~QUEUED) == set) {
                continue;
            }
            if (value < 0) {
                known[waiting] = value & ~QUEUED;
                offered[waiting] = set;
                slots[waiting++] = index;
                continue;
            }
            frontier.add(offers.markings, at, value, offers.shards[index], offers.fromOtherGroup[index]);
            int pending = unions.intern(set, value, index) | QUEUED;
            if (value == EMPTY) {
                searches.add(index, table, slot, offers.markings, at, pending);
                size++;
                if (table.isFull()) {
                    tables.grow(offers.shards[index]);
                }
            } else {
                table.setValue(slot, pending);
            }
        }
        unite(offers, waiting);
        searches.end(offers.size);
        offers.size = 0;
    }

    /** Adds the offers that found other pending sets. */
    private void unite(Offers offers, int count) {
        sets.prefetchUnions(known, offered, count);
        for (int position = 0; position < count; position++) {
            int index = slots[position];
            KeyTable table = tableOf(offers.shards[index]);
            int slot = searches.find(index, table, offers.markings, offers.starts[index]);
            table.setValue(slot, unions.union(table.value(slot) & ~QUEUED, offered[position], index) | QUEUED);
        }
        unions.finish((index, pending) -> {
            KeyTable table = tableOf(offers.shards[index]);
            table.setValue(searches.find(index, table, offers.markings, offers.starts[index]), pending | QUEUED);
        });
    }

    /** Says whether it may be given markings that it has restored before, as when a load goes on after a fault. It passes over those. */
    public void expectRestoredAgain(boolean expected) {
        restoresAgain = expected;
    }

    /** Adds a marking that this owner lacks, with its visited set. */
    public void restore(int[] markings, int at, int group, int visited) {
        long hash = codec.hash(markings, at);
        KeyTable table = tableOf(ShardFunction.shardIn(group, hash));
        restore(table, table.find(markings, at, hash), markings, at, group, visited);
    }

    /** Does the same for some markings of one group, which is about to hold at least {@code expected}. */
    public void restoreAll(StateSets arrived, int[] visited, int group, int expected) {
        if (tablesOf(group).size() <= 1) {
            tableOf(ShardFunction.shardIn(group, 0)).reserve(expected);
        }
        int[] shards = slots;
        for (int index = 0; index < arrived.size; index++) {
            long hash = codec.hash(arrived.markings, index * words);
            shards[index] = ShardFunction.shardIn(group, hash);
            searches.set(index, tableOf(shards[index]), arrived.markings[index * words], hash);
        }
        searches.fetch(arrived.size);
        for (int index = 0; index < arrived.size; index++) {
            KeyTable table = tableOf(shards[index]);
            int slot = searches.find(index, table, arrived.markings, index * words);
            restore(table, slot, arrived.markings, index * words, group, visited[index]);
        }
        searches.end(arrived.size);
    }

    private void restore(KeyTable table, int slot, int[] markings, int at, int group, int visited) {
        if (table.value(slot) != EMPTY) {
            checkState(restoresAgain, "a marking was restored twice, or after its successors");
            return;
        }
        table.add(slot, markings, at, visited);
        size++;
        count(markings, at, group, sets.store().weight(visited));
    }

    /** Returns the visited set of a marking, or the empty set if this owner lacks it or it has pending states. */
    public int visited(int[] marking) {
        KeyTable table = tableOf(shardOf(marking));
        return Math.max(EMPTY, table.value(table.find(marking, 0, codec.hash(marking, 0))));
    }

    public int shardOf(int[] marking) {
        return ShardFunction.shardOf(grouping.hashOf(marking), codec.hash(marking, 0));
    }

    /** Returns the visits of a thread of a team. Their states count once they are {@link #count(StateCounts) given here}. */
    public Visits newVisits(SetGraph graph) {
        return new Visits(this, graph, new StateCounts(codec.nets().size()));
    }

    /** Takes over the numbers of some visited states. */
    public void count(StateCounts more) {
        counts.takeAll(more);
    }

    void countMarkings(long more) {
        size += more;
    }

    /** Begins a burst of so many threads, which use {@link Visits} and {@link SharedOffers}. Nothing else is used until that ends. */
    public SharedFrontier share(int threads) {
        for (int group = 0; group < ShardFunction.GROUPS; group++) {
            tableOf(ShardFunction.shardIn(group, 0)).reserve(FEWEST_SHARED_CELLS / (words + 1));
        }
        return frontier.share(threads);
    }

    /** After a burst. */
    public void growFullTables(Crew crew) {
        tables.growAllFull(crew);
    }

    /** Fetches what {@link #pending} will read for a few records, from the one with an index on. Several threads may do so at once. */
    void prefetchPending(RecordQueue queue, int first) {
        KeySearches own = new KeySearches(words);
        int count = Math.min(Prefetch.AT_ONCE, queue.size() - first);
        for (int index = 0; index < count; index++) {
            int record = queue.get(first + index);
            own.set(index, tableOf(queue.second(record)), queue.cells[record], codec.hash(queue.cells, record));
        }
        own.fetch(count);
    }

    /** Returns the pending set of a record of the frontier. */
    int pending(RecordQueue queue, int record) {
        KeyTable table = tableOf(queue.second(record));
        return table.value(table.find(queue.cells, record, codec.hash(queue.cells, record))) & ~QUEUED;
    }

    /** Hands over the markings of some shards that have pending states. {@link #release} or {@link #detach} must follow for their groups. */
    public void releasePending(IntPredicate leaves, Visitor leaving) {
        for (RecordQueue queue : frontier.queues()) {
            RecordQueue all = new RecordQueue(words, memory);
            all.takeAll(queue);
            while (!all.isEmpty()) {
                int record = all.remove();
                int shard = all.second(record);
                if (leaves.test(shard)) {
                    KeyTable table = tableOf(shard);
                    int slot = table.find(all.cells, record, codec.hash(all.cells, record));
                    leave(all.cells, record, shard, all.first(record), table.value(slot) & ~QUEUED, leaving);
                    table.setValue(slot, GONE);
                } else {
                    queue.add(all.cells, record, all.first(record), shard);
                }
            }
            memory.free(all.cells);
        }
    }

    /** Hands over the other markings of some shards of a group, and frees their room. */
    public void release(int group, IntPredicate leaves, Visitor leaving) {
        for (KeyTable table : tablesOf(group)) {
            size -= table.size();
            table.removeIf(slot -> {
                int shard = ShardFunction.shardIn(group, codec.hash(table.cells, slot));
                if (leaves.test(shard) && table.value(slot) != GONE) {
                    leave(table.cells, slot, shard, table.value(slot), EMPTY, leaving);
                }
                return leaves.test(shard);
            });
            size += table.size();
        }
    }

    /** Gives a group's tables up. Its states count as this owner's until they are {@link #subtract}ed. */
    public void detach(int group) {
        size -= sizeOf(group);
        tables.forget(group);
    }

    /** A marking's visited states have left. */
    public void subtract(int[] markings, int at, int group, int visited) {
        count(markings, at, group, -sets.store().weight(visited));
    }

    /** Keeps the sets of a table in a collection. */
    public static void update(KeyTable table, IntUnaryOperator keep) {
        update(table, keep, 0, 1);
    }

    private static void update(KeyTable table, IntUnaryOperator keep, int part, int parts) {
        table.replaceValues(value -> keep.applyAsInt(value & ~QUEUED) | (value & QUEUED), part, parts);
    }

    @Override
    public void updatePart(IntUnaryOperator keep, int part, int parts) {
        for (KeyTable table : tables.ofGroups(0, ShardFunction.GROUPS)) {
            update(table, keep, part, parts);
        }
        List<RecordQueue> queues = frontier.queues();
        for (int index = part; index < queues.size(); index += parts) {
            queues.get(index).replace(0, keep);
        }
    }

    private void leave(int[] markings, int at, int shard, int visited, int pending, Visitor leaving) {
        subtract(markings, at, ShardFunction.groupOf(shard), visited);
        leaving.accept(markings, at, shard, visited, pending);
    }

    private void count(int[] markings, int at, int group, long gained) {
        counts.add(codec.configurationOf(markings, at), group, gained);
    }

    KeyTable tableOf(int shard) {
        return tables.of(shard);
    }
}
