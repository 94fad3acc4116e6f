package org.reachline.explore.untimed;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.untimed.table.StateWidths;
import org.reachline.platform.store.Cbor;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander;
import org.reachline.states.graph.StateGraph;

/**
 * Finds, from samples of pending states, how many of their lowest bits the shard function should hash. More bits share the states out more
 * evenly, and fewer keep more successors with their owner. The figures are in {@code journal/scaling-untimed-searches.md}. Immutable.
 */
final class BitSelection {
    /** To send a successor costs about so many times what it does to expand a state, or to look a successor up. */
    private static final double COST_OF_SENDING = 1.5;

    /** The bits take about so many times as many values in the rest of the search as in its present frontier. */
    private static final double GROWTH_OF_VALUES = 4;

    /** Another function moves every state, so the present one is kept unless it takes so many times as long. */
    private static final double TOLERANCE = 1.2;

    /** A sample can show how even the shares are if it has so many pairs of states for each owner. */
    private static final int PAIRS_PER_OWNER = 100;

    /** Bits that add less than this to the cost of sending are not weighed by themselves. */
    private static final double LEAST_STEP = 0.01;

    private final StateWidths shape;
    private final long[] states;
    private final int count;

    /** For each number of bits, what the search would cost with the sending of the successors that change those. Without any it is 1. */
    private final double[] workFactors;

    /** {@code lowestChanges} counts the successors of the states by the lowest bit in which they differ from their source. */
    record Content(StateWidths shape, long[] states, int[] lowestChanges) {}

    /** There is at least one sample. */
    BitSelection(List<Sample> samples) {
        List<Content> contents = samples.stream()
                .map(sample -> Cbor.read(sample.content(), Content.class))
                .toList();
        shape = contents.getFirst().shape();
        states = Longs.concat(contents.stream().map(Content::states).toArray(long[][]::new));
        count = states.length / shape.words();
        long[] sent = new long[shape.stateBits() + 1];
        for (int bit = 0; bit < shape.stateBits(); bit++) {
            sent[bit + 1] = sent[bit];
            for (Content content : contents) {
                sent[bit + 1] += content.lowestChanges()[bit];
            }
        }
        double work = Math.max(1, count + sent[shape.stateBits()]);
        workFactors = Arrays.stream(sent)
                .mapToDouble(some -> 1 + COST_OF_SENDING * some / work)
                .toArray();
    }

    /** The states have their hints. */
    static Sample sample(StateGraph graph, long work, long[] states) {
        StateWidths shape = StateWidths.of(graph);
        int[] lowestChanges = new int[shape.stateBits()];
        StateExpander expander = graph.newExpander();
        StateBuffer successors = new StateBuffer(crowded -> crowded.setLength(0));
        try {
            for (int index = 0; index < states.length / shape.words(); index++) {
                successors.setLength(0);
                expander.expand(states, index, index + 1, successors);
                for (int at = 0; at < successors.length(); at += shape.words()) {
                    countChange(shape, states, index * shape.words(), successors.words(), at, lowestChanges);
                }
            }
        } catch (OutgrownException _) {
            // The search will find that too, and start again.
        }
        return new Sample(work, Cbor.write(new Content(shape, states, lowestChanges)));
    }

    private static void countChange(
            StateWidths shape, long[] sources, int source, long[] targets, int target, int[] lowestChanges) {
        for (int word = 0; word < shape.words(); word++) {
            long changed =
                    (sources[source + word] ^ targets[target + word]) & -1L << (word == 0 ? shape.hintBits() : 0);
            if (changed != 0) {
                lowestChanges[word * Long.SIZE + Long.numberOfTrailingZeros(changed) - shape.hintBits()]++;
                return;
            }
        }
    }

    /** Shards are so many, and so even, that a sample would show only its own noise as their shares. */
    Division divide(int owners, byte[] currentFunction) {
        if (pairs() < (double) PAIRS_PER_OWNER * owners) {
            return Division.even(currentFunction);
        }
        int best = shape.stateBits();
        double leastTime = timeWith(best, owners);
        for (int bits = best - 1, weighed = best; bits > 0; bits--) {
            if (workFactors[weighed] - workFactors[bits] >= LEAST_STEP) {
                weighed = bits;
                double time = timeWith(bits, owners);
                best = time < leastTime ? bits : best;
                leastTime = Math.min(time, leastTime);
            }
        }
        boolean keep = timeWith(LowBitsHash.bitsOf(shape, currentFunction), owners) <= TOLERANCE * leastTime;
        return Division.even(keep ? currentFunction : LowBitsHash.function(best));
    }

    /** Estimates the time of the fullest owner, where 1 is that of equal shares and no sending. The shares are about normally distributed. */
    private double timeWith(int bits, int owners) {
        double variance = owners * agreement(bits) / GROWTH_OF_VALUES;
        return workFactors[bits] * (1 + Math.sqrt(2 * Math.log(owners) * variance));
    }

    private double pairs() {
        return count * (count - 1.0) / 2;
    }

    /** Estimates the chance that two states agree in their lowest bits. */
    private double agreement(int bits) {
        LowBitsHash hash = new LowBitsHash(shape, bits);
        long[] hashes = new long[count];
        Arrays.setAll(hashes, index -> hash.hash(states, index * shape.words()));
        Arrays.sort(hashes);
        long equal = 1;
        for (int index = 1, run = 0; index < count; index++) {
            run = hashes[index] == hashes[index - 1] ? run + 1 : 0;
            equal += run;
        }
        return equal / pairs();
    }
}
