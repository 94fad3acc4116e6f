package org.reachline.proof.cover;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.List;
import org.reachline.proof.cover.PathFormula.FairSignals;

/**
 * Shows that {@code fair} and {@code rare} leave every real state of a cover a path. The path fires the fair transitions in turn wherever one
 * can fire. Elsewhere it takes a step that falls due, or an urgent switch, or else it ends at rest. It is enough that none of this needs a rare
 * transition, and that the urgent switches form no loop.
 */
final class FairPaths {
    private FairPaths() {}

    /** The signals are those of all the model's lines. Returns false if it cannot tell. */
    static boolean existEverywhere(Arena arena, FairSignals lines, boolean switching) {
        CoverGraph graph = arena.graph;
        MutableGraph<Integer> urgent =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        for (int marking : arena.reached.stream().toArray()) {
            if (!switching && graph.mayBeFrozen(marking)) {
                return false;
            }
            for (int edge = graph.firstEdge(marking); edge < graph.firstEdge(marking + 1); edge++) {
                CoverMove move = graph.move(edge);
                if (move.isUrgentSwitch() && move.isExit()) {
                    return false;
                } else if (move.isUrgentSwitch() && arena.isTaken(edge)) {
                    urgent.putEdge(marking, graph.knownTarget(edge));
                } else if (arena.isTaken(edge)
                        && hasAny(move, lines.rare())
                        && (hasAny(move, lines.fair()) || (move.natural() && !hasRival(arena, marking, move, lines)))) {
                    return false;
                }
            }
        }
        return !Graphs.hasCycle(urgent);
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
