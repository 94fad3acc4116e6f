package org.reachline.model.canonical;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The indexes that a task gives to the parts of its canonical form. Two tasks with equal canonical bytes are the same
 * task once each part of one is taken for the part of the other that has the same canonical index.
 *
 * @param configurations for each canonical configuration, the task's index of it
 * @param places for each canonical configuration and each of its canonical places, the task's index of that place
 * @param transitions likewise
 * @param switches for each canonical switch, the task's index of it
 */
public record CanonicalNumbering(int[] configurations, int[][] places, int[][] transitions, int[] switches) {
    /** Returns the numbering that the canonical form has of itself. */
    public CanonicalNumbering identity() {
        return new CanonicalNumbering(
                identity(configurations),
                Arrays.stream(places).map(CanonicalNumbering::identity).toArray(int[][]::new),
                Arrays.stream(transitions).map(CanonicalNumbering::identity).toArray(int[][]::new),
                identity(switches));
    }

    private static int[] identity(int[] indexes) {
        return IntStream.range(0, indexes.length).toArray();
    }
}
