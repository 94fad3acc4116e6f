package org.reachline.states.words;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;

/**
 * Where the clocks of a marking lie in a key, which is one or more longs, its <i>parts</i>. A set of one part's clocks is written as
 * the lowest bits of their fields, so adding it to the part moves them all one unit on. Immutable.
 */
public final class ClockFields {
    /** Tells it from the others of its {@link WordRules}. */
    final int number;

    final long[] stops;
    final int[] partOf;
    final int[] shiftOf;

    /** Each clock's field, moved down to bit 0. */
    final long[] maskOf;

    /** For each part, all its clocks. */
    final long[] all;

    /** For each part, how many clocks the earlier ones have. */
    private final int[] clocksBefore;

    private final long[] highestBits;
    private final long[] stopped;
    private final int keyBytes;

    // The first of each of those again, since the inner loops would pay for the arrays.
    private final long firstAll;
    private final long firstHighestBits;
    private final long firstStopped;

    // These speak of the first part: its clocks that can run, and what takes each field from its stop to its greatest
    // value.
    private final long mayRun;
    private final long aboveStops;

    /** For a number of bits, the clocks of the first part whose fields have fewer. */
    private final long[] narrowerThan = new long[7];

    /** For each bit of the first part's widest field, the clocks whose fields have it. */
    private final long[] havingBit;

    ClockFields(int number, long[] stops) {
        this.number = number;
        this.stops = stops;
        partOf = new int[stops.length];
        shiftOf = new int[stops.length];
        maskOf = new long[stops.length];
        int last = 0;
        int used = 0;
        for (int clock = 0; clock < stops.length; clock++) {
            int width = Long.SIZE - Long.numberOfLeadingZeros(stops[clock]);
            if (used + width > Long.SIZE) {
                last++;
                used = 0;
            }
            partOf[clock] = last;
            shiftOf[clock] = used;
            maskOf[clock] = (1L << width) - 1;
            for (int bits = width + 1; last == 0 && bits < narrowerThan.length; bits++) {
                narrowerThan[bits] |= 1L << used;
            }
            used += width;
        }
        keyBytes = last == 0 ? Math.max(Integer.BYTES, Math.ceilDiv(used, Byte.SIZE)) : (last + 1) * Long.BYTES;
        all = pack(last + 1, _ -> 1);
        highestBits = pack(last + 1, clock -> Long.highestOneBit(maskOf[clock]));
        stopped = pack(last + 1, clock -> stops[clock]);
        firstAll = all[0];
        firstHighestBits = highestBits[0];
        firstStopped = stopped[0];
        mayRun = pack(last + 1, clock -> stops[clock] > 1 ? 1 : 0)[0];
        aboveStops = pack(last + 1, clock -> maskOf[clock] - stops[clock])[0];
        havingBit = LongStream.range(0, Integer.SIZE)
                .map(bit -> pack(all.length, clock -> maskOf[clock] >>> bit & 1)[0])
                .takeWhile(clocks -> clocks != 0)
                .toArray();
        clocksBefore = new int[last + 1];
        for (int part = 1; part <= last; part++) {
            clocksBefore[part] = clocksBefore[part - 1] + Long.bitCount(all[part - 1]);
        }
    }

    /** Returns the length of a key: 4 to 8 bytes if it has one part, and else 8 for each. */
    public int keyBytes() {
        return keyBytes;
    }

    long countStopsAbove(long value) {
        return Arrays.stream(stops).filter(stop -> stop > value).count();
    }

    int parts() {
        return all.length;
    }

    /** Returns the key, of so many parts, that has a value for each clock. */
    long[] pack(int parts, IntToLongFunction values) {
        long[] key = new long[parts];
        for (int clock = 0; clock < stops.length; clock++) {
            key[partOf[clock]] |= values.applyAsLong(clock) << shiftOf[clock];
        }
        return key;
    }

    /** Returns the clock whose field begins at the one bit that is set. */
    int clockAt(int part, long bit) {
        return clocksBefore[part] + Long.bitCount(all[part] & bit - 1);
    }

    /** Returns the value that a clock has in one state of a word. */
    long valueOf(WordList words, int word, int bit, int clock) {
        long value = words.keys[partOf[clock]][word] >>> shiftOf[clock] & maskOf[clock];
        return value == 0 ? 0 : Math.min(value + bit, stops[clock]);
    }

    /** Returns the clocks of a part whose fields are not 0. */
    long nonZero(int part, long key) {
        long highest = part == 0 ? firstHighestBits : highestBits[part];
        return Long.expand(Long.compress((key & ~highest) + ~highest | key, highest), part == 0 ? firstAll : all[part]);
    }

    /** The key has one part. */
    boolean hasZero(long key) {
        return ((key - firstAll) & ~key & firstHighestBits) != 0;
    }

    long running(int part, long key) {
        return nonZero(part, key) & nonZero(part, key ^ (part == 0 ? firstStopped : stopped[part]));
    }

    /** Returns the running clocks that are at 1 in a key of one part. If there is one, it is the key of a word. */
    long youngClocks(long key) {
        return mayRun & ~nonZero(0, key ^ firstAll);
    }

    /** Returns those of the first part's clocks that do not stop at 1. */
    long mayRun() {
        return mayRun;
    }

    /** Returns the least value of some clocks, at least one, in a key of one part. It compares all at once, from the highest bit down. */
    long least(long key, long clocks) {
        long least = 0;
        long candidates = clocks;
        for (int bit = havingBit.length - 1; bit >= 0; bit--) {
            long clear = candidates & ~(key >>> bit & havingBit[bit]);
            long allSet = ((clear - 1) & ~clear) >> 63;
            candidates = clear | (candidates & allSet);
            least = 2 * least - allSet;
        }
        return least;
    }

    /** Returns after how many units the first of those clocks stops. */
    long untilStop(long key, long clocks) {
        return least(firstStopped - key, clocks);
    }

    /** Whether some clocks of a key of one part are all still below their stops after 0 to 62 units. */
    boolean stayBelowStops(long key, long clocks, int units) {
        long raised = key + aboveStops;
        long added = (units + 1) * clocks;
        long carries = (raised & added) | ((raised | added) & ~(raised + added));
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(units + 1);
        return ((carries & firstHighestBits) | (clocks & narrowerThan[bits])) == 0;
    }
}
