package org.reachline.check.export;

import java.util.Arrays;
import org.reachline.model.Model;
import org.reachline.model.State;

/**
 * Packs states into a few words, without knowing any bounds. Equal states, and only those, have equal codes. One thread
 * uses it at a time.
 *
 * <p>Places go in groups: a bit for each, then the tokens and clocks of the marked ones. A number is its bit length in
 * unary, then its bits below the highest.
 */
final class StateCodec {
    private static final int MOST_WORDS_A_PLACE = 3;
    private static final int GROUP_PLACES = 63;

    private final Model model;
    private final long[] packed;
    private int position;

    StateCodec(Model model) {
        this.model = model;
        int places = model.configurations().stream()
                .mapToInt(configuration -> configuration.places().size())
                .max()
                .orElseThrow();
        packed = new long[MOST_WORDS_A_PLACE * (places + 1)];
    }

    void pack(State state, Codes codes) {
        position = 0;
        write(state.configuration());
        int[] marking = state.marking();
        for (int first = 0; first < marking.length; first += GROUP_PLACES) {
            int count = Math.min(GROUP_PLACES, marking.length - first);
            long marked = 0;
            for (int index = 0; index < count; index++) {
                marked |= (long) Integer.signum(marking[first + index]) << index;
            }
            writeBits(marked, count);
            for (; marked != 0; marked &= marked - 1) {
                int place = first + Long.numberOfTrailingZeros(marked);
                write(marking[place] - 1L);
                write(state.clocks()[place]);
            }
        }
        int length = Math.ceilDiv(position, Long.SIZE);
        codes.add(packed, 0, length);
        Arrays.fill(packed, 0, length, 0);
    }

    State unpack(Codes codes, int index) {
        position = 0;
        int length = codes.start(index + 1) - codes.start(index);
        System.arraycopy(codes.words(), codes.start(index), packed, 0, length);
        int configuration = (int) read();
        int[] marking =
                new int[model.configurations().get(configuration).places().size()];
        long[] clocks = new long[marking.length];
        for (int first = 0; first < marking.length; first += GROUP_PLACES) {
            long marked = readBits(Math.min(GROUP_PLACES, marking.length - first));
            for (; marked != 0; marked &= marked - 1) {
                int place = first + Long.numberOfTrailingZeros(marked);
                marking[place] = (int) read() + 1;
                clocks[place] = read();
            }
        }
        Arrays.fill(packed, 0, length, 0);
        return new State(configuration, marking, clocks);
    }

    private void write(long value) {
        int length = Long.SIZE - Long.numberOfLeadingZeros(value);
        long rest = value - Long.highestOneBit(value);
        if (length == 0) {
            position++;
        } else if (length <= Integer.SIZE) {
            writeBits(lowBits(length) | rest << (length + 1), 2 * length);
        } else {
            writeBits(lowBits(length), length + 1);
            writeBits(rest, length - 1);
        }
    }

    private long read() {
        int length = Long.numberOfTrailingZeros(~peek());
        position += length + 1;
        return length <= 1 ? length : 1L << (length - 1) | readBits(length - 1);
    }

    private void writeBits(long bits, int count) {
        int word = position / Long.SIZE;
        int shift = position % Long.SIZE;
        packed[word] |= bits << shift;
        if (shift + count > Long.SIZE) {
            packed[word + 1] = bits >>> (Long.SIZE - shift);
        }
        position += count;
    }

    private long readBits(int count) {
        long bits = peek() & lowBits(count);
        position += count;
        return bits;
    }

    /** Returns the next 64 bits. */
    private long peek() {
        int word = position / Long.SIZE;
        int shift = position % Long.SIZE;
        return packed[word] >>> shift | packed[word + 1] << 1 << (Long.SIZE - 1 - shift);
    }

    private static long lowBits(int count) {
        return (1L << count) - 1;
    }
}
