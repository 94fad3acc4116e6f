package org.reachline.semantics;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.reachline.model.Transition.Take;

/**
 * The steps of a marking for all clock values at once, each with the guard under which it is a step. One thread uses it
 * at a time.
 *
 * <p>A forced transition with a timed arc joins a step only while its window is open, and steps are maximal. So such an
 * arc divides a guard: the same start is completed again on each side of each of its bounds. The guards that one set of
 * transitions is listed with never overlap.
 */
public final class StepRelation {
    private static final int NO_PLACE = -1;

    private final Net net;
    private final StepBuilder builder;
    private final ClockGuard guard = new ClockGuard();
    private final StepBuilder.Completion completion = this::completed;

    /** The spontaneous transitions by the first place that they take from, and those that take nothing. */
    private final int[][] spontaneousAt;

    private final int[] sources;
    private final int[] starters;
    private final Visitor visitor;
    private int starterCount;
    private boolean urgent;

    /** A bound that the guard leaves undecided: the values below it differ from the others. */
    private int dividedPlace = NO_PLACE;

    private long dividingValue;

    /** Receives guarded steps. The guard and the array are reused afterwards. */
    public interface Visitor {
        /** Takes the first {@code count} transitions. */
        void step(ClockGuard guard, int[] transitions, int count);

        /**
         * Under concurrent firing: whether steps under this guard, or a narrower one, are of any interest. The guard's
         * first {@code wanted} intervals are none, or the last guard of that size that it was asked about and wanted.
         */
        boolean wants(ClockGuard guard, int wanted);
    }

    public StepRelation(Net net, Visitor visitor) {
        this.net = net;
        this.visitor = visitor;
        builder = new StepBuilder(net, this::inWindow);
        starters = new int[net.spontaneous().length];
        IntArrayList[] byPlace = new IntArrayList[net.placeCount() + 1];
        Arrays.setAll(byPlace, _ -> new IntArrayList(0));
        for (int transition : net.spontaneous()) {
            Take[] takes = net.arcs(transition).takes();
            byPlace[takes.length == 0 ? net.placeCount() : takes[0].place()].add(transition);
        }
        spontaneousAt = Arrays.stream(byPlace).map(IntArrayList::toIntArray).toArray(int[][]::new);
        sources = spontaneousAt[net.placeCount()];
    }

    /** Turns to a marking, whose places with tokens are the first {@code markedCount} of {@code marked}. */
    public void open(int[] marking, int[] marked, int markedCount) {
        builder.moveTo(marking);
        starterCount = 0;
        urgent = false;
        consider(sources, marking);
        for (int index = 0; index < markedCount; index++) {
            consider(spontaneousAt[marked[index]], marking);
        }
    }

    /** Whether a transition is due whatever the clocks, so that no time passes. */
    public boolean urgent() {
        return urgent;
    }

    /** Returns how many spontaneous transitions are feasible alone for some clock values. */
    public int starterCount() {
        return starterCount;
    }

    public int starter(int index) {
        return starters[index];
    }

    public void visitSteps() {
        start(0);
    }

    private void consider(int[] transitions, int[] marking) {
        for (int transition : transitions) {
            Net.Arcs arcs = net.arcs(transition);
            if (arcs.testsHold(marking) && builder.hasTokensFor(transition)) {
                starters[starterCount++] = transition;
                urgent |= arcs.timedTakes().length == 0 && !net.anytime(transition);
            }
        }
    }

    private void start(int from) {
        for (int index = from; index < starterCount; index++) {
            int transition = starters[index];
            if (from == 0 || builder.hasTokensFor(transition)) {
                int guardSize = guard.size();
                for (Take take : net.timedTakes(transition)) {
                    guard.push(take.place(), take.earliest(), take.latest());
                }
                if (!net.concurrent() || visitor.wants(guard, guardSize)) {
                    builder.push(transition);
                    complete();
                    if (net.concurrent()) {
                        start(index + 1);
                    }
                    builder.pop();
                }
                guard.truncate(guardSize);
            }
        }
    }

    private void complete() {
        dividedPlace = NO_PLACE;
        builder.complete(completion);
        int place = dividedPlace;
        long value = dividingValue;
        if (place != NO_PLACE) {
            completeWithin(place, 0, value - 1);
            completeWithin(place, value, Long.MAX_VALUE);
        }
    }

    private void completeWithin(int place, long low, long high) {
        guard.push(place, low, high);
        if (!net.concurrent() || visitor.wants(guard, guard.size() - 1)) {
            complete();
        }
        guard.truncate(guard.size() - 1);
    }

    private boolean completed(int[] transitions, int count) {
        if (dividedPlace == NO_PLACE) {
            visitor.step(guard, transitions, count);
        }
        return dividedPlace == NO_PLACE;
    }

    /** The answer does not matter if the guard leaves it open, since the start is then completed again. */
    private boolean inWindow(Take take) {
        long least = guard.least(take.place());
        long greatest = guard.greatest(take.place());
        if (greatest < take.earliest() || least > take.latest()) {
            return false;
        }
        if (dividedPlace == NO_PLACE && (least < take.earliest() || greatest > take.latest())) {
            dividedPlace = take.place();
            dividingValue = least < take.earliest() ? take.earliest() : take.latest() + 1;
        }
        return dividedPlace == NO_PLACE;
    }
}
