package org.reachline.model;

import java.util.Arrays;

/** A configuration with a marking and clocks. The arrays are never changed after construction. */
public record State(int configuration, int[] marking, long[] clocks) {
    private static final long MOST_BYTES_AT_ONCE = 4 << 20;

    /** Returns a configuration's declared marking, with all clocks at 0. */
    public static State declared(Model model, int configuration) {
        int[] marking = model.configurations().get(configuration).places().stream()
                .mapToInt(Place::tokens)
                .toArray();
        return new State(configuration, marking, new long[marking.length]);
    }

    /** Returns about how much of the heap a state with this many places takes in a hash map. */
    public static long heapBytes(int places) {
        return 128 + (long) (Integer.BYTES + Long.BYTES) * places;
    }

    /** Returns how many states like this one may be held or sent at once: up to a limit, and fewer if they are large. */
    public int mostAtOnce(int limit) {
        return Math.clamp(MOST_BYTES_AT_ONCE / heapBytes(marking.length), 1, limit);
    }

    /** Returns the tokens and clocks of some places, in their order, as a state of the configuration 0. */
    public State select(int[] places) {
        int[] tokens = new int[places.length];
        long[] ages = new long[places.length];
        for (int index = 0; index < places.length; index++) {
            tokens[index] = marking[places[index]];
            ages[index] = clocks[places[index]];
        }
        return new State(0, tokens, ages);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof State that
                && configuration == that.configuration
                && Arrays.equals(marking, that.marking)
                && Arrays.equals(clocks, that.clocks);
    }

    @Override
    public int hashCode() {
        return (configuration * 31 + Arrays.hashCode(marking)) * 31 + Arrays.hashCode(clocks);
    }

    @Override
    public String toString() {
        return configuration + " " + Arrays.toString(marking) + " " + Arrays.toString(clocks);
    }
}
