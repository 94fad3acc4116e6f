package org.reachline.explore.tables;

import static org.reachline.explore.tables.MarkingStore.QUEUED;
import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.symbolic.IdleTurns;
import org.reachline.states.symbolic.KeySearches;
import org.reachline.states.symbolic.KeyTable;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.marking.MarkingCodec;

/** Moves the pending sets of a few markings of a {@link MarkingStore} into their visited sets. One thread uses it at a time. */
public final class Visits {
    /** The parts of the pending sets that were new. */
    public final StateSets fresh;

    /** The group of each of those. */
    public final int[] freshGroups = new int[Prefetch.AT_ONCE];

    /** The indexes in {@link #fresh} of the markings that were never visited before. */
    public final IntArrayList firstVisits = new IntArrayList();

    /** The shard of each marking that was taken. */
    public final int[] shards = new int[Prefetch.AT_ONCE];

    /** Gains the new states. */
    public final StateCounts counts;

    private final MarkingStore store;
    private final MarkingCodec codec;
    private final LabelledSets sets;
    private final IdleTurns idleTurns;
    private final KeySearches searches;

    // These are by the position of a marking among those that were taken.
    private final int[] slots = new int[Prefetch.AT_ONCE];
    private final int[] values = new int[Prefetch.AT_ONCE];
    private final int[] known = new int[Prefetch.AT_ONCE];
    private final int[] offered = new int[Prefetch.AT_ONCE];

    /** By the index in {@link #fresh}, the visited set before the visit. */
    private final int[] earlier = new int[Prefetch.AT_ONCE];

    Visits(MarkingStore store, SetGraph graph, StateCounts counts) {
        this.store = store;
        this.counts = counts;
        codec = graph.codec();
        sets = graph.sets();
        idleTurns = new IdleTurns(graph);
        searches = new KeySearches(codec.words());
        fresh = graph.newSources(StateSets.CAPACITY);
    }

    /** Takes some markings from the store's own frontier. No other thread uses the store. */
    public void visit(int count) {
        RecordQueue queue = store.frontier.ready;
        for (int index = 0; index < count; index++) {
            noteSearch(queue, index);
        }
        searches.fetch(count);
        for (int index = 0; index < count; index++) {
            KeyTable table = store.tableOf(shards[index]);
            slots[index] = searches.find(index, table, queue.cells, queue.get(index));
            offered[index] = table.value(slots[index]) & ~QUEUED;
        }
        searches.end(count);
        addOffered(queue, count);
        for (int index = 0; index < count; index++) {
            store.tableOf(shards[index]).setValue(slots[index], known[index]);
        }
        listFresh(queue, count);
        store.changes.note(fresh, codec);
    }

    /**
     * Takes the markings that a port has taken. If another thread adds to a pending set meanwhile, its marking goes back into the
     * frontier, with the larger visited set.
     */
    public void visit(SharedFrontier.Port port) {
        RecordQueue queue = port.taken;
        int count = queue.size();
        for (int index = 0; index < count; index++) {
            noteSearch(queue, index);
        }
        searches.fetch(count);
        for (int index = 0; index < count; index++) {
            KeyTable table = store.tableOf(shards[index]);
            slots[index] = table.findShared(searches.home(index), queue.cells, queue.get(index));
            values[index] = table.sharedValue(slots[index]);
            offered[index] = values[index] & ~QUEUED;
        }
        searches.end(count);
        addOffered(queue, count);
        for (int index = 0; index < count; index++) {
            if (!store.tableOf(shards[index]).replaceShared(slots[index], values[index], known[index])) {
                port.add(queue.cells, queue.get(index), known[index], shards[index], true);
            }
        }
        listFresh(queue, count);
    }

    /** Replaces the known and the offered sets by the visited and the fresh ones. */
    private void addOffered(RecordQueue queue, int count) {
        sets.addAll(known, offered, count);
        for (int index = 0; index < count && idleTurns.hasLoops(); index++) {
            if (offered[index] != EMPTY) {
                long added = idleTurns.follow(queue.cells, queue.get(index), known[index], offered[index]);
                known[index] = ClockSets.unionOf(added);
                offered[index] = ClockSets.newOf(added);
            }
        }
    }

    private void noteSearch(RecordQueue queue, int index) {
        int record = queue.get(index);
        known[index] = queue.first(record);
        shards[index] = queue.second(record);
        searches.set(index, store.tableOf(shards[index]), queue.cells[record], codec.hash(queue.cells, record));
    }

    private void listFresh(RecordQueue queue, int count) {
        fresh.size = 0;
        firstVisits.clear();
        for (int index = 0; index < count; index++) {
            int record = queue.remove();
            if (queue.first(record) == EMPTY) {
                firstVisits.add(fresh.size);
            }
            if (offered[index] != EMPTY) {
                freshGroups[fresh.size] = ShardFunction.groupOf(shards[index]);
                earlier[fresh.size] = queue.first(record);
                known[fresh.size] = known[index];
                fresh.add(queue.cells, record, offered[index]);
            }
        }
        ClockSets clockSets = sets.store();
        clockSets.prefetch(fresh.sets, fresh.size);
        for (int index = 0; index < fresh.size; index++) {
            counts.add(
                    codec.configurationOf(fresh.markings, index * fresh.words),
                    freshGroups[index],
                    clockSets.gain(earlier[index], known[index], fresh.sets[index]));
        }
    }
}
