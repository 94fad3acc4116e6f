package org.reachline.symbolic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.reachline.model.State;
import org.reachline.semantics.Nets;

/**
 * Writes a task's markings as keys. Equal markings have equal keys in every process, and every marking has one, so no
 * bound on the tokens needs to be known. Immutable.
 *
 * <p>A key is the configuration, a bit for each place that holds tokens, in the {@link PlaceOrder}, and then the
 * position and the tokens of each place that holds several, by rising position.
 */
public final class MarkingKeys {
    private final Nets nets;
    private final PlaceOrder order;
    private final int[] countsStart;

    public MarkingKeys(Nets nets) {
        this.nets = nets;
        order = new PlaceOrder(nets);
        countsStart = new int[nets.size()];
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            countsStart[configuration] =
                    1 + Math.ceilDiv(nets.get(configuration).placeCount(), Integer.SIZE);
        }
    }

    public Nets nets() {
        return nets;
    }

    public PlaceOrder order() {
        return order;
    }

    /** Returns the index in a key at which the bits end. */
    public int countsStart(int configuration) {
        return countsStart[configuration];
    }

    /** Replaces the contents of a list by the key of a marking. */
    public void pack(int configuration, int[] tokens, IntArrayList key) {
        key.clear();
        key.size(countsStart[configuration]);
        key.set(0, configuration);
        int[] places = order.places(configuration);
        for (int position = 0; position < places.length; position++) {
            if (tokens[places[position]] > 0) {
                add(key, position, tokens[places[position]]);
            }
        }
    }

    /** Returns a key's marking, with all clocks at 0. */
    public State unpack(IntArrayList key) {
        int[] tokens = unpackTokens(key);
        return new State(key.getInt(0), tokens, new long[tokens.length]);
    }

    /** Returns the tokens of each place. */
    public int[] unpackTokens(IntArrayList key) {
        int[] places = order.places(key.getInt(0));
        int[] tokens = new int[places.length];
        int start = countsStart[key.getInt(0)];
        for (int word = 1; word < start; word++) {
            for (int bits = key.getInt(word); bits != 0; bits &= bits - 1) {
                tokens[places[(word - 1) * Integer.SIZE + Integer.numberOfTrailingZeros(bits)]] = 1;
            }
        }
        for (int index = start; index < key.size(); index += 2) {
            tokens[places[key.getInt(index)]] = key.getInt(index + 1);
        }
        return tokens;
    }

    public int tokens(IntArrayList key, int position) {
        int[] words = key.elements();
        int index = findCount(words, key.size(), position);
        return index < key.size() && words[index] == position
                ? words[index + 1]
                : words[1 + position / Integer.SIZE] >>> position & 1;
    }

    /** Returns by about how many tokens two markings differ. Those of different configurations are far apart. */
    public int distance(IntArrayList one, IntArrayList other) {
        int configuration = one.getInt(0);
        if (configuration != other.getInt(0)) {
            return Short.MAX_VALUE;
        }
        long distance = 0;
        for (int word = 1; word < countsStart[configuration]; word++) {
            distance += Integer.bitCount(one.getInt(word) ^ other.getInt(word));
        }
        for (int index = countsStart[configuration]; index < one.size(); index += 2) {
            distance += Math.abs(one.getInt(index + 1) - Math.max(1, tokens(other, one.getInt(index))));
        }
        for (int index = countsStart[configuration]; index < other.size(); index += 2) {
            distance += tokens(one, other.getInt(index)) > 1 ? 0 : other.getInt(index + 1) - 1;
        }
        return (int) Math.min(distance, Integer.MAX_VALUE / 2);
    }

    /**
     * Changes the tokens of the place at a position.
     *
     * @throws org.reachline.task.NoVerdictException if it would hold more than an int
     */
    void add(IntArrayList key, int position, long change) {
        int[] words = key.elements();
        int word = 1 + position / Integer.SIZE;
        int index = findCount(words, key.size(), position);
        boolean listed = index < key.size() && words[index] == position;
        long tokens = change + (listed ? words[index + 1] : words[word] >>> position & 1);
        if (tokens > Integer.MAX_VALUE) {
            throw nets.get(words[0]).overflow(order.places(words[0])[position]);
        }
        words[word] = (words[word] & ~(1 << position)) | (tokens > 0 ? 1 : 0) << position;
        if (listed && tokens > 1) {
            words[index + 1] = (int) tokens;
        } else if (listed) {
            key.removeElements(index, index + 2);
        } else if (tokens > 1) {
            key.add(index, position);
            key.add(index + 1, (int) tokens);
        }
    }

    private int findCount(int[] words, int length, int position) {
        int index = countsStart[words[0]];
        while (index < length && words[index] < position) {
            index += 2;
        }
        return index;
    }
}
