package org.reachline.check.job;

import java.util.SplittableRandom;

/** Random models in which it is hard to tell which configurations are entered. */
public final class SwitchWebs {
    private SwitchWebs() {}

    /** Eight small configurations and switches between any of them; some keep, and some guards are never true. */
    public static String text(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        StringBuilder text = new StringBuilder(
                "initial C0 module Tank(n) { place left = 3, done  transition use : n * left -> done }");
        text.append("module Part { place a = 1, b  transition t : a[1, 2] -> b }");
        for (int index = 0; index < 8; index++) {
            text.append("configuration C%s { instance p : Part instance t : Tank(%s) invariant i : t.done < 3 }"
                    .formatted(index, random.nextInt(1, 4)));
        }
        for (int index = 0; index < 14; index++) {
            text.append(" switch s%s : C%s -> C%s when t.done == %s and %s %s"
                    .formatted(
                            index,
                            random.nextInt(8),
                            random.nextInt(8),
                            random.nextInt(3),
                            random.nextBoolean() ? "p.a" : "p.b",
                            random.nextInt(4) == 0 ? "keep p" : ""));
        }
        return text.toString();
    }
}
