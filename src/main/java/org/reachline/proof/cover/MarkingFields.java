package org.reachline.proof.cover;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.List;
import org.reachline.model.Formula;

/** Packs a cover's mode and marking into a few longs, with one field for each place. A step then adds a constant to each. Immutable. */
final class MarkingFields {
    final int words;

    /** The field after the last place's holds the mode. */
    private final int[] wordOf;

    private final int[] shiftOf;
    private final long[] maskOf;

    MarkingFields(CoverNet net) {
        int fields = net.placeCount() + 1;
        wordOf = new int[fields];
        shiftOf = new int[fields];
        maskOf = new long[fields];
        int word = 0;
        int shift = 0;
        for (int field = 0; field < fields; field++) {
            int most = field < net.placeCount()
                    ? net.tokenLimits().get(field)
                    : net.modes().size();
            int width = Math.max(1, Integer.SIZE - Integer.numberOfLeadingZeros(most));
            if (shift + width > Long.SIZE) {
                word++;
                shift = 0;
            }
            wordOf[field] = word;
            shiftOf[field] = shift;
            maskOf[field] = (1L << width) - 1;
            shift += width;
        }
        words = word + 1;
    }

    /** Packs a mode with the tokens of all places but some. */
    long[] pack(int mode, List<Integer> tokens, BitSet except) {
        long[] packed = new long[words];
        for (int place = 0; place < tokens.size(); place++) {
            add(packed, place, except.get(place) ? 0 : tokens.get(place));
        }
        addToMode(packed, mode);
        return packed;
    }

    /** The number may be negative, if the result is only added to markings that have those tokens. */
    void add(long[] packed, int place, long tokens) {
        packed[wordOf[place]] += tokens << shiftOf[place];
    }

    void addToMode(long[] packed, int number) {
        add(packed, wordOf.length - 1, number);
    }

    static long hashOf(long[] words, int at, int count) {
        long hash = 0;
        for (int word = 0; word < count; word++) {
            hash = HashCommon.murmurHash3(hash ^ words[at + word]);
        }
        return hash;
    }

    PackedFormula compile(Formula formula, SearchMeter meter) {
        PackedFormula compiled = new PackedFormula(formula, this);
        meter.charge(compiled.heapBytes());
        return compiled;
    }

    int wordOf(int place) {
        return wordOf[place];
    }

    /** Returns the bits of a place in its word. */
    long maskOf(int place) {
        return maskOf[place] << shiftOf[place];
    }

    long[] bitsOf(BitSet places) {
        long[] bits = new long[words];
        places.stream().forEach(place -> add(bits, place, maskOf[place]));
        return bits;
    }

    int tokens(long[] packed, int at, int place) {
        return (int) ((packed[at + wordOf[place]] >>> shiftOf[place]) & maskOf[place]);
    }

    int mode(long[] packed, int at) {
        return tokens(packed, at, wordOf.length - 1);
    }

    void unpack(long[] packed, int at, int[] marking) {
        for (int place = 0; place < wordOf.length - 1; place++) {
            marking[place] = tokens(packed, at, place);
        }
    }
}
