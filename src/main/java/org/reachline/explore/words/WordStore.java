package org.reachline.explore.words;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import org.reachline.explore.shard.DepthBuckets;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.memory.RawMemory;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.symbolic.KeySearches;
import org.reachline.states.symbolic.KeyTable;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.words.WordList;

/**
 * One owner's markings, by the numbers of their {@link MarkingRecords}, each with its visited words and its unread letters. Letters
 * wait until the marking's turn, so that its table is brought into the processor's cache once for many words. The markings with the
 * lowest depth come first, so states that have got ahead wait for the rest. The thread that made it uses and closes it.
 */
public final class WordStore implements AutoCloseable {
    /** The marking that was last named to {@link #markingOf}. */
    private final int[] marking;

    private final MarkingCodec codec;
    private final NativeBlocks blocks;
    private final MarkingRecords records;
    private final WordTables tables;
    private final Mailboxes mailboxes;
    private final KeyTable numbers;
    private final KeySearches searches;
    private final Prefetch prefetch = new Prefetch();
    private final long[] addresses = new long[Prefetch.AT_ONCE];

    /** Has each marking with unread letters at its depth. It may also have it at a greater one, or when it has no letters. */
    private final DepthBuckets<IntArrayFIFOQueue> turns =
            new DepthBuckets<>(IntArrayFIFOQueue::new, IntArrayFIFOQueue::isEmpty, _ -> {});

    private final long[] states;
    private long pendingMarkings;
    private long unreadWords;

    public WordStore(MarkingCodec codec, long seed, MemoryPool pool, MemoryAccount memory) {
        this.codec = codec;
        marking = new int[codec.words()];
        blocks = new NativeBlocks(pool);
        records = new MarkingRecords(blocks, codec.words());
        tables = new WordTables(records, blocks, HashCommon.mix(seed + 1));
        mailboxes = new Mailboxes(blocks);
        numbers = new KeyTable(codec.words(), HashCommon.mix(seed + 2), memory);
        searches = new KeySearches(codec.words());
        states = new long[codec.nets().size()];
    }

    public int size() {
        return numbers.size();
    }

    /** Returns the visited states of each configuration, in a new array. */
    public long[] states() {
        return states.clone();
    }

    public long pendingMarkings() {
        return pendingMarkings;
    }

    public long unreadWords() {
        return unreadWords;
    }

    public long offHeapBytes() {
        return blocks.heldBytes();
    }

    /** Returns the first marking after one, or after 0. It is 0 if there is none. */
    public int after(int number) {
        return records.after(number);
    }

    /** Returns a marking's words, in an array that the next call overwrites. */
    public int[] markingOf(int number) {
        records.readMarking(records.addressOf(number), marking);
        return marking;
    }

    public int shardOf(int number) {
        return records.shard(records.addressOf(number));
    }

    public int keyBytesOf(int number) {
        return records.keyBytes(records.addressOf(number));
    }

    public int depthOf(int number) {
        return records.depth(records.addressOf(number));
    }

    /** Returns how many of a marking's states were visited. */
    public long statesOf(int number) {
        return records.states(records.addressOf(number));
    }

    /** See {@link LetterKind#FLAG}. */
    public boolean isFlagged(int number) {
        return records.isFlagged(records.addressOf(number));
    }

    /** Lists a marking's visited words. */
    public void readVisited(int number, WordList list) {
        long record = records.addressOf(number);
        WordTables.read(records.table(record), records.slots(record), records.keyBytes(record), list);
    }

    /** Lists the visited words in at most so many slots of a marking's table, from one on. Returns the next slot, or 0 after the last. */
    int readVisited(int number, int firstSlot, int mostSlots, WordList list) {
        long record = records.addressOf(number);
        int keyBytes = records.keyBytes(record);
        int end = Math.min(records.slots(record), firstSlot + mostSlots);
        WordTables.read(
                records.table(record) + (long) firstSlot * (keyBytes + Integer.BYTES), end - firstSlot, keyBytes, list);
        return end == records.slots(record) ? 0 : end;
    }

    /** Lists the words of a marking's letters, which stay unread. */
    void readLetters(int number, WordList list) {
        long record = records.addressOf(number);
        Mailboxes.read(record, records.keyBytes(record), list);
    }

    /** Lists the words of a letter of a batch. */
    void read(LetterReader letters, int letter, WordList list) {
        long copy = blocks.allocate(letters.wordBytes(letter));
        letters.copyWords(letter, copy);
        LetterReader.readWords(copy, letters.wordBytes(letter), letters.keyBytes(letter), list);
        blocks.free(copy, letters.wordBytes(letter));
    }

    /** Writes the numbers of some markings whose turn it is, at most so many, and returns how many. Each must then be visited or put back. */
    public int takeTurns(int[] taken, int most) {
        if (turns.isEmpty()) {
            return 0;
        }
        int count = 0;
        for (IntArrayFIFOQueue lowest = turns.at(turns.lowestDepth()); count < most && !lowest.isEmpty(); count++) {
            taken[count] = lowest.dequeueInt();
            addresses[count] = records.addressOf(taken[count]);
        }
        fetch(count);
        int kept = 0;
        for (int index = 0; index < count; index++) {
            long letter = Mailboxes.latest(addresses[index]);
            addresses[kept] = letter;
            taken[kept] = taken[index];
            kept += (int) (-letter >>> 63);
        }
        mailboxes.fetch(addresses, kept);
        return kept;
    }

    /** A marking that was taken has not been visited. */
    public void putBack(int number) {
        turns.at(depthOf(number)).enqueueFirst(number);
    }

    /**
     * Reads a marking's letters until they have had about so many words. Those become visited, and what is new of them is listed. Returns how many were
     * read.
     */
    public int visit(int number, int mostWords, WordList fresh) {
        long record = records.addressOf(number);
        if (Mailboxes.latest(record) == 0) {
            return 0;
        }
        int from = fresh.size;
        int read = takeLetters(record, mostWords, fresh);
        if (Mailboxes.latest(record) != 0) {
            putBack(number);
        }
        addVisited(number, fresh, from);
        fresh.join(from, Math.ceilDiv(records.keyBytes(record), Long.BYTES));
        return read;
    }

    /** Writes the number of each letter's marking, or 0 if this owner lacks that. */
    void find(LetterReader letters, int[] found) {
        int words = marking.length;
        for (int letter = 0; letter < letters.size; letter++) {
            int at = letter * words;
            searches.set(letter, numbers, letters.markings[at], codec.hash(letters.markings, at));
        }
        searches.fetch(letters.size);
        int known = 0;
        for (int letter = 0; letter < letters.size; letter++) {
            found[letter] = numbers.value(searches.find(letter, numbers, letters.markings, letter * words));
            if (found[letter] != 0) {
                addresses[known++] = records.addressOf(found[letter]);
            }
        }
        searches.end(letters.size);
        fetch(known);
    }

    /** Takes in a letter for which a number or 0 was {@link #find found}. It overwrites the list. */
    void receive(LetterReader letters, int letter, int found, WordList list) {
        int number = found != 0 ? found : numberFor(letters, letter);
        if (letters.kind(letter) == LetterKind.OFFER) {
            addLetter(number, letters, letter);
        } else if (letters.kind(letter) == LetterKind.FLAG) {
            records.flag(records.addressOf(number));
        } else {
            list.size = 0;
            read(letters, letter, list);
            addVisited(number, list, 0);
        }
    }

    /** Drops a marking, and overwrites the list. {@link #endRemoving} must follow before it can come back. */
    void remove(int number, WordList list) {
        long record = records.addressOf(number);
        states[codec.configurationOf(markingOf(number), 0)] -= records.states(record);
        list.size = 0;
        takeLetters(record, Integer.MAX_VALUE, list);
        tables.free(record);
        records.remove(number);
    }

    /** Lets the numbers of the removed markings be used again. */
    void endRemoving() {
        numbers.removeIf(slot -> records.reuseIfRemoved(numbers.value(slot)));
    }

    @Override
    public void close() {
        blocks.close();
    }

    private int numberFor(LetterReader letters, int letter) {
        int at = letter * marking.length;
        int slot = numbers.find(letters.markings, at, codec.hash(letters.markings, at));
        int number = numbers.value(slot);
        if (number == 0) {
            number = records.add(letters.markings, at, letters.shard(letter), letters.keyBytes(letter));
            numbers.add(slot, letters.markings, at, number);
        }
        return number;
    }

    private void fetch(int count) {
        int read = 0;
        for (int index = 0; index < count; index++) {
            read += RawMemory.getInt(addresses[index]);
        }
        prefetch.use(read);
    }

    private int takeLetters(long record, int mostWords, WordList list) {
        int from = list.size;
        mailboxes.take(record, records.keyBytes(record), list, from + mostWords);
        pendingMarkings -= list.size > from && Mailboxes.latest(record) == 0 ? 1 : 0;
        unreadWords -= list.size - from;
        return list.size - from;
    }

    private void addVisited(int number, WordList list, int from) {
        tables.addNew(records.addressOf(number), list, from);
        long gained = list.states(from, list.size);
        records.addStates(records.addressOf(number), gained);
        states[codec.configurationOf(markingOf(number), 0)] += gained;
    }

    private void addLetter(int number, LetterReader letters, int index) {
        long record = records.addressOf(number);
        long earlier = Mailboxes.latest(record);
        mailboxes.add(record, letters, index);
        unreadWords += letters.count(index);
        if (earlier == 0 || letters.depth(index) < records.depth(record)) {
            pendingMarkings += earlier == 0 ? 1 : 0;
            records.setDepth(record, letters.depth(index));
            turns.at(letters.depth(index)).enqueue(number);
        }
    }
}
