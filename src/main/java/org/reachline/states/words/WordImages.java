package org.reachline.states.words;

import static org.reachline.states.words.WordTiming.NEVER;
import static org.reachline.states.words.WordWaits.bitsBetween;

import org.reachline.platform.memory.MemoryAccount;

/**
 * Finds the words that one move leads to from some {@link WordWaits}, and counts its edges. One thread uses it at a time.
 *
 * <p>A state is a bit b of a word. After a <i>wait</i> of d, the clocks that were 0 are at d, and the others are at the <i>moment</i> b +
 * d from their key. {@link QuickImages} takes most words. This class has the rules for all.
 */
final class WordImages {
    // What things cost in parts of a unit of work: a word that is written, and each clock of a word that is not taken
    // quickly.
    // Asking whether a word can take a move costs one part.
    private static final int PARTS_PER_WORK = 24;
    private static final int PARTS_PER_WORD = 20;
    private static final int PARTS_PER_CLOCK = 8;

    /** Joining gains little if the clock that ends has a twin that goes on. It then pauses for so many times the words. */
    private static final int PAUSE_OF_JOINING = 8;

    final WordList image;

    private final WordWaits from;
    private final WordWriter writer;
    private final QuickImages quick;
    private final MemoryAccount memory;

    /** The words that were not taken quickly. */
    private int[] others = {};

    private long edges;
    private long workParts;

    // Of the word in hand: its key in the target, and the waits and moments at which the move is possible.
    private long[] key = new long[1];
    private long firstWait;
    private long lastWait;
    private long firstMoment;
    private long lastMoment;

    // The bits of that word that can move without a wait, and those that can after one.
    private int atOnce;
    private int waiting;

    WordImages(WordWaits from, MemoryAccount memory) {
        this.from = from;
        this.memory = memory;
        writer = new WordWriter(memory);
        image = writer.words;
        quick = new QuickImages(from, image);
    }

    /** Returns the work since the last call. */
    long takeWork() {
        workParts += PARTS_PER_CLOCK * from.singleClocks;
        from.singleClocks = 0;
        long work = workParts / PARTS_PER_WORK;
        workParts %= PARTS_PER_WORK;
        return work;
    }

    /** Whether some state passes a moment in an action's guard. */
    boolean anyPasses(WordAction action) {
        for (int word = 0; word < from.words.size; word++) {
            if (passes(action, word)) {
                return true;
            }
        }
        return false;
    }

    private boolean passes(WordAction action, int word) {
        int mask = from.words.masks[word];
        if (Integer.bitCount(mask) > 1) {
            findWaits(action, word);
            return (atOnce | waiting) != 0;
        }
        int bit = Integer.numberOfTrailingZeros(mask);
        long first = 0;
        long last = Math.max(0, Math.min(from.waits[word], from.slacks[word] - bit));
        for (ClockBounds window : action.guard) {
            long value = from.words.keys[window.part()][word] >>> window.shift() & window.mask();
            value += bit & -value >> 63;
            first = Math.max(first, window.low() - value);
            last = Math.min(last, window.high() - value);
        }
        return first <= last;
    }

    /** Replaces the {@link #image}, and returns the number of edges. */
    long find(WordAction action, boolean instant) {
        image.size = 0;
        if (!action.narrow && key.length < action.target.parts()) {
            writer.begin(action.target);
            key = new long[action.target.parts()];
        }
        edges = 0;
        if (others.length < from.words.size) {
            others = memory.resize(others, from.words.masks.length);
        }
        if (action.narrow && instant && action.guard.length == 0) {
            quick.addAll(action, others);
            edges = quick.edges;
        } else {
            int count = from.choose(action.firstWindow);
            int[] chosen = from.chosen;
            if (action.quick) {
                count = quick.add(action, count, others);
                chosen = others;
                edges = quick.edges;
            }
            workParts += (long) count * PARTS_PER_CLOCK * action.target.stops.length;
            for (int index = 0; index < count; index++) {
                move(action, chosen[index]);
            }
        }
        workParts += from.words.size + (long) PARTS_PER_WORD * image.size;
        if (action.forgets && (action.wordsUntilJoining -= image.size) < 0) {
            int before = image.size;
            image.join(0, action.target.parts());
            action.wordsUntilJoining =
                    before - image.size <= before / PAUSE_OF_JOINING ? (long) PAUSE_OF_JOINING * before : 0;
        }
        return edges;
    }

    /** Replaces the {@link #image} by the word of one state, whose clocks are packed as a key, and returns it. */
    WordList wordOf(ClockFields fields, long[] clocks) {
        writer.begin(fields);
        realign(fields, clocks, 1);
        return image;
    }

    private void findWaits(WordAction action, int word) {
        long leastWait = 0;
        long mostWait = from.waits[word];
        long leastMoment = 0;
        long mostMoment = NEVER;
        for (ClockBounds window : action.guard) {
            long value = from.words.keys[window.part()][word] >>> window.shift() & window.mask();
            long neverIfZero = value - 1 & NEVER;
            leastWait = Math.max(leastWait, window.low() - NEVER + neverIfZero);
            mostWait = Math.min(mostWait, window.high() + NEVER - neverIfZero);
            leastMoment = Math.max(leastMoment, window.low() - value - neverIfZero);
            mostMoment = Math.min(mostMoment, window.high() - value + neverIfZero);
        }
        int mask = from.words.masks[word];
        atOnce = mask & bitsBetween(leastMoment, mostMoment) & (int) ((leastWait - 1) >> 63);
        firstWait = Math.max(1, leastWait);
        lastWait = mostWait;
        firstMoment = leastMoment;
        lastMoment = Math.min(mostMoment, from.slacks[word]);
        int none = (int) ((lastWait - firstWait | lastMoment - firstMoment) >> 63);
        waiting = mask & bitsBetween(firstMoment - lastWait, lastMoment - firstWait) & ~none;
    }

    private void move(WordAction action, int word) {
        findWaits(action, word);
        action.carry(from.words, word, key);
        if (atOnce != 0) {
            edges += Integer.bitCount(atOnce);
            realign(action.target, key, atOnce);
        }
        if (waiting != 0) {
            addAfterWaits(action);
        }
    }

    /** Adds some bits of what would be a word, but for the value of its youngest clock. */
    private void realign(ClockFields target, long[] clocks, int bits) {
        for (int part = 0; part < target.parts(); part++) {
            writer.start[part] = clocks[part];
            writer.moving[part] = target.running(part, clocks[part]);
        }
        writer.add(target, 0, Integer.toUnsignedLong(bits));
    }

    private void addAfterWaits(WordAction action) {
        ClockFields target = action.target;
        // A switch has no further edge once all the clocks that it keeps have stopped.
        long lastUsefulMoment = action.switches ? 0 : NEVER;
        long lastUsefulWait = 0;
        for (int clock = 0; action.switches && clock < target.stops.length; clock++) {
            long value = key[target.partOf[clock]] >>> target.shiftOf[clock] & target.maskOf[clock];
            if (value != 0) {
                lastUsefulMoment = Math.max(lastUsefulMoment, target.stops[clock] - value);
            } else if ((action.kept[target.partOf[clock]] >>> target.shiftOf[clock] & 1) != 0) {
                lastUsefulWait = Math.max(lastUsefulWait, target.stops[clock]);
            }
        }
        for (int part = 0; part < target.parts(); part++) {
            writer.moving[part] =
                    target.running(part, key[part]) | (action.kept[part] & ~target.nonZero(part, key[part]));
        }
        // Unless a clock starts to run, the target depends only on the moment.
        boolean byMoments = action.narrow && (action.kept[0] & ~target.nonZero(0, key[0]) & target.mayRun()) == 0;
        long earliest = Math.max(firstMoment, Integer.numberOfTrailingZeros(waiting) + firstWait);
        long moments = 0;
        for (int bits = waiting; bits != 0; bits &= bits - 1) {
            int bit = Integer.numberOfTrailingZeros(bits);
            long first = Math.max(firstWait, firstMoment - bit);
            long last =
                    Math.min(Math.min(lastWait, lastMoment - bit), Math.max(lastUsefulWait, lastUsefulMoment - bit));
            if (first > last) {
                continue;
            }
            edges += last - first + 1;
            if (byMoments && bit + last - earliest < Long.SIZE) {
                moments |= (2L << (bit + last - earliest)) - (1L << (bit + first - earliest));
                continue;
            }
            for (int part = 0; part < target.parts(); part++) {
                writer.start[part] = key[part] + bit * target.running(part, key[part]);
            }
            writer.addRange(target, first, last);
        }
        writer.start[0] = key[0];
        writer.add(target, earliest, moments);
    }
}
