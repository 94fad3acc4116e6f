package org.reachline.model.task;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.reachline.model.Move;

/**
 * Decides which traces are kept, of some that come one by one: the shortest that fit the limits together, in whatever order they
 * come. A step can fire thousands of transitions, so those are limited too, at the cost of the traces that fire most. Of equal
 * traces the earlier stays. Not thread-safe.
 *
 * @param <K> names a trace to the caller, who holds it
 */
public final class ShortestTraces<K> {
    private final NavigableSet<Kept<K>> byMoves = new TreeSet<>(Comparator.<Kept<K>>comparingInt(Kept::moves)
            .thenComparingLong(Kept::firings)
            .thenComparingLong(Kept::arrival));
    private final NavigableSet<Kept<K>> byFirings =
            new TreeSet<>(Comparator.<Kept<K>>comparingLong(Kept::firings).thenComparingLong(Kept::arrival));
    private long movesLeft;
    private long firingsLeft;
    private long arrivals;

    private record Kept<K>(K key, int moves, long firings, long arrival) {}

    /** Has the limits of one result. */
    public ShortestTraces() {
        this(Witness.MAX_MOVES, Witness.MAX_FIRINGS);
    }

    public ShortestTraces(long mostMoves, long mostFirings) {
        movesLeft = mostMoves;
        firingsLeft = mostFirings;
    }

    /** Returns a length beyond which a further trace is not worth building. */
    public long mostMoves() {
        return Math.max(movesLeft, byMoves.isEmpty() ? 0 : byMoves.last().moves() - 1);
    }

    /** The same for the transitions that it fires. */
    public long mostFirings() {
        return Math.max(firingsLeft, byFirings.isEmpty() ? 0 : byFirings.last().firings() - 1);
    }

    /** Takes in a trace, and returns those that the caller must now leave out. It may be among them. */
    public List<K> add(K key, List<Move> moves) {
        Kept<K> added = new Kept<>(key, moves.size(), Move.firings(moves), arrivals++);
        if (added.moves() > mostMoves() || added.firings() > mostFirings()) {
            return List.of(key);
        }
        byMoves.add(added);
        byFirings.add(added);
        movesLeft -= added.moves();
        firingsLeft -= added.firings();
        List<K> leftOut = new ArrayList<>();
        while (movesLeft < 0 || firingsLeft < 0) {
            Kept<K> largest = (firingsLeft < 0 ? byFirings : byMoves).last();
            byMoves.remove(largest);
            byFirings.remove(largest);
            movesLeft += largest.moves();
            firingsLeft += largest.firings();
            leftOut.add(largest.key());
        }
        return leftOut;
    }
}
