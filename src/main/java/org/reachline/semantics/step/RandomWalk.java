package org.reachline.semantics.step;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;

/**
 * Follows edges from a task's first entry, as far into new markings as it can. So every state that it gives is reachable.
 * All walks of one task are the same. One thread uses it at a time.
 *
 * <p>It prefers markings that it has not seen lately. It takes switches and {@code anytime} steps only when it is getting
 * nowhere, since there may be no way back from those. From a state without an edge it goes back a little.
 */
public final class RandomWalk {
    private static final int MOST_EDGES = 32;
    private static final int RECENT_MARKINGS = 1 << 14;
    private static final int REMEMBERED_STEPS = 64;

    private final Nets nets;
    private final SuccessorLister successors;
    private final Stepper[] steppers;
    private final List<Step> steps = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(0);
    private final long[] recent = new long[RECENT_MARKINGS];
    private final State[] history = new State[REMEMBERED_STEPS];
    private int position;
    private int stepsInVain;
    private long wastedTries;

    private record Step(long delay, int[] transitions) {}

    public RandomWalk(Nets nets) {
        this.nets = nets;
        successors = new SuccessorLister(nets);
        steppers = new Stepper[nets.size()];
        Arrays.setAll(steppers, configuration -> new Stepper(nets.get(configuration)));
        Arrays.fill(history, nets.declared(nets.task().entries().getFirst()));
    }

    /** Callers do not change it. */
    public State state() {
        return history[position];
    }

    /**
     * Moves on, and returns whether to a marking that it has not seen lately.
     *
     * @throws org.reachline.platform.failure.NoVerdictException if a place would hold more tokens than an int
     */
    public boolean step() {
        State next = stepsInVain < REMEMBERED_STEPS ? takeOrdinaryStep(state()) : null;
        if (next == null) {
            List<SuccessorLister.Edge> edges = successors.some(state(), MOST_EDGES);
            if (edges.isEmpty()) {
                position = Math.floorMod(position - random.nextInt(1, REMEMBERED_STEPS), REMEMBERED_STEPS);
                return false;
            }
            next = edges.get(random.nextInt(edges.size())).target();
        }
        position = (position + 1) % REMEMBERED_STEPS;
        history[position] = next;
        long hash = hashOfMarking(next);
        stepsInVain = isRecent(hash) ? stepsInVain + 1 : 0;
        recent[slotOf(hash)] = hash;
        return stepsInVain == 0;
    }

    /** See {@link SuccessorLister#wastedTries}. */
    public long wastedTries() {
        return successors.wastedTries() + wastedTries;
    }

    /** Returns null if there is none. Firing is the larger cost, so it fires only until a step finds a new marking. */
    private @Nullable State takeOrdinaryStep(State source) {
        int configuration = source.configuration();
        Stepper stepper = steppers[configuration];
        steps.clear();
        boolean urgent = nets.isUrgent(configuration, source.marking());
        long wastedBefore = stepper.wastedTries();
        stepper.visitSteps(source, urgent, Stepper.Selection.WITHOUT_ANYTIME, (wait, transitions, count) -> {
            steps.add(new Step(wait, Arrays.copyOf(transitions, count)));
            return steps.size() < MOST_EDGES;
        });
        wastedTries += stepper.wastedTries() - wastedBefore;
        if (steps.isEmpty()) {
            return null;
        }
        int places = source.marking().length;
        State target = new State(configuration, new int[places], new long[places]);
        do {
            Step step = steps.remove(random.nextInt(steps.size()));
            stepper.fire(source, step.delay(), step.transitions(), step.transitions().length, target);
        } while (!steps.isEmpty() && isRecent(hashOfMarking(target)));
        return target;
    }

    private boolean isRecent(long hash) {
        return recent[slotOf(hash)] == hash;
    }

    private static int slotOf(long hash) {
        return (int) (hash >>> Integer.SIZE) & RECENT_MARKINGS - 1;
    }

    public static long hashOfMarking(State state) {
        long hash = state.configuration() + 1L;
        for (int tokens : state.marking()) {
            hash = hash * 0x9E3779B97F4A7C15L + tokens;
        }
        return HashCommon.murmurHash3(hash);
    }
}
