package org.reachline.model;

import java.util.Arrays;

/** A configuration with a marking and clocks. The arrays are never changed after construction. */
public record State(int configuration, int[] marking, long[] clocks) {
    /** Returns a configuration's declared marking, with all clocks at 0. */
    public static State declared(Model model, int configuration) {
        int[] marking = model.configurations().get(configuration).places().stream()
                .mapToInt(Place::tokens)
                .toArray();
        return new State(configuration, marking, new long[marking.length]);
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
