package org.reachline.semantics.step;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.reachline.model.State;

/**
 * Searches depth first, and is blind to a random half of the clocks: it takes a state for known if it has met one that differs only
 * in those. So it soon runs out of ordinary states, and reaches those that only long runs of extreme timing lead to. A random walk
 * never does. Every state that it gives is reachable. One thread uses it at a time.
 */
public final class BlindSearch {
    private static final int FIRST_SLOTS = 1 << 12;
    private static final int MOST_SLOTS = 1 << 22;
    private static final int SLOTS_PER_STATE = 16;
    private static final long STACK_BYTES = 16 << 20;

    /** The most memory that it holds. */
    public static final long BYTES = (long) Integer.BYTES * MOST_SLOTS + STACK_BYTES;

    private static final int MOST_EDGES = 32;

    private final Nets nets;
    private final SuccessorLister successors;
    private final SplittableRandom random;
    private final long mostOpen;
    private final Deque<State> open = new ArrayDeque<>();

    /** Fingerprints of the states that it has met. A later one takes the place of an earlier one. */
    private int[] met = new int[FIRST_SLOTS];

    private long metStates;

    // What a token and a unit of time on each place add to a state's hash. The latter is 0 where it is blind.
    private final long[] tokenWeights;
    private final long[] clockWeights;

    public BlindSearch(Nets nets, long seed) {
        this.nets = nets;
        successors = new SuccessorLister(nets);
        random = new SplittableRandom(seed);
        mostOpen = Math.max(1, STACK_BYTES / State.heapBytes(nets.mostPlaces()));
        tokenWeights = new long[nets.mostPlaces()];
        clockWeights = new long[nets.mostPlaces()];
    }

    /**
     * Returns the next state. When none is left it starts again, blind to other clocks.
     *
     * @throws org.reachline.platform.failure.NoVerdictException if a place would hold more tokens than an int
     */
    public State next() {
        State state = open.isEmpty() ? startAgain() : open.pop();
        List<SuccessorLister.Edge> edges = successors.some(state, MOST_EDGES);
        Collections.shuffle(edges, random);
        for (SuccessorLister.Edge edge : edges) {
            if (meets(edge.target())) {
                open.push(edge.target());
            }
        }
        while (open.size() > mostOpen) {
            open.removeLast();
        }
        return state;
    }

    /** See {@link SuccessorLister#wastedTries}. */
    public long wastedTries() {
        return successors.wastedTries();
    }

    private State startAgain() {
        Arrays.setAll(tokenWeights, _ -> random.nextLong());
        Arrays.setAll(clockWeights, _ -> random.nextBoolean() ? random.nextLong() : 0);
        List<Integer> entries = nets.task().entries();
        return nets.declared(entries.get(random.nextInt(entries.size())));
    }

    /** Returns whether the state seems new. */
    private boolean meets(State state) {
        long sum = state.configuration();
        for (int place = 0; place < state.marking().length; place++) {
            sum += state.marking()[place] * tokenWeights[place] + state.clocks()[place] * clockWeights[place];
        }
        long hash = HashCommon.murmurHash3(sum);
        int slot = (int) (hash >>> (Long.SIZE - Integer.numberOfTrailingZeros(met.length)));
        boolean isNew = met[slot] != (int) hash;
        met[slot] = (int) hash;
        if (isNew && ++metStates * SLOTS_PER_STATE > met.length && met.length < MOST_SLOTS) {
            doubleSlots();
        }
        return isNew;
    }

    /** A fingerprint does not tell which half of its slot it belongs to, so it goes to both. */
    private void doubleSlots() {
        int[] fewer = met;
        met = new int[2 * fewer.length];
        Arrays.setAll(met, slot -> fewer[slot / 2]);
    }
}
