package org.reachline.states.words;

import static org.reachline.states.words.WordTiming.NEVER;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.symbolic.StateWaits;
import org.reachline.states.symbolic.TimingShape;

/**
 * Some words of one marking, with how long each of their states may wait. One thread uses it at a time.
 *
 * <p>Bit b of a word may wait for d units if d is 0, or if d is at most the word's {@link #waits wait} and b + d at most its {@link
 * #slacks slack}. Where the {@link WordTiming#deadlines} do not tell that much, a word is taken apart into words of one state.
 */
final class WordWaits {
    final WordList words;
    long[] slacks = {};
    long[] waits = {};
    int[] chosen = {};

    /** Whether time passes in one of the states, and no wait leads to a step. */
    boolean anyStuck;

    /** Whether time passes in one of them, and nothing ever falls due. */
    boolean anyAtRest;

    /** Counts the clocks of all the states that it has looked at singly. */
    long singleClocks;

    private final Nets nets;
    private final QuickWriter later;
    private final MemoryAccount memory;

    /** For each word, the last bit that has missed no window. */
    private long[] lastInTime = {};

    /** For each word, the last moment of any of its states. They are known once any words were chosen. */
    private long[] reaches = {};

    private @Nullable ClockBounds chosenFor;
    private int chosenCount;

    private long[] clocksByPlace = {};

    WordWaits(Nets nets, MemoryAccount memory) {
        this.nets = nets;
        this.memory = memory;
        words = new WordList(memory);
        later = new QuickWriter(words);
    }

    /** Turns to a stretch of a list. */
    void open(TimingShape shape, WordTiming timing, WordList from, int start, int end) {
        int parts = timing.fields.parts();
        int count = end - start;
        words.size = 0;
        makeRoom(parts, count);
        words.size = count;
        for (int part = 0; part < parts; part++) {
            System.arraycopy(from.keys[part], start, words.keys[part], 0, count);
        }
        System.arraycopy(from.masks, start, words.masks, 0, count);
        chosenFor = null;
        anyStuck = false;
        anyAtRest = false;
        Arrays.fill(slacks, 0, count, NEVER);
        Arrays.fill(waits, 0, count, timing.instant ? 0 : NEVER);
        if (timing.instant) {
            return;
        }
        Arrays.fill(lastInTime, 0, count, timing.deadlines.length == 0 ? -1 : NEVER);
        for (ClockBounds deadline : timing.deadlines) {
            bound(deadline, count);
        }
        for (int word = 0; word < count; word++) {
            if (lastInTime[word] < Integer.SIZE - 1 - Integer.numberOfLeadingZeros(words.masks[word])) {
                takeApart(shape, timing, word);
            }
        }
    }

    /**
     * Lets the words that can wait for at most one unit do so now, once for all moves: they and what they become then wait no more. Keys have
     * one part. No switch is open, since a switch does not have an edge after every wait.
     */
    void passShortWaits(ClockFields fields) {
        int count = words.size;
        for (int word = 0; word < count; word++) {
            long key = words.keys[0][word];
            int mask = words.masks[word];
            if (slacks[word] <= Integer.numberOfTrailingZeros(mask)) {
                waits[word] = 0;
            } else if (waits[word] == 1) {
                long zeros = fields.all[0] & ~fields.nonZero(0, key);
                if ((zeros & fields.mayRun()) == 0) {
                    waits[word] = 0;
                    long waiting = Integer.toUnsignedLong(mask & bitsBetween(0, slacks[word] - 1));
                    later.addMoments(fields, key + zeros, fields.running(0, key), waiting << 1);
                }
            }
        }
        makeRoom(1, 0);
        Arrays.fill(slacks, count, words.size, NEVER);
        Arrays.fill(waits, count, words.size, 0);
    }

    /** Leaves the words in which a clock can come as far as a window in {@link #chosen}, and perhaps others. Returns their number. */
    int choose(ClockBounds window) {
        if (chosenFor != null && chosenFor.opensWith(window)) {
            return chosenCount;
        }
        if (chosenFor == null) {
            findReaches();
        }
        long[] keys = words.keys[window.part()];
        long[] reaches = this.reaches;
        int[] chosen = this.chosen;
        int shift = window.shift();
        long field = window.mask();
        long tooLow = window.low() - 1;
        int count = 0;
        for (int word = 0, size = words.size; word < size; word++) {
            chosen[count] = word;
            count += (int) ((tooLow - (keys[word] >>> shift & field) - reaches[word]) >>> 63);
        }
        chosenFor = window;
        chosenCount = count;
        return count;
    }

    private void findReaches() {
        for (int word = 0; word < words.size; word++) {
            long lastBit = Integer.SIZE - 1L - Integer.numberOfLeadingZeros(words.masks[word]);
            reaches[word] = Math.max(lastBit, Math.min(slacks[word], lastBit + waits[word]));
        }
    }

    /** Returns the mask with the bits from the first to the last, which may lie outside it. */
    static int bitsBetween(long first, long last) {
        long below = (1L << Math.max(0, Math.min(last + 1, Integer.SIZE))) - 1;
        return (int) (below & -1L << Math.max(0, Math.min(first, Integer.SIZE)));
    }

    private void bound(ClockBounds deadline, int count) {
        long[] keys = words.keys[deadline.part()];
        long due = deadline.low();
        for (int word = 0; word < count; word++) {
            long value = keys[word] >>> deadline.shift() & deadline.mask();
            long neverIfZero = value - 1 & NEVER;
            slacks[word] = Math.min(slacks[word], due - value + neverIfZero);
            waits[word] = Math.min(waits[word], due + NEVER - neverIfZero);
            lastInTime[word] = Math.min(lastInTime[word], deadline.high() - value + neverIfZero);
        }
    }

    private void takeApart(TimingShape shape, WordTiming timing, int word) {
        Interruption.poll();
        IndexedNet net = nets.get(shape.configuration);
        int[] places = shape.clocks;
        if (clocksByPlace.length < net.placeCount()) {
            clocksByPlace = new long[net.placeCount()];
        }
        makeRoom(timing.fields.parts(), Integer.SIZE);
        for (int all = words.masks[word], bits = all; bits != 0; bits &= bits - 1) {
            int single = bits == all ? word : words.size++;
            for (int part = 0; part < timing.fields.parts(); part++) {
                words.keys[part][single] = words.keys[part][word];
            }
            for (int clock = 0; clock < places.length; clock++) {
                clocksByPlace[places[clock]] =
                        timing.fields.valueOf(words, word, Integer.numberOfTrailingZeros(bits), clock);
            }
            StateWaits own = StateWaits.of(shape, net, clocksByPlace);
            words.masks[single] = Integer.lowestOneBit(bits);
            slacks[single] = NEVER;
            waits[single] = own.lastWait();
            singleClocks += places.length;
            anyStuck |= own.stuck();
            anyAtRest |= own.atRest();
        }
    }

    private void makeRoom(int parts, int more) {
        words.makeRoom(parts, more);
        if (slacks.length < words.masks.length) {
            slacks = memory.resize(slacks, words.masks.length);
            waits = memory.resize(waits, words.masks.length);
            reaches = memory.resize(reaches, words.masks.length);
            chosen = memory.resize(chosen, words.masks.length);
            lastInTime = memory.resize(lastInTime, words.masks.length);
        }
    }
}
