package org.reachline.explore.backward;

import org.reachline.platform.memory.MemoryAccount;

/** Gives turns in the order of the markings' numbers, and goes round. So lists are read from front to back, which spares waits for memory. */
final class CircularTurns implements Turns {
    private final MarkingBits waiting;
    /** Has a bit for each word of those that is not 0. */
    private final MarkingBits words;

    private int size;
    private int cursor;

    CircularTurns(int markings, MemoryAccount memory) {
        waiting = new MarkingBits(markings, memory);
        words = new MarkingBits(waiting.words.length, memory);
    }

    @Override
    public int size() {
        return size;
    }

    /** The marking may be waiting already. */
    @Override
    public void add(int marking) {
        size += waiting.get(marking) ? 0 : 1;
        waiting.set(marking);
        words.set(marking / Long.SIZE);
    }

    /** Adds the markings of some bits that lack another bit. None is waiting. */
    void addAll(MarkingBits wanted, MarkingBits unwanted) {
        for (int word = 0; word < wanted.words.length; word++) {
            waiting.words[word] = wanted.words[word] & ~unwanted.words[word];
            size += Long.bitCount(waiting.words[word]);
            if (waiting.words[word] != 0) {
                words.set(word);
            }
        }
    }

    @Override
    public int remove() {
        int word = cursor / Long.SIZE;
        if (waiting.words[word] >>> cursor == 0) {
            word = words.nextFrom(word + 1);
            word = word < waiting.words.length ? word : words.nextFrom(0);
            cursor = word * Long.SIZE;
        }
        int marking = waiting.nextFrom(cursor);
        waiting.clear(marking);
        if (waiting.words[word] == 0) {
            words.clear(word);
        }
        size--;
        cursor = marking + 1;
        return marking;
    }

    @Override
    public void free() {
        waiting.free();
        words.free();
    }
}
