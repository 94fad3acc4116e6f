package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.loop.FreeLoop;
import org.reachline.states.symbolic.loop.ScanCycle;

/**
 * Adds to a marking's zones all that they become while a short {@link FreeLoop} turns and nothing else happens, as in most scans of a PLC.
 *
 * <p>Those states are reachable, so this changes only the order of a search. Without it, each turn sends a thin set on to all later markings, and
 * a PLC line is expanded several times as often. An {@link IdleTurn} takes many turns at once. The figures are in {@code journal/zones.md}. One thread uses it at a time.
 */
public final class IdleTurns {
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

    /** The visited set of the marking at hand. */
    private int union;

    public IdleTurns(SetGraph graph) {
        this.graph = graph;
        sets = graph.sets();
        Nets nets = graph.codec().nets();
        loops = IntStream.range(0, nets.size())
                .mapToObj(
                        index -> sets.areDiagrams() ? List.<FreeLoop>of() : loopsOf(nets.get(index), sets.kind.scan()))
                .toList();
        hasLoops = !loops.stream().allMatch(List::isEmpty);
        ways = graph.newSources(MOST_WAYS);
        moves = graph.newMoves();
    }

    /** If not, {@link #follow} would change nothing. */
    public boolean hasLoops() {
        return hasLoops;
    }

    /** The zones of an exact loop's turns merge only as products of its period. */
    private static List<FreeLoop> loopsOf(IndexedNet net, ScanCycle scan) {
        return FreeLoop.shortOf(net).stream()
                .filter(loop -> loop.period() == scan.period()
                        || !loop.transitions().stream().allMatch(index -> FreeLoop.isExact(net, index)))
                .toList();
    }

    /**
     * Takes the visited set of the marking whose words begin at {@code at}, and its fresh part, which is not empty. Returns both with the states
     * that idle turns lead to, as a {@link ClockSets#pair}. Moves that the graph has found become invalid.
     */
    public long follow(int[] markings, int at, int visited, int fresh) {
        union = visited;
        int allFresh = fresh;
        for (FreeLoop loop : loops.get(graph.codec().configurationOf(markings, at))) {
            int latest = allFresh;
            int lastRepeated = 0;
            for (int turn = 1; turn <= MOST_TURNS && latest != EMPTY; turn++) {
                List<IdleTurn> turns = findTurns(loop, markings, at, latest);
                latest = EMPTY;
                for (int way = 0; way < turns.size(); way++) {
                    int news = add(ways.sets[way]);
                    // Repeating fails until the turns of a loop with a tolerance overlap, so it is tried ever more
                    // seldom.
                    int repeated = news != EMPTY && Integer.bitCount(turn - lastRepeated) <= 1
                            ? add(turns.get(way).repeat(ways.sets[way], graph))
                            : EMPTY;
                    lastRepeated = repeated == EMPTY ? lastRepeated : turn;
                    latest = unite(unite(latest, news), repeated);
                }
                allFresh = unite(allFresh, latest);
            }
        }
        return ClockSets.pair(union, allFresh);
    }

    /** Adds a set to the {@link #union}, and returns the fresh one. */
    private int add(int set) {
        long added = set == EMPTY ? ClockSets.pair(union, EMPTY) : sets.addUnshared(union, set);
        union = ClockSets.newOf(added) == EMPTY ? union : ClockSets.unionOf(added);
        return ClockSets.newOf(added);
    }

    /** The later set is in a layout that can hold the earlier. */
    private int unite(int earlier, int later) {
        return earlier == EMPTY || later == EMPTY
                ? earlier | later
                : sets.store().union(sets.kind.fit(earlier, later), later);
    }

    /** Returns turns from a set that leave its marking as it was. The {@link #ways} then have the states that each leads to. */
    private List<IdleTurn> findTurns(FreeLoop loop, int[] markings, int at, int set) {
        int words = ways.words;
        ways.size = 0;
        ways.add(markings, at, set);
        List<IdleTurn> turns = List.of(new IdleTurn(loop, List.of()));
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
            List<IdleTurn> longer = new ArrayList<>();
            ways.size = 0;
            for (int move = 0; move < Math.min(moves.size, ways.capacity()); move++) {
                longer.add(turns.get(moves.sources[move]).then(ways.shape(moves.sources[move]), moves.effects[move]));
                ways.add(moves.targets, move * words, moves.images[move]);
            }
            turns = longer;
        }
        return turns;
    }

    private boolean fires(int move, int transition) {
        return moves.step(move) != Moves.SWITCH && Ints.contains(graph.transitionsOf(moves.step(move)), transition);
    }
}
