package org.reachline.proof.cover;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.BitSet;
import java.util.List;
import org.reachline.proof.cover.PathFormula.FairSignals;

/**
 * Shows that {@code fair} and {@code rare} leave a real state a path. The path fires the fair transitions in turn wherever one
 * can fire. Elsewhere it takes a step that falls due, or an urgent switch, or else it ends at rest. It is enough that none of this needs a rare
 * transition, and that the urgent switches form no loop.
 */
final class FairPaths {
    /** For an edge of a library graph, and its two ends. */
    private static final int BYTES_PER_SWITCH = 400;

    private FairPaths() {}

    /** Returns markings from all of whose real states there is one, or a path to an escape. The signals are those of all the model's lines. */
    static BitSet from(Arena arena, FairSignals lines, List<Integer> unavoidable, BitSet escapes, boolean switching) {
        CoverGraph graph = arena.graph;
        BitSet doubtful = arena.where(marking -> (!switching && graph.mayBeFrozen(marking))
                || arena.anyEdge(marking, edge -> isDoubtful(arena, marking, edge, lines, unavoidable)));
        doubtful.or(arena.meter.briefly(() -> atLoopingSwitches(arena)));
        doubtful.andNot(escapes);
        return arena.allBut(arena.reaching(
                doubtful,
                arena.allBut(escapes),
                edge -> graph.move(edge).change() == null || graph.move(edge).isUrgentSwitch()));
    }

    /** Returns the markings at either end of the urgent switches, if some of those form a loop. */
    private static BitSet atLoopingSwitches(Arena arena) {
        CoverGraph graph = arena.graph;
        MutableGraph<Integer> urgent =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        arena.reached.stream().forEach(marking -> {
            arena.meter.tick(1);
            for (int edge = graph.firstEdge(marking); edge < graph.firstEdge(marking + 1); edge++) {
                if (graph.move(edge).mayLoop() && arena.isTaken(edge)) {
                    arena.meter.charge(BYTES_PER_SWITCH);
                    urgent.putEdge(marking, graph.knownTarget(edge));
                }
            }
        });
        BitSet ends = new BitSet();
        if (Graphs.hasCycle(urgent)) {
            urgent.nodes().forEach(ends::set);
        }
        return ends;
    }

    /** Whether the path may have to take an edge that is rare, or that leaves the cover. */
    private static boolean isDoubtful(
            Arena arena, int marking, int edge, FairSignals lines, List<Integer> unavoidable) {
        CoverMove move = arena.graph.move(edge);
        if (move.isUrgentSwitch()) {
            return move.isExit();
        }
        return arena.isTaken(edge)
                && hasAny(move, lines.rare())
                && (hasAny(move, lines.fair())
                        || (move.natural() && hasAny(move, unavoidable) && !hasRival(arena, marking, move, lines)));
    }

    private static boolean hasRival(Arena arena, int marking, CoverMove rare, FairSignals lines) {
        return arena.anyEdge(
                marking,
                edge -> arena.isTaken(edge)
                        && arena.graph.move(edge).group() == rare.group()
                        && !hasAny(arena.graph.move(edge), lines.rare()));
    }

    private static boolean hasAny(CoverMove move, List<Integer> signals) {
        return signals.stream().anyMatch(move::has);
    }
}
