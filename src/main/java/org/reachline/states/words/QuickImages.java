package org.reachline.states.words;

import static org.reachline.states.words.WordTiming.NEVER;
import static org.reachline.states.words.WordWaits.bitsBetween;

/**
 * Does the work of {@link WordImages} in the common case: keys of one part, a guard on at most one clock, and moments below 63. It looks at
 * all clocks of a key at once, unless one stops on the way or the youngest ends. One thread uses it at a time.
 */
final class QuickImages {
    private static final int LAST_BIT = Integer.SIZE - 1;

    /** Those of the words that were last added. */
    long edges;

    private final WordWaits from;
    private final WordWriter writer;
    private final WordList image;

    QuickImages(WordWaits from, WordWriter writer) {
        this.from = from;
        this.writer = writer;
        image = writer.words;
    }

    /** Adds the images of the first {@code count} chosen words. It leaves those in the array that it cannot take, and returns their number. */
    int add(WordAction action, int[] chosen, int count) {
        edges = 0;
        ClockBounds window = action.firstWindow();
        int left = 0;
        for (int index = 0; index < count; index++) {
            if (!add(action, window, chosen[index])) {
                chosen[left++] = chosen[index];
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
            addSlowly(action.target, key, action.target.running(0, key), Integer.toUnsignedLong(masks[others[index]]));
        }
        edges = from.words.states(0, count);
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
        if (Math.min(lastMoment, LAST_BIT + lastWait) > 2 * LAST_BIT) {
            return false;
        }
        ClockFields target = action.target;
        long key = action.carry(source);
        long running = target.running(0, key);
        long zeros = action.kept[0] & ~target.nonZero(0, key);
        long starting = zeros & target.mayRun();
        long count = Integer.bitCount(atOnce);
        long moments = Integer.toUnsignedLong(atOnce);
        if (zeros != 0 && atOnce != 0) {
            addMoments(target, key, running, moments);
            moments = 0;
        }
        for (int bits = waiting; bits != 0; bits &= bits - 1) {
            int bit = Integer.numberOfTrailingZeros(bits);
            if (starting == 0 && firstWait == lastWait) {
                moments |= Integer.toUnsignedLong(waiting) << firstWait;
                count += Integer.bitCount(waiting);
                break;
            }
            int last = (int) Math.min(lastWait, lastMoment - bit);
            long waits = (2L << last) - (1L << Math.max(firstWait, firstMoment - bit));
            count += Long.bitCount(waits);
            if (starting == 0) {
                moments |= waits << bit;
            } else if (last <= Integer.SIZE && target.stayBelowStops(key + bit * running, running | starting, last)) {
                // The clock that starts is now the youngest, so each state leads to a word of its own.
                add(key + zeros + (bit + 1) * running, (int) (waits >>> 1));
            } else {
                addSlowly(target, key + zeros - starting + bit * running, running | starting, waits);
            }
        }
        if (moments != 0) {
            addMoments(target, key + zeros, running, moments);
        }
        edges += count;
        return true;
    }

    private void addMoments(ClockFields target, long key, long running, long moments) {
        int last = Long.SIZE - 1 - Long.numberOfLeadingZeros(moments);
        if (last <= LAST_BIT && target.youngClocks(key) != 0 && target.stayBelowStops(key, running, last)) {
            add(key, (int) moments);
        } else {
            addSlowly(target, key, running, moments);
        }
    }

    private void addSlowly(ClockFields target, long start, long moving, long times) {
        writer.start[0] = start;
        writer.moving[0] = moving;
        writer.add(target, 0, times);
    }

    private void add(long key, int mask) {
        image.makeRoom(1, 1);
        image.keys[0][image.size] = key;
        image.masks[image.size++] = mask;
    }
}
