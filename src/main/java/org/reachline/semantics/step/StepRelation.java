package org.reachline.semantics.step;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.reachline.model.Transition.Take;
import org.reachline.platform.concurrent.Interruption;

/**
 * The steps of a marking for all clock values at once, each with the guard under which it is a step. One thread uses it
 * at a time.
 *
 * <p>A forced transition with a timed arc joins a step only while its window is open, and steps are maximal. So such an
 * arc divides a guard: the same start is completed again on each side of each of its bounds. The guards that one set of
 * transitions is listed with never overlap. A bound with only one side of any interest stays out of the guard, which
 * would else grow by an interval for each receiver of an event.
 */
public final class StepRelation {
    private static final int NO_PLACE = -1;

    private final IndexedNet net;
    private final StepBuilder builder;
    private final ClockGuard guard = new ClockGuard();
    /** The guard, and the sides of the bounds that stay out of it. */
    private final ClockGuard known = new ClockGuard();

    /** A bound that the guard leaves undecided: the values below it differ from the others. */
    private int dividedPlace = NO_PLACE;

    private long dividingValue;
    /** Whether no moment of interest is left within the guard. */
    private boolean barren;

    private @Nullable Visitor visitor;

    /** Receives guarded steps. The guard and the array are reused afterwards. */
    public interface Visitor {
        /** Takes the first {@code count} transitions. */
        void step(ClockGuard guard, int[] transitions, int count);

        /** Whether any moment of interest lies on one side of a divided guard. The steps are right only for those. */
        boolean wants(ClockGuard guard);

        /** Whether guards keep the bounds with one side of interest too. Each step is then right for all moments within its guard. */
        default boolean needsWholeGuards() {
            return false;
        }
    }

    /** Its answers depend on the marking only through the comparisons that {@code reads} is told of. */
    public StepRelation(IndexedNet net, TokenReads reads) {
        this.net = net;
        builder = new StepBuilder(net, this::inWindow, reads);
    }

    public void moveTo(int[] marking) {
        builder.moveTo(marking);
    }

    /** Whether a spontaneous transition is feasible alone for some clock values. */
    public boolean isEnabled(int transition) {
        return builder.hasTokensFor(transition) && builder.passesTests(transition);
    }

    /** Visits the steps that start with some enabled transitions. There are none if those compete for tokens. */
    public void visitSteps(int[] start, Visitor visitor) {
        this.visitor = visitor;
        int pushed = 0;
        for (; pushed < start.length && builder.hasTokensFor(start[pushed]); pushed++) {
            builder.push(start[pushed]);
        }
        if (pushed == start.length) {
            guard.restrictTo(net, start);
            known.restrictTo(net, start);
            complete();
        }
        for (; pushed > 0; pushed--) {
            builder.pop();
        }
    }

    private void complete() {
        int knownSize = known.size();
        dividedPlace = NO_PLACE;
        barren = false;
        builder.complete(this::completed);
        int place = dividedPlace;
        long value = dividingValue;
        if (place != NO_PLACE) {
            completeWithin(place, 0, value - 1);
            completeWithin(place, value, Long.MAX_VALUE);
        }
        known.truncate(knownSize);
    }

    private void completeWithin(int place, long low, long high) {
        guard.push(place, low, high);
        known.push(place, low, high);
        complete();
        known.truncate(known.size() - 1);
        guard.truncate(guard.size() - 1);
    }

    private boolean completed(int[] transitions, int count) {
        if (isDecided()) {
            Visitor receiver = requireNonNull(visitor);
            receiver.step(receiver.needsWholeGuards() ? known : guard, transitions, count);
        }
        return isDecided();
    }

    private boolean isDecided() {
        return dividedPlace == NO_PLACE && !barren;
    }

    /** The answer does not matter if the guard leaves it open, since the start is then completed again. */
    private boolean inWindow(Take take) {
        while (isDecided()) {
            long least = known.least(take.place());
            long greatest = known.greatest(take.place());
            if (greatest < take.earliest() || least > take.latest()) {
                return false;
            }
            if (least >= take.earliest() && greatest <= take.latest()) {
                return true;
            }
            divide(take.place(), least < take.earliest() ? take.earliest() : take.latest() + 1);
        }
        return false;
    }

    private void divide(int place, long value) {
        Interruption.poll();
        boolean below = wants(place, 0, value - 1);
        boolean above = wants(place, value, Long.MAX_VALUE);
        if (below && above) {
            dividedPlace = place;
            dividingValue = value;
        } else if (below || above) {
            known.push(place, below ? 0 : value, below ? value - 1 : Long.MAX_VALUE);
        } else {
            barren = true;
        }
    }

    private boolean wants(int place, long low, long high) {
        guard.push(place, low, high);
        boolean wanted = requireNonNull(visitor).wants(guard);
        guard.truncate(guard.size() - 1);
        return wanted;
    }
}
