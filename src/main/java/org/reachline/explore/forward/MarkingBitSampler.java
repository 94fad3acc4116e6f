package org.reachline.explore.forward;

import static org.reachline.states.clocks.Sets.EMPTY;

import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.BitCensus;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.StoreCursor;
import org.reachline.explore.words.WordStore;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.words.MoveLists;
import org.reachline.states.words.WordGraph;

/** Takes a {@link BitCensus} of a store's markings and their steps. */
final class MarkingBitSampler {
    private MarkingBitSampler() {}

    /** The moves, if any, are overwritten to follow the steps. {@code collect} may move the store's sets. */
    static BitCensus sample(SetGraph graph, MarkingStore store, @Nullable Moves moves, Runnable collect) {
        StateSets source = graph.newSources(1);
        BitCensus census = BitCensus.empty(source.words * Integer.SIZE);
        long stride = store.size() / census.sampleSize() + 1;
        StoreCursor cursor = new StoreCursor(store);
        for (long index = 0; cursor.advance(); index++) {
            if (index % stride == 0) {
                source.size = 0;
                source.add(cursor.markings, cursor.at, cursor.visited == EMPTY ? cursor.pending : cursor.visited);
                census.markings().add(bitsOf(source.markings));
                if (moves != null) {
                    addSteps(graph, source, moves, census);
                    collect.run();
                }
            }
        }
        return census;
    }

    /** Does the same for words. It follows the steps that the markings alone tell, if it is to follow any. */
    static BitCensus sample(WordGraph graph, WordStore store, boolean withSteps) {
        BitCensus census = BitCensus.empty(graph.sources.words * Integer.SIZE);
        int stride = store.size() / census.sampleSize() + 1;
        for (int number = store.after(0); number != 0; number = store.after(number + stride - 1)) {
            census.markings().add(bitsOf(store.markingOf(number)));
            if (withSteps) {
                graph.clear();
                graph.addSource(store.markingOf(number), 0);
                graph.findTargets();
                MoveLists moves = graph.moves;
                for (int move = moves.firstMove(graph.listOf(0));
                        move < moves.end(graph.listOf(0));
                        move = moves.after(move)) {
                    addChange(graph.sources, moves.cells, moves.targetOf(move), census);
                }
            }
        }
        return census;
    }

    private static long[] bitsOf(int[] marking) {
        long[] bits = new long[Math.ceilDiv(marking.length, 2)];
        for (int word = 0; word < marking.length; word++) {
            bits[word / 2] |= Integer.toUnsignedLong(marking[word]) << (word % 2 * Integer.SIZE);
        }
        return bits;
    }

    private static void addSteps(SetGraph graph, StateSets source, Moves moves, BitCensus census) {
        graph.findMoves(source, moves);
        try {
            graph.findImages(source, moves);
        } catch (OutgrownException _) {
            // The search will find that too, when it expands the marking.
            moves.size = 0;
        }
        for (int move = 0; move < moves.size; move++) {
            addChange(source, moves.targets, move * source.words, census);
        }
    }

    private static void addChange(StateSets source, int[] targets, int at, BitCensus census) {
        for (int word = 0; word < source.words; word++) {
            census.addChange(word * Integer.SIZE, Integer.toUnsignedLong(source.markings[word] ^ targets[at + word]));
        }
    }
}
