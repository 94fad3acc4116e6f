package org.reachline.explore.backward;

/** Gives turns in the order of the markings' numbers, and goes round. So lists are read from front to back, which spares waits for memory. */
final class CircularTurns implements Turns {
    private final MarkingBits waiting;
    /** Has a bit for each word of those that is not 0. */
    private final MarkingBits words;

    private int size;
    private int cursor;

    CircularTurns(int markings, Columns columns) {
        waiting = new MarkingBits(markings, columns);
        words = new MarkingBits(waiting.words.size(), columns);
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
        words.set(marking / Integer.SIZE);
    }

    /** Adds the markings of some bits that lack another bit. None is waiting. */
    void addAll(MarkingBits wanted, MarkingBits unwanted) {
        for (int word = 0; word < wanted.words.size(); word++) {
            waiting.words.set(word, wanted.words.get(word) & ~unwanted.words.get(word));
            size += Integer.bitCount(waiting.words.get(word));
            if (waiting.words.get(word) != 0) {
                words.set(word);
            }
        }
    }

    @Override
    public int remove() {
        int word = cursor / Integer.SIZE;
        if (waiting.words.get(word) >>> cursor == 0) {
            word = words.nextFrom(word + 1);
            word = word < waiting.words.size() ? word : words.nextFrom(0);
            cursor = word * Integer.SIZE;
        }
        int marking = waiting.nextFrom(cursor);
        waiting.clear(marking);
        if (waiting.words.get(word) == 0) {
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
