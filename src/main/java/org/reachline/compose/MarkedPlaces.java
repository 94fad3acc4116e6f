package org.reachline.compose;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.layout.Level;

/** The places that each value of one level marks, worked out once. Not thread-safe. */
final class MarkedPlaces {
    private final Level level;
    private final List<int @Nullable []> known = new ArrayList<>();

    MarkedPlaces(Level level) {
        this.level = level;
    }

    /** Returns pairs of a place of the configuration and its tokens. The array must not be changed. */
    int[] at(int value) {
        while (known.size() <= value) {
            known.add(null);
        }
        int[] pairs = known.get(value);
        if (pairs == null) {
            int[] tokens = level.state(value).marking();
            pairs = IntStream.range(0, tokens.length)
                    .filter(local -> tokens[local] > 0)
                    .flatMap(local -> IntStream.of(level.places().get(local), tokens[local]))
                    .toArray();
            known.set(value, pairs);
        }
        return pairs;
    }
}
