package org.reachline.symbolic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;
import org.reachline.semantics.Net;

/** One marking, unpacked from its key in time that depends only on its marked places. It is loaded again and again. */
final class Marking {
    private final MarkingKeys keys;
    private final int[] timedPlaces;

    int configuration;

    /** By place. It may be longer than the configuration needs. */
    final int[] tokens;

    /** The marked places in their order. The first {@link #clockCount} are timed. */
    final int[] marked;

    int markedCount;
    int clockCount;

    /** For each marked timed place, its index in {@link #marked}. */
    final int[] clockOf;

    /** For each word of the key, its bits and how many are set in the words before it. */
    private final int[] bitsOfWord;

    private final int[] markedBeforeWord;

    Marking(MarkingKeys keys) {
        this.keys = keys;
        timedPlaces = new int[keys.nets().size()];
        int mostPlaces = 0;
        for (int index = 0; index < timedPlaces.length; index++) {
            Net net = keys.nets().get(index);
            timedPlaces[index] = (int) IntStream.range(0, net.placeCount())
                    .filter(place -> net.stop(place) > 0)
                    .count();
            mostPlaces = Math.max(mostPlaces, net.placeCount());
        }
        tokens = new int[mostPlaces];
        marked = new int[mostPlaces];
        clockOf = new int[mostPlaces];
        bitsOfWord = new int[Math.ceilDiv(mostPlaces, Integer.SIZE)];
        markedBeforeWord = new int[bitsOfWord.length];
    }

    /** Returns how many marked places stand before the position of a timed place. */
    int clocksBefore(int position) {
        int word = position / Integer.SIZE;
        return markedBeforeWord[word] + Integer.bitCount(bitsOfWord[word] & ~(-1 << position));
    }

    void load(IntArrayList key) {
        for (int index = 0; index < markedCount; index++) {
            tokens[marked[index]] = 0;
        }
        int[] words = key.elements();
        configuration = words[0];
        int[] places = keys.order().places(configuration);
        int countsStart = keys.countsStart(configuration);
        int timed = timedPlaces[configuration];
        int count = 0;
        int clocks = 0;
        for (int word = 1; word < countsStart; word++) {
            bitsOfWord[word - 1] = words[word];
            markedBeforeWord[word - 1] = count;
            for (int bits = words[word]; bits != 0; bits &= bits - 1) {
                int position = (word - 1) * Integer.SIZE + Integer.numberOfTrailingZeros(bits);
                int place = places[position];
                tokens[place] = 1;
                clockOf[place] = count;
                marked[count++] = place;
                clocks += position < timed ? 1 : 0;
            }
        }
        markedCount = count;
        clockCount = clocks;
        for (int index = countsStart; index < key.size(); index += 2) {
            tokens[places[words[index]]] = words[index + 1];
        }
    }
}
