package org.reachline.tools.generate.modes;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One of the sizes in which the line was counted.
 *
 * @param largest the states of its largest mode
 * @param recipes for each product, the windows of the feeder's takt and then of each station's cycle
 * @param times the windows of a belt, a repair, the door, a refill and a tool change
 * @param welds how many an electrode lasts
 * @param stacks how many a magazine holds
 * @param options those that the base has, and that keep it within its size
 */
record LineScale(
        long largest,
        List<String> stations,
        List<String> recipes,
        String times,
        int welds,
        int stacks,
        List<String> options) {
    private static final LineScale TINY = new LineScale(
            3_600,
            List.of("stack", "weld"),
            List.of("1-2 1-2 1-2", "1-1 1-1 1-2"),
            "1-1 1-1 1-1 1-1 1-1",
            1,
            1,
            List.of("pull_feeding", "load_needs_room"));
    private static final LineScale SMALL = new LineScale(
            120_000,
            List.of("stack", "weld"),
            List.of("2-4 3-5 4-6", "2-3 2-3 3-4", "1-2 2-3 2-3", "1-2 1-2 2-3", "1-2 1-2 1-2"),
            "1-2 1-2 1-2 1-2 2-3",
            2,
            1,
            List.of());
    private static final LineScale MEDIUM = new LineScale(
            12_000_000,
            List.of("stack", "weld", "test"),
            List.of("2-4 3-5 4-6 3-5", "2-3 2-3 3-4 2-3", "1-2 2-3 2-3 2-3", "1-2 1-2 2-3 2-3", "1-2 1-2 1-2 1-2"),
            "1-2 1-2 1-2 1-2 2-3",
            2,
            2,
            List.of());
    private static final LineScale FULL = new LineScale(
            1_400_000_000,
            List.of("stack", "glue", "weld", "test"),
            List.of(
                    "2-4 3-5 3-5 4-6 3-5",
                    "2-3 2-3 3-4 3-4 2-3",
                    "1-2 2-3 2-3 2-3 2-3",
                    "1-2 1-2 2-3 2-3 2-3",
                    "1-2 1-2 1-2 1-2 1-2"),
            "1-2 2-3 1-2 1-2 2-3",
            4,
            2,
            List.of());

    /** Returns the size that misses so many states by the least factor. */
    static LineScale nearest(long states) {
        return Stream.of(TINY, SMALL, MEDIUM, FULL)
                .min(Comparator.comparingDouble(scale -> Math.abs(StrictMath.log((double) scale.largest / states))))
                .orElseThrow();
    }
}
