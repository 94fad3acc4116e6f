package org.reachline.semantics.interpreter;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;

/**
 * The answers that a {@link StandstillSearch} remembers. When they take too much room, an even sample stays behind as
 * <i>landmarks</i>. So a later search walks a long path only as far as the next of those. Not thread-safe.
 */
final class KnownMovement {
    /** A state with a shorter path is no landmark, so such a path is always known whole. */
    static final int LONG_PATH = 256;

    private static final long MOST_BYTES = 4 << 20;
    private static final Way NONE = new Way(null, Long.MAX_VALUE);

    private Map<State, Way> ways = new HashMap<>();
    private long bytes;

    /** The next state on a path to movement, unless it is the last, and how many follow in all. */
    private record Way(@Nullable State next, long length) {}

    /** Returns null if it is not known. */
    @Nullable
    Boolean canMove(State state) {
        Way way = ways.get(state);
        return way == null ? null : !way.equals(NONE);
    }

    void addStuck(State state) {
        add(state, NONE);
    }

    /** The next state has been added, or moves by itself. It is null for a switch to movement outside the model. */
    void addMoving(State state, @Nullable State next) {
        Way rest = ways.get(next);
        if (next != null && rest == null) {
            bytes += bytesOf(next);
        }
        add(state, new Way(next, next == null ? 0 : rest == null ? 1 : rest.length() + 1));
    }

    /** Returns the path from a state that can move, if it has fewer states than a limit of at most {@link #LONG_PATH}. */
    Optional<List<State>> shortPath(State start, int limit) {
        Way first = ways.get(start);
        if ((first == null ? 0 : first.length()) >= limit - 1) {
            return Optional.empty();
        }
        List<State> path = new ArrayList<>(List.of(start));
        for (Way way = first; way != null && way.next() != null; way = ways.get(way.next())) {
            path.add(way.next());
        }
        return Optional.of(path);
    }

    /** Forgets all but some landmarks, if it is full. */
    void makeRoom() {
        if (bytes <= MOST_BYTES) {
            return;
        }
        List<Map.Entry<State, Way>> sample = ways.entrySet().stream()
                .filter(entry -> entry.getValue().length() >= LONG_PATH)
                .sorted(Comparator.comparingInt(
                        entry -> HashCommon.murmurHash3(entry.getKey().hashCode())))
                .toList();
        ways = new HashMap<>();
        bytes = 0;
        for (int index = 0; index < sample.size() && bytes < MOST_BYTES / 2; index++) {
            add(
                    sample.get(index).getKey(),
                    new Way(null, sample.get(index).getValue().length()));
        }
    }

    private void add(State state, Way way) {
        ways.put(state, way);
        bytes += bytesOf(state);
    }

    static long bytesOf(State state) {
        return State.heapBytes(state.marking().length);
    }
}
