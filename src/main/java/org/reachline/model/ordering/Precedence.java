package org.reachline.model.ordering;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Which of some numbered items come directly after which, as transitions do after their drivers. Immutable. */
public final class Precedence {
    private final int[][] followers;

    private Precedence(int[][] followers) {
        this.followers = followers;
    }

    /** Takes for each item lists of the indexes of those that it follows. */
    public static <T> Precedence of(List<T> items, Function<T, List<List<Integer>>> predecessors) {
        List<List<Integer>> followers = new ArrayList<>();
        items.forEach(_ -> followers.add(new ArrayList<>()));
        for (int index = 0; index < items.size(); index++) {
            for (List<Integer> some : predecessors.apply(items.get(index))) {
                for (int predecessor : some) {
                    followers.get(predecessor).add(index);
                }
            }
        }
        return new Precedence(followers.stream().map(Ints::toArray).toArray(int[][]::new));
    }

    /** Returns the items that directly follow one, ascending. Callers do not change the array. */
    public int[] followers(int item) {
        return followers[item];
    }

    /** Returns all items, each after those that it follows. Stored spaces are numbered by it, so it must not change. */
    public int[] order() {
        int[] waitingFor = new int[followers.length];
        for (int[] some : followers) {
            for (int follower : some) {
                waitingFor[follower]++;
            }
        }
        int[] order = new int[followers.length];
        int placed = 0;
        for (int item = 0; item < followers.length; item++) {
            if (waitingFor[item] == 0) {
                order[placed++] = item;
            }
        }
        for (int next = 0; next < placed; next++) {
            for (int follower : followers[order[next]]) {
                if (--waitingFor[follower] == 0) {
                    order[placed++] = follower;
                }
            }
        }
        checkArgument(placed == order.length, "items follow each other in a cycle");
        return order;
    }
}
