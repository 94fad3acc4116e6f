package org.reachline.tools.generate.line;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Random choices. {@link Random}'s algorithm is fixed by its specification, so a seed means the same everywhere. */
public final class Draws {
    private Draws() {}

    /** Returns a generator whose first draws differ even for neighbouring seeds. */
    public static Random seeded(long seed) {
        return new Random(Hashing.murmur3_128().hashLong(seed).asLong());
    }

    public static <T> T any(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Chooses a key in proportion to its weight. The map must keep its order. */
    public static <T> T weighted(Map<T, Integer> weights, Random random) {
        int left = random.nextInt(
                weights.values().stream().mapToInt(Integer::intValue).sum());
        for (Map.Entry<T, Integer> choice : weights.entrySet()) {
            left -= choice.getValue();
            if (left < 0) {
                return choice.getKey();
            }
        }
        throw new AssertionError("a draw lies below the sum of the weights");
    }

    /** Chooses the item at rank r about in proportion to 1 / (r + 1). */
    public static <T> T favouringFirst(List<T> choices, Random random) {
        return choices.get((int) StrictMath.pow(choices.size() + 1, random.nextDouble()) - 1);
    }

    public static <T> List<T> shuffled(List<T> items, Random random) {
        List<T> shuffled = new ArrayList<>(items);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }
}
