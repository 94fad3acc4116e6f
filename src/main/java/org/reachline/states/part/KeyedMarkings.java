package org.reachline.states.part;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The markings of a part as sorted {@link MarkingKeys keys}, each with the number of its set. Not thread-safe. */
public final class KeyedMarkings {
    private final MarkingKeys keys;
    private final long[] key;

    /** One for each word of the keys, and then one for the sets. */
    private final long[][] columns;

    /** The keys have room for the markings, and give each place another index. */
    public KeyedMarkings(PartMarkings markings, MarkingKeys keys, int[] places) {
        this.keys = keys;
        key = new long[keys.words()];
        int[] widths = markings.widths();
        for (int place = 0; place < widths.length; place++) {
            checkArgument(widths[place] <= keys.widthOf(places[place]), "the keys are too narrow");
        }
        columns = new long[keys.words() + 1][];
        for (int word = 0; word < key.length; word++) {
            columns[word] = markings.keyWords(keys, places, word);
        }
        columns[key.length] = new long[markings.size()];
        Arrays.setAll(columns[key.length], markings::setOf);
        LongArrays.radixSort(columns);
    }

    public MarkingKeys keys() {
        return keys;
    }

    public int size() {
        return columns[0].length;
    }

    public long word(int row, int word) {
        return columns[word][row];
    }

    public int setOf(int row) {
        return (int) columns[keys.words()][row];
    }

    public void unpack(int row, int[] tokens) {
        for (int word = 0; word < key.length; word++) {
            key[word] = columns[word][row];
        }
        keys.unpack(key, tokens);
    }
}
