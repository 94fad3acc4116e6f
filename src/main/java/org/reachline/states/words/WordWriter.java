package org.reachline.states.words;

import static org.reachline.states.words.WordTiming.NEVER;

import org.reachline.platform.memory.MemoryAccount;

/** Writes the words of states that differ only in how much time has passed, while clocks stop on the way. One thread uses it at a time. */
final class WordWriter {
    final WordList words;

    /** The clock values from which time passes, packed as a key. The caller sets these. */
    long[] start = new long[1];

    /** For each part, the clocks on which it passes. The caller sets these too. */
    long[] moving = new long[1];

    private long[] stillRunning = new long[1];

    WordWriter(MemoryAccount memory) {
        words = new WordList(memory);
    }

    /** Drops its words. */
    void begin(ClockFields fields) {
        words.size = 0;
        if (start.length < fields.parts()) {
            start = new long[fields.parts()];
            moving = start.clone();
            stillRunning = start.clone();
        }
    }

    /** Adds the states after each time from the first to the last. */
    void addRange(ClockFields fields, long first, long last) {
        for (long time = first; time <= last; time += Long.SIZE) {
            if (!add(fields, time, -1L >>> Math.max(0, Long.SIZE - 1 - (last - time)))) {
                return;
            }
        }
    }

    /** Adds the state after {@code offset} + t units for each bit t. Returns false if all clocks have stopped by the last. */
    boolean add(ClockFields fields, long offset, long times) {
        int parts = fields.parts();
        long time = offset;
        for (long rest = times; rest != 0; ) {
            time += Long.numberOfTrailingZeros(rest);
            rest >>>= Long.numberOfTrailingZeros(rest);
            words.makeRoom(parts, 1);
            int word = words.size++;
            long youngest = NEVER;
            long untilStop = NEVER;
            for (int part = 0; part < parts; part++) {
                long key = start[part];
                long running = 0;
                for (long clocks = moving[part]; clocks != 0; clocks &= clocks - 1) {
                    long bit = clocks & -clocks;
                    int clock = fields.clockAt(part, bit);
                    long value = start[part] >>> Long.numberOfTrailingZeros(clocks) & fields.maskOf[clock];
                    long left = fields.stops[clock] - value;
                    long stops = (left - time - 1) >> 63;
                    key += left * bit & stops;
                    running |= bit & ~stops;
                    youngest = Math.min(youngest, value + (NEVER & stops));
                    untilStop = Math.min(untilStop, left + (NEVER & stops));
                }
                words.keys[part][word] = key;
                stillRunning[part] = running;
            }
            if (youngest == NEVER) {
                words.masks[word] = 1;
                return false;
            }
            int bit = (int) (youngest + time - 1) & Integer.SIZE - 1;
            int length = (int) Math.min(untilStop - time, Integer.SIZE - bit);
            for (int part = 0; part < parts; part++) {
                words.keys[part][word] += (time - bit) * stillRunning[part];
            }
            words.masks[word] = (int) (rest & (1L << length) - 1) << bit;
            rest >>>= length;
            time += length;
        }
        return true;
    }
}
