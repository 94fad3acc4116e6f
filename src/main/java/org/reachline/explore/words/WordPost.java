package org.reachline.explore.words;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.ShardExchange;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.ShardSnapshots;
import org.reachline.explore.shard.SliceTree;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.words.MoveLists;
import org.reachline.states.words.WordGraph;
import org.reachline.states.words.WordList;

/**
 * Takes letters to their owners: into this one's {@link WordStore}, or into a batch. They may have successors, come in a batch, or hold
 * the markings of a shard that this owner has lost. One thread uses it.
 */
public final class WordPost {
    /** So many full batches are worth sending at once. */
    private static final int LARGE_BATCHES = 2;

    private static final int NO_MOVE = 0;

    private final WordStore store;
    private final WordCensus census;
    private final int markingWords;
    private final int batchBytes;
    private final MemoryAccount memory;
    private final LetterReader letters;
    private final int[] numbers;
    private final HomeShards homes;
    private final WordList list;
    private final MoveLists moves;

    /** Letters from this owner to itself. */
    private final LetterWriter own;

    // Letters whose shards are not known yet, and the move of each, at which its shard is then noted.
    private final LetterWriter unaddressed;
    private final IntArrayList unaddressedMoves = new IntArrayList();

    private final Deque<Map.Entry<Integer, byte[]>> fullBatches = new ArrayDeque<>();

    /** The owners whose writers may have letters. */
    private final IntArrayList addressed = new IntArrayList();

    private LetterWriter[] writers = {};
    private long outgoingBytes;

    private short[] owners = {};
    private int self = -1;
    private @Nullable SliceTree slices;

    /** If there is such a set, the only shards to which letters go. */
    private @Nullable BitSet wanted;

    /** The next marking that may have to be handed over, or 0. */
    private int leaving;

    public WordPost(
            WordStore store,
            WordCensus census,
            HomeShards homes,
            WordGraph graph,
            int batchBytes,
            MemoryAccount memory) {
        this.store = store;
        this.census = census;
        markingWords = graph.sources.words;
        moves = graph.moves;
        int atOnce = graph.sources.capacity();
        this.batchBytes = batchBytes;
        this.memory = memory;
        letters = new LetterReader(markingWords, atOnce);
        this.homes = homes;
        numbers = new int[atOnce];
        list = new WordList(memory);
        own = new LetterWriter(markingWords, memory);
        unaddressed = new LetterWriter(markingWords, memory);
    }

    /** See {@link ShardExchange#assign}. */
    public void assign(ShardMap map, int index) {
        owners = map.owners();
        self = index;
        leaving = store.after(0);
    }

    /** See {@link org.reachline.explore.shard.MemoryShards#confine}. */
    public void confine(SliceTree tree) {
        slices = tree;
    }

    /** Drops the letters for all but some shards from now on, or for none if there is no such set. */
    void sendOnlyTo(@Nullable BitSet shards) {
        wanted = shards;
    }

    /** Drops what an unfinished snapshot has left. */
    public void abandonSnapshot() {
        own.size = 0;
    }

    /** Writes a letter for the marking that begins at {@code at}. It sets out with the next {@link #deliver}. */
    void send(LetterKind kind, int[] markings, int at, int depth, WordList words, int keyBytes) {
        int count = kind == LetterKind.FLAG ? 0 : words.size;
        sendUnaddressed(NO_MOVE, LetterWriter.heading(kind, 0, depth, keyBytes), markings, at, words, count);
    }

    /** Does the same with an offer to the target of one of the graph's moves, which lasts until then. */
    void sendAlong(int move, int depth, WordList words, int keyBytes) {
        int shard = moves.noteOf(move);
        int at = moves.targetOf(move);
        long heading = LetterWriter.heading(LetterKind.OFFER, Math.max(0, shard), depth, keyBytes);
        if (shard == MoveLists.NO_NOTE) {
            sendUnaddressed(move, heading, moves.cells, at, words, words.size);
            return;
        }
        if (isUnwanted(shard)) {
            return;
        }
        int owner = ownerOf(moves.cells, at, shard);
        if (owner == self) {
            own.add(heading, moves.cells, at, words, 0, words.size);
        } else {
            sendTo(owner, heading, moves.cells, at, words, 0, words.size);
        }
    }

    private void sendUnaddressed(int move, long heading, int[] markings, int at, WordList words, int count) {
        int next = 0;
        do {
            next = unaddressed.addSome(heading, markings, at, words, next, count);
            unaddressedMoves.add(move);
        } while (next < count);
    }

    /** Writes a stretch of a list to another owner. */
    private void sendTo(int owner, long heading, int[] markings, int at, WordList words, int from, int to) {
        int next = from;
        do {
            LetterWriter writer = writerFor(owner);
            int before = writer.size;
            next = writer.addSome(heading, markings, at, words, next, to);
            noteWritten(owner, writer.size - before);
        } while (next < to);
    }

    void deliver() {
        sort(own.bytes, own.size);
        own.size = 0;
        if (unaddressed.size > 0) {
            sortUnaddressed();
        }
    }

    public void absorb(byte[] batch) {
        if (LetterReader.hasLetters(batch)) {
            sort(batch, batch.length);
        } else {
            census.absorb(batch);
        }
    }

    /** Takes only the letters for some shards. A batch of sums is dropped, since whoever has the letters counts them anew. */
    public void absorbOnly(BitSet shards, byte[] batch) {
        if (LetterReader.hasLetters(batch)) {
            wanted = shards;
            sort(batch, batch.length);
            wanted = null;
        }
    }

    public boolean hasOutgoing() {
        return outgoingBytes > 0 || leaving != 0 || (self < 0 && !census.isEmpty());
    }

    public boolean outgoingIsLarge() {
        return outgoingBytes >= (long) LARGE_BATCHES * batchBytes || leaving != 0;
    }

    /** See {@link ShardExchange#drain}. */
    public void drain(ShardExchange.Outlet outlet) {
        if (leaving != 0) {
            handOverSome();
        }
        for (int sent = 0; sent <= LARGE_BATCHES && !fullBatches.isEmpty(); sent++) {
            Map.Entry<Integer, byte[]> full = fullBatches.remove();
            outgoingBytes -= full.getValue().length;
            outlet.send(full.getKey(), full.getValue());
        }
        while (!addressed.isEmpty()) {
            int owner = addressed.popInt();
            if (writers[owner].size > 0) {
                outgoingBytes -= writers[owner].size;
                outlet.send(owner, writers[owner].take());
            }
            if ((long) writers[owner].bytes.length * writers.length > 4L * LARGE_BATCHES * batchBytes) {
                writers[owner].shrink();
            }
        }
        if (self < 0 && !census.isEmpty()) {
            outlet.send(owners[0], census.toBatch());
            census.clear();
        }
    }

    /** See {@link ShardSnapshots#snapshot}. */
    public Iterator<byte[]> snapshot() {
        Deque<byte[]> ready = new ArrayDeque<>();
        ready.add(census.toBatch());
        return new AbstractIterator<>() {
            private int number = store.after(0);

            @Override
            protected byte @Nullable [] computeNext() {
                for (; number != 0 && ready.isEmpty(); number = store.after(number)) {
                    write(number, (heading, marking) -> {
                        int next = 0;
                        do {
                            next = own.addSome(heading, marking, 0, list, next, list.size);
                            if (own.size >= batchBytes) {
                                ready.add(own.take());
                            }
                        } while (next < list.size);
                    });
                }
                return !ready.isEmpty() ? ready.remove() : own.size > 0 ? own.take() : endOfData();
            }
        };
    }

    /** Takes a letter whose words are in the {@link #list}. */
    private interface LetterSink {
        void accept(long heading, int[] marking);
    }

    /** Gives all that is known of a marking. */
    private void write(int number, LetterSink sink) {
        for (LetterKind kind : LetterKind.values()) {
            list.size = 0;
            if (kind == LetterKind.OFFER) {
                store.readLetters(number, list);
            } else if (kind == LetterKind.VISITED) {
                store.readVisited(number, list);
            }
            if (list.size > 0 || (kind == LetterKind.FLAG && store.isFlagged(number))) {
                sink.accept(
                        LetterWriter.heading(
                                kind, store.shardOf(number), store.depthOf(number), store.keyBytesOf(number)),
                        store.markingOf(number));
            }
        }
    }

    private void handOverSome() {
        for (; leaving != 0 && outgoingBytes < (long) LARGE_BATCHES * batchBytes; leaving = store.after(leaving)) {
            int owner = owners[store.shardOf(leaving)];
            if (owner != self) {
                write(leaving, (heading, marking) -> sendTo(owner, heading, marking, 0, list, 0, list.size));
                store.remove(leaving, list);
            }
        }
        if (leaving == 0) {
            store.endRemoving();
        }
    }

    private void sort(byte[] bytes, int length) {
        letters.open(bytes, length);
        while (letters.readSome()) {
            store.find(letters, numbers);
            for (int letter = 0; letter < letters.size; letter++) {
                sort(letter);
            }
        }
    }

    private void sortUnaddressed() {
        letters.open(unaddressed.bytes, unaddressed.size);
        for (int first = 0; letters.readSome(); first += letters.size) {
            store.find(letters, numbers);
            for (int letter = 0; letter < letters.size; letter++) {
                if (numbers[letter] == 0) {
                    homes.ask(letters.markings, letter * markingWords);
                }
            }
            int[] shards = homes.findAll();
            for (int letter = 0, asked = 0; letter < letters.size; letter++) {
                letters.setShard(letter, numbers[letter] == 0 ? shards[asked++] : store.shardOf(numbers[letter]));
                if (unaddressedMoves.getInt(first + letter) != NO_MOVE) {
                    moves.note(unaddressedMoves.getInt(first + letter), letters.shard(letter));
                }
                sort(letter);
            }
        }
        unaddressed.size = 0;
        unaddressedMoves.clear();
    }

    private boolean isUnwanted(int shard) {
        return wanted != null && !wanted.get(shard);
    }

    private void sort(int letter) {
        if (isUnwanted(letters.shard(letter))) {
            return;
        }
        int owner = ownerOf(letters.markings, letter * markingWords, letters.shard(letter));
        if (owner == self) {
            store.receive(letters, letter, numbers[letter], list);
        } else {
            LetterWriter writer = writerFor(owner);
            int before = writer.size;
            letters.copy(letter, writer);
            noteWritten(owner, writer.size - before);
        }
    }

    private void noteWritten(int owner, int bytes) {
        outgoingBytes += bytes;
        if (writers[owner].size >= batchBytes) {
            fullBatches.add(Map.entry(owner, writers[owner].take()));
        }
    }

    private int ownerOf(int[] markings, int at, int shard) {
        return slices == null || owners[shard] != self ? owners[shard] : slices.ownerOf(markings, at);
    }

    private LetterWriter writerFor(int owner) {
        if (owner >= writers.length) {
            int known = writers.length;
            writers = Arrays.copyOf(writers, owner + 1);
            for (int index = known; index <= owner; index++) {
                writers[index] = new LetterWriter(markingWords, memory);
            }
        }
        if (writers[owner].size == 0) {
            addressed.add(owner);
        }
        return writers[owner];
    }
}
