package org.reachline.explore.backward;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.symbolic.MovePreimages;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;

/** Adds the moves that some state can take to a {@link MarkingGraph}, and subscribes to their foreign targets. */
final class MarkingLinker {
    private final SetGraph graph;
    private final MarkingGraph markings;
    private final MoveLabels labels;
    private final short[] owners;
    private final BackwardMail mail;
    private final StateSets sources;
    private final Moves moves;
    private long[] bySource = {};
    private int[] targets = {};
    private int atOnce = 1;

    MarkingLinker(BackwardPass.Ground ground, short[] owners, BackwardMail mail) {
        this.owners = owners;
        this.mail = mail;
        graph = ground.graph();
        markings = ground.markings();
        labels = ground.labels();
        moves = ground.moves();
        sources = graph.newSources(StateSets.CAPACITY);
    }

    /** Links a few markings from one on, and returns the next. */
    int link(int first) {
        long before = graph.sets().diagrams().work();
        int limit = Math.min(markings.ownCount(), first + atOnce);
        sources.size = 0;
        for (int marking = first; marking < limit; marking++) {
            sources.add(markings.markings(), marking * markings.words, markings.visited.cells[marking]);
        }
        graph.findMoves(sources, moves);
        graph.findImages(sources, moves);
        bySource = LongArrays.grow(bySource, moves.size);
        targets = IntArrays.grow(targets, moves.size);
        for (int move = 0; move < moves.size; move++) {
            if (move % Prefetch.AT_ONCE == 0) {
                markings.prefetch(moves.targets, move, moves.size);
            }
            targets[move] = targetOf(move);
            bySource[move] = (long) moves.sources[move] << Integer.SIZE | move;
        }
        Arrays.sort(bySource, 0, moves.size);
        for (int source = 0, index = 0; source < sources.size; source++) {
            for (; index < moves.size && bySource[index] >>> Integer.SIZE == source; index++) {
                int move = (int) bySource[index];
                markings.addMove(
                        targets[move],
                        labels.labelOf(
                                sources.configuration(source), moves.step(move), MovePreimages.effectOf(moves, move)));
            }
            markings.endMoves(MovePreimages.shapeOf(sources, source));
        }
        boolean cheap = graph.sets().diagrams().work() - before < WorkLimits.WORK_AT_ONCE;
        atOnce = Math.clamp(cheap ? 2L * atOnce : atOnce / 2, 1, sources.capacity());
        return limit;
    }

    private int targetOf(int move) {
        int at = move * markings.words;
        int target = markings.numberOf(moves.targets, at);
        if (target == MarkingGraph.ABSENT) {
            int shard =
                    ShardFunction.shardOf(moves.clockHashes[move], graph.codec().hash(moves.targets, at));
            target = markings.addCopy(moves.targets, at, owners[shard]);
            mail.name(target);
        }
        return target;
    }
}
