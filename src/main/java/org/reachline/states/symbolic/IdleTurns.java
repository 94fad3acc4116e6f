package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.clocks.ClockSets;

/**
 * Adds to a marking's zones all that they become while a short {@link FreeLoop} turns and nothing else happens, as in most scans of a PLC.
 *
 * <p>Those states are reachable, so this changes only the order of a search. Without it, each turn sends a thin set on to all later markings, and
 * a PLC line is expanded several times as often. The figures are in {@code journal/zones.md}. One thread uses it at a time.
 */
public final class IdleTurns {
    /** A loop is short if it turns so often during the longest timer. */
    private static final int LEAST_TURNS_PER_TIMER = 4;

    /** Keeps a visit brief. The search takes any further turns in its usual way. */
    private static final int MOST_TURNS = 256;

    /** A step of the loop may force different transitions at different times. So many of its targets are followed. */
    private static final int MOST_WAYS = 8;

    private final SetGraph graph;
    private final LabelledSets sets;

    /** By configuration. */
    private final List<List<FreeLoop>> loops;

    private final boolean hasLoops;
    private final StateSets ways;
    private final Moves moves;

    public IdleTurns(SetGraph graph) {
        this.graph = graph;
        sets = graph.sets();
        Nets nets = graph.codec().nets();
        loops = IntStream.range(0, nets.size())
                .mapToObj(index -> sets.areDiagrams() ? List.<FreeLoop>of() : loopsOf(nets.get(index)))
                .toList();
        hasLoops = !loops.stream().allMatch(List::isEmpty);
        ways = graph.newSources(MOST_WAYS);
        moves = graph.newMoves();
    }

    /** If not, {@link #follow} would change nothing. */
    public boolean hasLoops() {
        return hasLoops;
    }

    /** The zones of an exact loop's turns never merge, so nothing is gained by taking them together. */
    private static List<FreeLoop> loopsOf(IndexedNet net) {
        long longestTimer =
                IntStream.range(0, net.placeCount()).mapToLong(net::stop).max().orElse(0);
        return FreeLoop.allOf(net, _ -> true).stream()
                .filter(loop -> loop.period() * LEAST_TURNS_PER_TIMER <= longestTimer)
                .filter(loop -> !loop.transitions().stream().allMatch(index -> FreeLoop.isExact(net, index)))
                .toList();
    }

    /**
     * Takes the visited set of the marking whose words begin at {@code at}, and its fresh part, which is not empty. Returns both with the states
     * that idle turns lead to, as a {@link ClockSets#pair}. Moves that the graph has found become invalid.
     */
    public long follow(int[] markings, int at, int visited, int fresh) {
        int union = visited;
        int allFresh = fresh;
        for (FreeLoop loop : loops.get(graph.codec().configurationOf(markings, at))) {
            int latest = allFresh;
            for (int turn = 0; turn < MOST_TURNS; turn++) {
                int image = imageOfTurn(loop, markings, at, latest);
                long added = image == EMPTY ? ClockSets.pair(union, EMPTY) : sets.addUnshared(union, image);
                latest = ClockSets.newOf(added);
                if (latest == EMPTY) {
                    break;
                }
                union = ClockSets.unionOf(added);
                allFresh = sets.store().union(sets.kind.fit(allFresh, latest), latest);
            }
        }
        return ClockSets.pair(union, allFresh);
    }

    /** Returns states that a set has become after one turn that leaves its marking as it was, or the empty set. */
    private int imageOfTurn(FreeLoop loop, int[] markings, int at, int set) {
        int words = ways.words;
        ways.size = 0;
        ways.add(markings, at, set);
        for (int index = 0; index < loop.transitions().size() && ways.size > 0; index++) {
            int transition = loop.transitions().get(index);
            boolean last = index + 1 == loop.transitions().size();
            graph.findMoves(ways, moves);
            moves.retain(
                    ways,
                    move -> fires(move, transition)
                            && (!last
                                    || Arrays.equals(
                                            moves.targets,
                                            move * words,
                                            (move + 1) * words,
                                            markings,
                                            at,
                                            at + words)));
            graph.findImages(ways, moves);
            ways.size = 0;
            for (int move = 0; move < Math.min(moves.size, ways.capacity()); move++) {
                ways.add(moves.targets, move * words, moves.images[move]);
            }
        }
        return ways.size == 0 ? EMPTY : ways.sets[0];
    }

    private boolean fires(int move, int transition) {
        return moves.step(move) != Moves.SWITCH && Ints.contains(graph.transitionsOf(moves.step(move)), transition);
    }
}
