package org.reachline.explore.backward;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.reachline.states.clocks.ClockSets;

/** Work that goes through an owner's markings once, in the order in which it was planned. One thread uses it at a time. */
final class Sweeps {
    /** Most markings need no new nodes, and so no collection. Up to this many of those are taken at once. */
    static final int MARKINGS_PER_STEP = 64;

    private final MarkingGraph markings;
    private final ClockSets clockSets;
    private final Queue<Sweep> planned = new ArrayDeque<>();
    private int swept;

    private record Sweep(IntUnaryOperator step, Runnable end) {}

    Sweeps(MarkingGraph markings, ClockSets clockSets) {
        this.markings = markings;
        this.clockSets = clockSets;
    }

    int size() {
        return planned.size();
    }

    /** {@code step} takes the next marking that is to be swept, and returns the one after those that it has dealt with. */
    void inSteps(IntUnaryOperator step) {
        planned.add(new Sweep(step, () -> {}));
    }

    void forEach(IntConsumer action) {
        forEach(marking -> marking, action);
    }

    /** Takes only the markings of which a set has states. */
    void forEachOf(StateColumn set, IntConsumer action) {
        forEach(set.present::nextFrom, action);
    }

    /** {@code next} gives the first marking from one on that is wanted, or a number beyond all. */
    void forEach(IntUnaryOperator next, IntConsumer action) {
        inSteps(first -> {
            long work = clockSets.work();
            int marking = next.applyAsInt(first);
            for (int step = 0;
                    step < MARKINGS_PER_STEP && marking < markings.ownCount() && clockSets.work() == work;
                    step++) {
                action.accept(marking);
                marking = next.applyAsInt(marking + 1);
            }
            return marking;
        });
    }

    /** Repeats a small piece of work for as long as it returns that more is left. */
    void repeat(BooleanSupplier piece) {
        inSteps(first -> piece.getAsBoolean() ? first : markings.ownCount());
    }

    void then(Runnable action) {
        planned.add(new Sweep(_ -> markings.ownCount(), action));
    }

    /** Takes one step of the first sweep. */
    void advance() {
        if (swept < markings.ownCount()) {
            swept = planned.element().step().applyAsInt(swept);
        }
        if (swept >= markings.ownCount()) {
            swept = 0;
            planned.remove().end().run();
        }
    }
}
