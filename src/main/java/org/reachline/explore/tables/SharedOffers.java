package org.reachline.explore.tables;

import static org.reachline.explore.tables.MarkingStore.QUEUED;
import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.Arrays;
import org.reachline.explore.shard.ShardMap;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.symbolic.KeySearches;
import org.reachline.states.symbolic.KeyTable;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.UnionBatch;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * Adds one thread's images to the pending sets of a {@link MarkingStore} that other threads add to as well.
 *
 * <p>It takes no lock. It reads a marking's value, works out the next, and sets that only if the value is still the same. If not, it
 * offers the result again. Whoever marks a value as queued puts its marking into the frontier, so that is there just once.
 * Tables grow only between bursts, so a new marking that finds its table full waits until then.
 */
public final class SharedOffers {
    private final MarkingStore store;
    private final MarkingCodec codec;
    private final int words;
    private final LabelledSets sets;
    private final SharedFrontier.Port port;
    private final UnionBatch unions;
    private final UnionBatch.Results commit = this::commit;
    private final KeySearches searches;
    private final Offers offers = new Offers();

    /** New markings with their sets and shards. */
    private final RecordQueue postponed;

    /** By the first shard of each table, how many more markings it may add to that. */
    private final int[] room = new int[ShardMap.SHARDS];

    private long added;

    // By the index of an offer: its table, its slot or the complement of a free one, the value that was there,
    // and its ticket or 0.
    private final KeyTable[] tables = new KeyTable[Prefetch.AT_ONCE];
    private final int[] slots = new int[Prefetch.AT_ONCE];
    private final int[] values = new int[Prefetch.AT_ONCE];
    private final int[] tickets = new int[Prefetch.AT_ONCE];

    /** For each hash, the latest offer that got a ticket. It is never cleared, since every match is checked. */
    private final int[] latest = new int[8 * Prefetch.AT_ONCE];

    // The indexes of the offers that are being added, and of those that must be added again.
    private final int[] waiting = new int[Prefetch.AT_ONCE];
    private final int[] lost = new int[Prefetch.AT_ONCE];
    private int lostCount;

    private final int[] known = new int[Prefetch.AT_ONCE];
    private final int[] offered = new int[Prefetch.AT_ONCE];

    public SharedOffers(MarkingStore store, SetGraph graph, SharedFrontier.Port port, MemoryAccount memory) {
        this.store = store;
        this.port = port;
        codec = graph.codec();
        words = codec.words();
        sets = graph.sets();
        unions = new UnionBatch(sets);
        searches = new KeySearches(words);
        postponed = new RecordQueue(words, memory);
    }

    /** Takes the images of some moves. The store owns all shards. */
    public void offer(StateSets from, Moves moves) {
        offers.markings = moves.targets;
        for (int move = 0; move < moves.size; move++) {
            long hash = codec.hash(moves.targets, move * words);
            int clockHash = moves.clockHashes[move];
            boolean otherGroup = clockHash != from.clockHash(moves.sources[move]);
            offers.add(move * words, hash, ShardFunction.shardOf(clockHash, hash), moves.images[move], otherGroup);
            if (offers.isFull() || move + 1 == moves.size) {
                addOffers();
            }
        }
    }

    /** Whether the burst should end, so that a table can grow. */
    public boolean lacksRoom() {
        return !postponed.isEmpty();
    }

    /** After a burst, makes the sizes of the store and its tables exact. */
    public void returnRoom() {
        for (int shard = 0; shard < room.length; shard++) {
            if (room[shard] > 0) {
                store.tableOf(shard).returnRoom(room[shard]);
                room[shard] = 0;
            }
        }
        store.countMarkings(added);
        added = 0;
    }

    /** Once all have returned their room, and before any collection, adds the markings that had to wait. */
    public void addPostponed() {
        offers.markings = postponed.cells;
        while (!postponed.isEmpty()) {
            int record = postponed.remove();
            offers.add(
                    record,
                    codec.hash(postponed.cells, record),
                    postponed.second(record),
                    postponed.first(record),
                    true);
            if (offers.isFull() || postponed.isEmpty()) {
                store.offer(offers);
            }
        }
        postponed.free();
    }

    private void addOffers() {
        for (int index = 0; index < offers.size; index++) {
            tables[index] = store.tableOf(offers.shards[index]);
            searches.set(index, tables[index], offers.markings[offers.starts[index]], offers.hashes[index]);
            lost[index] = index;
        }
        searches.fetch(offers.size);
        for (lostCount = offers.size; lostCount > 0; ) {
            Arrays.fill(tickets, 0, offers.size, 0);
            int count = addOrList();
            sets.prefetchUnions(known, offered, count);
            for (int position = 0; position < count; position++) {
                add(waiting[position], known[position]);
            }
            unions.finish(commit);
        }
        searches.end(offers.size);
        offers.size = 0;
    }

    /** Adds the offers that need no union. Lists the others with their markings' pending sets, and returns how many there are. */
    private int addOrList() {
        int count = 0;
        int open = lostCount;
        lostCount = 0;
        for (int position = 0; position < open; position++) {
            int index = lost[position];
            KeyTable table = tables[index];
            int slot = table.findShared(searches.home(index), offers.markings, offers.starts[index]);
            int value = slot < 0 ? EMPTY : table.sharedValue(slot);
            if ((value & ~QUEUED) == offers.sets[index]) {
                continue;
            }
            slots[index] = slot;
            values[index] = value;
            if (value >= 0 && ClockSets.isInterned(offers.sets[index])) {
                commit(index, offers.sets[index]);
            } else {
                known[count] = value < 0 ? value & ~QUEUED : EMPTY;
                offered[count] = known[count] == EMPTY ? EMPTY : offers.sets[index];
                waiting[count++] = index;
            }
        }
        return count;
    }

    private void add(int index, int pending) {
        int bucket = (int) offers.hashes[index] & latest.length - 1;
        int earlier = latest[bucket];
        if (earlier < offers.size && tickets[earlier] != 0 && haveOneMarking(earlier, index)) {
            var _ = unions.union(tickets[earlier], offers.sets[index], earlier);
            return;
        }
        int result = pending == EMPTY
                ? unions.intern(offers.sets[index], values[index], index)
                : unions.union(pending, offers.sets[index], index);
        if (UnionBatch.isTicket(result)) {
            tickets[index] = result;
            latest[bucket] = index;
        } else {
            commit(index, result);
        }
    }

    private boolean haveOneMarking(int one, int other) {
        int at = offers.starts[one];
        int otherAt = offers.starts[other];
        return offers.hashes[one] == offers.hashes[other]
                && Arrays.equals(offers.markings, at, at + words, offers.markings, otherAt, otherAt + words);
    }

    /** The set is interned. It has the offer, and the pending set that was read. */
    private void commit(int index, int pending) {
        int value = values[index];
        if ((value & ~QUEUED) == pending) {
            return;
        }
        if (value == EMPTY && !hasRoom(index)) {
            postponed.add(offers.markings, offers.starts[index], pending, offers.shards[index]);
        } else if (!(value == EMPTY
                ? addMarking(index, pending)
                : tables[index].replaceShared(slots[index], value, pending | QUEUED))) {
            offers.sets[index] = pending;
            lost[lostCount++] = index;
        } else if (value >= 0) {
            port.add(offers.markings, offers.starts[index], value, offers.shards[index], offers.fromOtherGroup[index]);
        }
    }

    private boolean hasRoom(int index) {
        int first = store.tables.firstBeside(offers.shards[index]);
        if (room[first] == 0) {
            room[first] = tables[index].takeRoom();
        }
        return room[first] > 0;
    }

    private boolean addMarking(int index, int pending) {
        boolean done = tables[index].addShared(~slots[index], offers.markings, offers.starts[index], pending | QUEUED);
        if (done) {
            room[store.tables.firstBeside(offers.shards[index])]--;
            added++;
        }
        return done;
    }
}
