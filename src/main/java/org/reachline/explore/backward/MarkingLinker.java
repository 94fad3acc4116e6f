package org.reachline.explore.backward;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.KeyTable;
import org.reachline.states.symbolic.MovePreimages;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;

/** Adds the moves that some state can take to a {@link MarkingGraph}, and subscribes to their foreign targets. */
final class MarkingLinker {
    private final SetGraph graph;
    private final MarkingGraph markings;
    private final MoveLabels labels;
    private final MemoryAccount memory;
    /** Has one more than the number of each copy. */
    private final KeyTable copies;

    private final BackwardMail mail;
    private final StateSets sources;
    private final Moves moves;
    // The moves of a source form a chain.
    private final int[] firstMoves = new int[StateSets.CAPACITY];
    private int[] nextMoves = {};
    private int[] targets = {};
    private int atOnce = 1;

    MarkingLinker(GraphPass.Ground ground, BackwardMail mail) {
        memory = ground.columns().memory;
        copies = new KeyTable(ground.markings().own.words, 1, memory);
        this.mail = mail;
        graph = ground.graph();
        markings = ground.markings();
        labels = ground.labels();
        moves = ground.moves();
        sources = graph.newSources(StateSets.CAPACITY);
    }

    /** Links a few markings from one on, and returns the next. */
    int link(int first) {
        long before = graph.sets().store().work();
        int limit = Math.min(markings.ownCount(), first + atOnce);
        sources.size = 0;
        for (int marking = first; marking < limit; marking++) {
            sources.add(markings.own.cells(), marking * sources.words, markings.all(marking));
        }
        graph.findMoves(sources, moves);
        graph.findImages(sources, moves);
        nextMoves = IntArrays.grow(nextMoves, moves.size);
        targets = IntArrays.grow(targets, moves.size);
        markings.own.findTargets(moves, targets);
        Arrays.fill(firstMoves, 0, sources.size, -1);
        for (int move = moves.size - 1; move >= 0; move--) {
            nextMoves[move] = firstMoves[moves.sources[move]];
            firstMoves[moves.sources[move]] = move;
        }
        for (int source = 0; source < sources.size; source++) {
            int configuration = sources.configuration(source);
            for (int move = firstMoves[source]; move >= 0; move = nextMoves[move]) {
                markings.leaving()
                        .add(
                                targets[move] == OwnMarkings.ABSENT ? copyOf(move) : targets[move],
                                labels.labelOf(configuration, moves.step(move), MovePreimages.effectOf(moves, move)));
            }
            markings.endMoves(first + source, MovePreimages.shapeOf(sources, source));
        }
        boolean cheap = graph.sets().store().work() - before < WorkLimits.WORK_AT_ONCE;
        atOnce = Math.clamp(cheap ? 2L * atOnce : atOnce / 2, 1, sources.capacity());
        return limit;
    }

    void free() {
        memory.free(copies.cells);
    }

    private int copyOf(int move) {
        int at = move * sources.words;
        long hash = graph.codec().hash(moves.targets, at);
        int slot = copies.find(moves.targets, at, hash);
        int copy = copies.value(slot) - 1;
        if (copy == OwnMarkings.ABSENT) {
            copy = markings.addCopy(moves.targets, at, ShardFunction.shardOf(moves.clockHashes[move], hash));
            copies.add(slot, moves.targets, at, copy + 1);
            mail.name(copy);
        }
        return copy;
    }
}
