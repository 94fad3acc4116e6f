package org.reachline.semantics;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.reachline.model.State;

/**
 * Follows edges from a task's first entry, as far into new markings as it can. So every state that it gives is reachable.
 * All walks of one task are the same. One thread uses it at a time.
 *
 * <p>It prefers markings that it has not seen lately. It takes switches and {@code anytime} steps only when it is getting
 * nowhere, since there may be no way back from those. From a state without an edge it goes back a little.
 */
public final class RandomWalk {
    private static final int MOST_EDGES = 64;
    private static final int RECENT_MARKINGS = 1 << 14;
    private static final int REMEMBERED_STEPS = 64;

    /** About so many markings of each leg are kept for good, chosen by their hashes. */
    private static final int SAMPLES_PER_LEG = 512;

    /** Another lap of a cycle meets only a few of the very markings that the first has met. */
    private static final int MOST_OLD_SAMPLES = 3;

    private static final int MOST_STEPS_PER_MARKING = 16;

    private final Nets nets;
    private final Successors successors;
    private final SplittableRandom random = new SplittableRandom(0);
    private final long[] recent = new long[RECENT_MARKINGS];
    private final LongOpenHashSet samples = new LongOpenHashSet();
    private final State[] history = new State[REMEMBERED_STEPS];
    private int stepsPerSample = 1;
    private int position;
    private int stepsInVain;
    private int legSteps;
    private int newMarkings;
    private int oldSamples;

    public RandomWalk(Nets nets) {
        this.nets = nets;
        successors = new Successors(nets);
        Arrays.fill(history, nets.declared(nets.task().entries().getFirst()));
    }

    /** Callers do not change it. */
    public State state() {
        return history[position];
    }

    /** Begins a <i>leg</i>, which will have about so many steps. */
    public void beginLeg(int steps) {
        stepsPerSample = Math.max(1, Integer.highestOneBit(steps / SAMPLES_PER_LEG));
        legSteps = 0;
        newMarkings = 0;
        oldSamples = 0;
    }

    /** Whether the leg has led through markings that are new to the walk. */
    public boolean legIsNew() {
        return oldSamples <= MOST_OLD_SAMPLES && newMarkings >= legSteps / MOST_STEPS_PER_MARKING;
    }

    /** @throws org.reachline.task.NoVerdictException if a place would hold more tokens than an int */
    public void step() {
        legSteps++;
        List<Successors.Edge> edges = successors.of(state(), MOST_EDGES);
        if (edges.isEmpty()) {
            position = Math.floorMod(position - random.nextInt(1, REMEMBERED_STEPS), REMEMBERED_STEPS);
            return;
        }
        State next = choose(edges);
        position = (position + 1) % REMEMBERED_STEPS;
        history[position] = next;
        long hash = hashOf(next);
        if (isRecent(hash)) {
            stepsInVain++;
            return;
        }
        recent[slotOf(hash)] = hash;
        stepsInVain = 0;
        newMarkings++;
        if ((hash & stepsPerSample - 1) == 0 && !samples.add(hash)) {
            oldSamples++;
        }
    }

    private State choose(List<Successors.Edge> edges) {
        int first = random.nextInt(edges.size());
        State best = edges.get(first).target();
        int bestRank = 0;
        for (int index = 0; index < edges.size() && edges.size() > 1 && bestRank < 3; index++) {
            Successors.Edge edge = edges.get((first + index) % edges.size());
            boolean wanted = stepsInVain > REMEMBERED_STEPS || isOrdinary(edge);
            int rank = (wanted ? 2 : 0) + (isRecent(hashOf(edge.target())) ? 0 : 1);
            if (rank > bestRank) {
                best = edge.target();
                bestRank = rank;
            }
        }
        return best;
    }

    private boolean isOrdinary(Successors.Edge edge) {
        return edge.via() == Successors.Edge.STEP
                && !nets.get(edge.target().configuration()).anytime(edge.starter());
    }

    private boolean isRecent(long hash) {
        return recent[slotOf(hash)] == hash;
    }

    private static int slotOf(long hash) {
        return (int) (hash >>> Integer.SIZE) & RECENT_MARKINGS - 1;
    }

    private static long hashOf(State state) {
        long hash = state.configuration() + 1;
        for (int tokens : state.marking()) {
            hash = hash * 0x9E3779B97F4A7C15L + tokens;
        }
        return HashCommon.murmurHash3(hash);
    }
}
