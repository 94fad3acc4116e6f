package org.reachline.export;

import java.util.Arrays;
import org.reachline.model.Model;
import org.reachline.model.State;

/**
 * Packs states into a few words, without knowing any bounds. Equal states, and only those, have equal codes. One thread
 * uses it at a time.
 *
 * <p>A number is its bit length in unary, then its bits below the highest: an empty place takes one bit.
 */
final class StateCodec {
    private static final int MOST_WORDS_A_PLACE = 3;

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
        for (int place = 0; place < marking.length; place++) {
            if (marking[place] == 0) {
                position++;
            } else {
                write(marking[place]);
                write(state.clocks()[place]);
            }
        }
        int length = Math.ceilDiv(position, Long.SIZE);
        codes.add(packed, 0, length);
        Arrays.fill(packed, 0, length, 0);
    }

    State unpack(Codes codes, int index) {
        position = 0;
        int start = codes.start(index);
        int configuration = (int) read(codes.words(), start);
        int[] marking =
                new int[model.configurations().get(configuration).places().size()];
        long[] clocks = new long[marking.length];
        for (int place = 0; place < marking.length; place++) {
            marking[place] = (int) read(codes.words(), start);
            if (marking[place] > 0) {
                clocks[place] = read(codes.words(), start);
            }
        }
        return new State(configuration, marking, clocks);
    }

    private void write(long value) {
        int length = Long.SIZE - Long.numberOfLeadingZeros(value);
        writeBits((1L << length) - 1, length + 1);
        if (length > 1) {
            writeBits(value - Long.highestOneBit(value), length - 1);
        }
    }

    private void writeBits(long bits, int count) {
        int word = position / Long.SIZE;
        int shift = position % Long.SIZE;
        packed[word] |= bits << shift;
        if (shift + count > Long.SIZE) {
            packed[word + 1] |= bits >>> (Long.SIZE - shift);
        }
        position += count;
    }

    private long read(long[] words, int start) {
        int length = 0;
        while (readBit(words, start) == 1) {
            length++;
        }
        long value = length == 0 ? 0 : 1L << (length - 1);
        for (int bit = 0; bit < length - 1; bit++) {
            value |= readBit(words, start) << bit;
        }
        return value;
    }

    private long readBit(long[] words, int start) {
        long bit = words[start + position / Long.SIZE] >>> (position % Long.SIZE) & 1;
        position++;
        return bit;
    }
}
