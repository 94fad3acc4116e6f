package org.reachline.states.encoding.field;

import org.reachline.states.encoding.kernel.StatePrefix;
import org.reachline.states.encoding.structure.Basis;

/** How the tokens of some places are stored. */
public sealed interface TokenField {
    /** Returns the number of bits stored. */
    int width();

    /** Returns the places whose tokens it gives. */
    int[] places();

    /** Returns the tokens of each of its places, if it is stored and has this value. */
    default long[] tokensAt(int value) {
        return new long[] {value};
    }

    /** The tokens of one place, as a number. Unless its width is {@code proven}, the place may outgrow it. */
    record Count(int place, int width, boolean proven) implements TokenField {
        /** Holds any int that is not negative. */
        public static final int MAX_WIDTH = Integer.SIZE - 1;

        @Override
        public int[] places() {
            return new int[] {place};
        }
    }

    /**
     * Places that never hold more than one token between them, as the index of the one that holds it. If they may all
     * be empty, that is the index after the last.
     */
    record Choice(int[] places, boolean mayBeEmpty) implements TokenField {
        @Override
        public int width() {
            return StatePrefix.bitsFor(mayBeEmpty ? places.length : places.length - 1);
        }

        @Override
        public long[] tokensAt(int value) {
            long[] tokens = new long[places.length];
            if (value < tokens.length) {
                tokens[value] = 1;
            }
            return tokens;
        }
    }

    /** A place that is not stored, since its tokens follow from stored ones. They never exceed the bound. */
    record Implied(int place, int bound, Basis.Equation equation) implements TokenField {
        @Override
        public int width() {
            return 0;
        }

        @Override
        public int[] places() {
            return new int[] {place};
        }
    }
}
