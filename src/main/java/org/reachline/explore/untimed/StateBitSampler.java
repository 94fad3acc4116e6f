package org.reachline.explore.untimed;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.reachline.explore.shard.BitCensus;
import org.reachline.explore.untimed.table.VisitedSet;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander;
import org.reachline.states.graph.StateGraph;

/**
 * Takes a {@link BitCensus} of some visited states. Those have lost their hints, which decide what steps are taken. So
 * the steps that are counted lie a short walk further on.
 */
final class StateBitSampler {
    private static final int STEPS_BEFORE_COUNTING = 2;

    private final StateGraph graph;
    private final int words;
    private final BitCensus census;
    private final StateBuffer successors = new StateBuffer(crowded -> crowded.setLength(0));
    private final SplittableRandom random = new SplittableRandom(0);
    private StateExpander expander;

    private StateBitSampler(StateGraph graph) {
        this.graph = graph;
        words = graph.words();
        census = BitCensus.empty(words * Long.SIZE);
        expander = graph.newExpander();
    }

    static BitCensus sample(StateGraph graph, VisitedSet visited, boolean withSteps) {
        StateBitSampler sampler = new StateBitSampler(graph);
        visited.sample(sampler.census.sampleSize(), state -> {
            sampler.census.markings().add(state.clone());
            if (withSteps) {
                sampler.addSteps(state);
            }
        });
        return sampler.census;
    }

    private void addSteps(long[] visited) {
        long[] state = visited;
        for (int step = 0; expand(state) > 0 && step < STEPS_BEFORE_COUNTING; step++) {
            int at = random.nextInt(successors.length() / words) * words;
            state = Arrays.copyOfRange(successors.words(), at, at + words);
        }
        for (int at = 0; at < successors.length(); at++) {
            census.addChange(
                    at % words * Long.SIZE, state[at % words] ^ successors.words()[at]);
        }
    }

    /** Returns the words of its successors. */
    private int expand(long[] state) {
        successors.setLength(0);
        try {
            expander.expand(state, 0, 1, successors);
        } catch (OutgrownException _) {
            // The search will find that too, when it gets there.
            successors.setLength(0);
            expander = graph.newExpander();
        }
        return successors.length();
    }
}
