package org.reachline.states.words;

import static org.reachline.states.words.QuickWriter.LAST_BIT;
import static org.reachline.states.words.QuickWriter.lastBitOf;
import static org.reachline.states.words.WordTiming.NEVER;
import static org.reachline.states.words.WordWaits.bitsBetween;

/**
 * Does the work of {@link WordImages} in the common case: keys of one part, a guard on at most one clock, and moments below 63.
 * One thread uses it at a time.
 */
final class QuickImages {
    /** Those of the words that were last added. */
    long edges;

    private final WordWaits from;
    private final QuickWriter writer;
    private final WordList image;

    QuickImages(WordWaits from, WordList image) {
        this.from = from;
        this.image = image;
        writer = new QuickWriter(image);
    }

    /** Adds the images of the first {@code count} chosen words. It writes those that it cannot take into the array, and returns their number. */
    int add(WordAction action, int count, int[] others) {
        edges = 0;
        ClockBounds window = action.firstWindow;
        int[] chosen = from.chosen;
        int left = 0;
        for (int index = 0; index < count; index++) {
            if (from.waits[chosen[index]] == 0) {
                addAtOnce(action, window, chosen[index]);
            } else if (!addIfAllRun(action, window, chosen[index]) && !add(action, window, chosen[index])) {
                others[left++] = chosen[index];
            }
        }
        return left;
    }

    /** Adds the images of all words, for an action without a guard where no time passes. It overwrites the array. */
    void addAll(WordAction action, int[] others) {
        int count = from.words.size;
        image.makeRoom(1, count);
        long[] keys = from.words.keys[0];
        int[] masks = from.words.masks;
        int size = 0;
        for (int word = 0; word < count; word++) {
            long key = action.carry(keys[word]);
            image.keys[0][size] = key;
            image.masks[size] = masks[word];
            others[word - size] = word;
            size += action.forgets ? Long.signum(Long.bitCount(action.target.youngClocks(key))) : 1;
        }
        image.size = size;
        for (int index = 0; index < count - size; index++) {
            long key = action.carry(keys[others[index]]);
            writer.addMoments(
                    action.target, key, action.target.running(0, key), Integer.toUnsignedLong(masks[others[index]]));
        }
        edges = from.words.states(0, count);
    }

    private void addAtOnce(WordAction action, ClockBounds window, int word) {
        long source = from.words.keys[0][word];
        long value = source >>> window.shift() & window.mask();
        int mask = from.words.masks[word];
        if (value < window.low() || window.high() != NEVER) {
            long neverIfZero = value - 1 & NEVER;
            long first = window.low() == 0 ? 0 : window.low() - value + neverIfZero;
            mask &= bitsBetween(first, window.high() - value + neverIfZero);
            if (mask == 0) {
                return;
            }
        }
        edges += Integer.bitCount(mask);
        long key = action.carry(source);
        if (!action.forgets || action.target.youngClocks(key) != 0) {
            writer.add(key, mask);
        } else {
            writer.addMoments(action.target, key, action.target.running(0, key), Integer.toUnsignedLong(mask));
        }
    }

    /** Takes a word if none of its clocks is 0, and all its states can wait for its last moment. Only the moments matter then, and not the waits. */
    private boolean addIfAllRun(WordAction action, ClockBounds window, int word) {
        long source = from.words.keys[0][word];
        long states = Integer.toUnsignedLong(from.words.masks[word]);
        long value = source >>> window.shift() & window.mask();
        long last = Math.min(window.high() - value, from.slacks[word]);
        if (from.waits[word] < last
                || action.source.hasZero(source)
                || last > 2 * LAST_BIT
                || last < lastBitOf(states)) {
            return false;
        }
        long first = Math.max(window.low() - value, Long.numberOfTrailingZeros(states));
        if (first <= last) {
            edges += Long.bitCount(states) * (last - first + 1) - sumOfIndexes((int) (states >>> first));
            long key = action.carry(source);
            writer.addMoments(action.target, key, action.target.running(0, key), (2L << last) - (1L << first));
        }
        return true;
    }

    private boolean add(WordAction action, ClockBounds window, int word) {
        long source = from.words.keys[0][word];
        int mask = from.words.masks[word];
        long value = source >>> window.shift() & window.mask();
        long neverIfZero = value - 1 & NEVER;
        long leastWait = window.low() - NEVER + neverIfZero;
        long firstWait = Math.max(1, leastWait);
        long lastWait = Math.min(from.waits[word], window.high() + NEVER - neverIfZero);
        long firstMoment = window.low() - value - neverIfZero;
        long closing = window.high() - value + neverIfZero;
        long lastMoment = Math.min(closing, from.slacks[word]);
        int none = (int) ((lastWait - firstWait | lastMoment - firstMoment) >> 63);
        int waiting = mask & bitsBetween(firstMoment - lastWait, lastMoment - firstWait) & ~none;
        int atOnce = mask & bitsBetween(firstMoment, closing) & (int) ((leastWait - 1) >> 63);
        long horizon = Math.min(lastMoment, LAST_BIT + lastWait);
        if (horizon > 2 * LAST_BIT) {
            return false;
        }
        ClockFields target = action.target;
        long key = action.carry(source);
        long running = target.running(0, key);
        long zeros = action.kept[0] & ~target.nonZero(0, key);
        edges += Integer.bitCount(atOnce);
        long reached = Integer.toUnsignedLong(atOnce);
        if (zeros != 0 && atOnce != 0) {
            writer.addMoments(target, key, running, reached);
            reached = 0;
        }
        if (waiting != 0) {
            long moments = (2L << horizon) - (1L << Math.max(0, firstMoment));
            long waits = (2L << Math.min(lastWait, horizon)) - (1L << firstWait);
            if ((zeros & target.mayRun()) != 0) {
                edges += writer.addStarting(target, key, running, zeros, waiting, waits, moments);
            } else {
                reached |= reach(Integer.toUnsignedLong(waiting), waits, moments);
            }
        }
        if (reached != 0) {
            writer.addMoments(target, key + zeros, running, reached);
        }
        return true;
    }

    /** Returns those of a range of moments that some states reach by a range of waits, and counts the edges. Each state reaches one. */
    private long reach(long states, long waits, long moments) {
        if ((waits & waits - 1) == 0) {
            edges += Long.bitCount(states);
            return states * waits;
        }
        long reached = 0;
        for (long bits = states; bits != 0; bits &= bits - 1) {
            long own = waits << Long.numberOfTrailingZeros(bits) & moments;
            edges += Long.bitCount(own);
            reached |= own;
        }
        return reached;
    }

    private static int sumOfIndexes(int bits) {
        return Integer.bitCount(bits & 0xAAAAAAAA)
                + 2 * Integer.bitCount(bits & 0xCCCCCCCC)
                + 4 * Integer.bitCount(bits & 0xF0F0F0F0)
                + 8 * Integer.bitCount(bits & 0xFF00FF00)
                + 16 * Integer.bitCount(bits & 0xFFFF0000);
    }
}
