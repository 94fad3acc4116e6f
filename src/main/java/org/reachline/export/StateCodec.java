package org.reachline.export;

import java.util.BitSet;
import org.reachline.model.Model;
import org.reachline.model.State;

/**
 * Packs states into short byte strings, without knowing any bounds. Equal states, and only those, have equal bytes.
 * Thread-safe.
 *
 * <p>A number is its bit length in unary, then its bits below the highest: an empty place takes one bit.
 */
final class StateCodec {
    private final Model model;

    StateCodec(Model model) {
        this.model = model;
    }

    byte[] pack(State state) {
        Bits bits = new Bits(new BitSet(4 * state.marking().length));
        bits.write(state.configuration());
        for (int place = 0; place < state.marking().length; place++) {
            bits.write(state.marking()[place]);
            if (state.marking()[place] > 0) {
                bits.write(state.clocks()[place]);
            }
        }
        return bits.set.toByteArray();
    }

    State unpack(byte[] code) {
        Bits bits = new Bits(BitSet.valueOf(code));
        int configuration = (int) bits.read();
        int[] marking =
                new int[model.configurations().get(configuration).places().size()];
        long[] clocks = new long[marking.length];
        for (int place = 0; place < marking.length; place++) {
            marking[place] = (int) bits.read();
            if (marking[place] > 0) {
                clocks[place] = bits.read();
            }
        }
        return new State(configuration, marking, clocks);
    }

    private static final class Bits {
        private final BitSet set;
        private int position;

        Bits(BitSet set) {
            this.set = set;
        }

        void write(long value) {
            int length = Long.SIZE - Long.numberOfLeadingZeros(value);
            if (length > 0) {
                set.set(position, position + length);
            }
            position += length + 1;
            for (int bit = length - 2; bit >= 0; bit--) {
                set.set(position++, (value >>> bit & 1) != 0);
            }
        }

        long read() {
            int length = set.nextClearBit(position) - position;
            position += length + 1;
            long value = Math.min(length, 1);
            for (int bit = 1; bit < length; bit++) {
                value = value << 1 | (set.get(position++) ? 1 : 0);
            }
            return value;
        }
    }
}
