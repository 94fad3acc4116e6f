package org.reachline.states.words;

/**
 * Does the work of a {@link WordWriter} for keys of one part and moments below 63, on all clocks of a key at once. Moments and waits are
 * given as the bits of a long. One thread uses it at a time.
 */
final class QuickWriter {
    static final int LAST_BIT = Integer.SIZE - 1;

    private final WordList words;

    QuickWriter(WordList words) {
        this.words = words;
    }

    /** Adds what some states reach if a clock starts to run. That is then the youngest, so each state leads to words of its own. Returns the edges. */
    long addStarting(ClockFields target, long start, long running, long zeros, int states, long waits, long moments) {
        long edges = 0;
        long starting = zeros & target.mayRun();
        int longest = lastBitOf(moments >>> Integer.numberOfTrailingZeros(states) & waits);
        if (longest > Integer.SIZE || !target.stayBelowStops(start, starting, longest)) {
            for (int bits = states; bits != 0; bits &= bits - 1) {
                int bit = Integer.numberOfTrailingZeros(bits);
                long own = moments >>> bit & waits;
                edges += Long.bitCount(own);
                addBetweenStops(target, start + zeros - starting + bit * running, running | starting, own);
            }
            return edges;
        }
        for (long key = start, moving = running, rest = moments; ; ) {
            int stop = firstStop(target, key, moving, rest);
            edges += addEach(key + zeros + moving, moving, states, waits, rest & (1L << stop) - 1);
            rest &= -1L << stop;
            if (rest == 0) {
                return edges;
            }
            long stopping = moving & ~target.running(0, key + stop * moving);
            key += stop * stopping;
            moving -= stopping;
        }
    }

    private int addEach(long first, long step, int states, long waits, long moments) {
        words.makeRoom(1, Integer.SIZE);
        long[] keys = words.keys[0];
        int[] masks = words.masks;
        int size = words.size;
        int count = 0;
        for (int bits = states; bits != 0; bits &= bits - 1) {
            int bit = Integer.numberOfTrailingZeros(bits);
            int mask = (int) ((moments >>> bit & waits) >>> 1);
            keys[size] = first + bit * step;
            masks[size] = mask;
            size += (mask | -mask) >>> 31;
            count += Integer.bitCount(mask);
        }
        words.size = size;
        return count;
    }

    /** Adds the state in which some clocks are t units further on, for each bit t. */
    void addMoments(ClockFields target, long key, long running, long moments) {
        int last = lastBitOf(moments);
        if (last <= LAST_BIT && target.youngClocks(key) != 0 && target.stayBelowStops(key, running, last)) {
            add(key, (int) moments);
        } else {
            addBetweenStops(target, key, running, moments);
        }
    }

    /** Does the same where some of those clocks may begin at 0, or stop on the way. */
    private void addBetweenStops(ClockFields target, long start, long running, long moments) {
        long key = start;
        long rest = moments;
        for (long moving = running; moving != 0; ) {
            int stop = firstStop(target, key, moving, rest);
            int youngest = (int) target.least(key, moving);
            for (long part = rest & (1L << stop) - 1; part != 0; ) {
                int first = Long.numberOfTrailingZeros(part);
                int bit = (youngest + first - 1) & LAST_BIT;
                add(key + (first - bit) * moving, (int) (part >>> first << bit));
                part &= -1L << first << (Integer.SIZE - bit);
            }
            rest &= -1L << stop;
            if (rest == 0) {
                return;
            }
            long stopping = moving & ~target.running(0, key + stop * moving);
            key += stop * stopping;
            moving -= stopping;
        }
        add(key, 1);
    }

    /** Returns the moment at which the first of some clocks stops, or one that lies after some moments. */
    private static int firstStop(ClockFields target, long key, long moving, long moments) {
        return target.stayBelowStops(key, moving, lastBitOf(moments))
                ? Long.SIZE - 1
                : (int) Math.min(Long.SIZE - 1, target.untilStop(key, moving));
    }

    static int lastBitOf(long bits) {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(bits);
    }

    void add(long key, int mask) {
        words.makeRoom(1, 1);
        words.keys[0][words.size] = key;
        words.masks[words.size++] = mask;
    }
}
