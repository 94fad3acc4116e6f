package org.reachline.check.plan;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.reachline.compose.SavedCount;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.platform.failure.OptionalWork;

/**
 * Keeps the progress of one long composition in the store, so that another node can go on from it. Used by the composing thread. All its
 * times are that composition's work so far.
 */
final class CountCheckpoints {
    /** A composition that ends sooner is cheap to repeat. */
    static final long LEAST_MILLIS = 15_000;

    /** Some phases never come to a point at which they could save. */
    static final long HANDOVER_MILLIS = 3_000;

    private static final int COMPOSING_PER_SAVING = 15;

    /**
     * A composition that has lost one node is likely to lose the next. With a loss each minute, saves of half a second do least harm about
     * every 5 to 8 s: see {@code journal/saving-a-composition.md}.
     */
    private static final int COMPOSING_PER_SAVING_AFTER_LOSS = 8;

    private static final long LEAST_MILLIS_AFTER_LOSS = 5_000;

    private final Consumer<SavedCount> store;
    private final Executor background;
    private final int composingPerSaving;
    private final long leastMillis;
    private Optional<SavedCount> earlier;
    private boolean saves = true;
    private boolean due;
    private long dueMillis;

    /** The save that is on its way to the store. The next waits for it, so that a slow store neither fills the memory nor gets them out of order. */
    private CompletableFuture<Void> storing = CompletableFuture.completedFuture(null);

    /** When it must end at the latest, once it has been told to hand over. */
    private long endMillis = Long.MAX_VALUE;

    /**
     * @param afterFailure whether an earlier attempt was lost, which may have been before its first save
     * @param store blocks until a count is stored
     */
    CountCheckpoints(
            Optional<SavedCount> earlier, boolean afterFailure, Consumer<SavedCount> store, Executor background) {
        this.earlier = earlier;
        this.store = store;
        this.background = background;
        boolean afterLoss = afterFailure || earlier.isPresent();
        composingPerSaving = afterLoss ? COMPOSING_PER_SAVING_AFTER_LOSS : COMPOSING_PER_SAVING;
        leastMillis = afterLoss ? LEAST_MILLIS_AFTER_LOSS : LEAST_MILLIS;
        dueMillis = leastMillis;
    }

    /** Returns one that keeps nothing. */
    static CountCheckpoints onlyReading(Optional<SavedCount> earlier) {
        CountCheckpoints checkpoints = new CountCheckpoints(earlier, false, _ -> {}, Runnable::run);
        checkpoints.saves = false;
        return checkpoints;
    }

    /** Returns what an earlier composition has saved, but only once. So a composition that fails with that can be repeated without. */
    Optional<SavedCount> takeEarlier() {
        Optional<SavedCount> taken = earlier;
        earlier = Optional.empty();
        return taken;
    }

    boolean isDue() {
        return due;
    }

    /** Throws {@link InterruptedAttemptException} once it has handed over, or cannot. */
    void poll(long nowMillis, boolean handingOver) {
        if (handingOver && endMillis == Long.MAX_VALUE) {
            endMillis = nowMillis + (saves ? HANDOVER_MILLIS : 0);
            dueMillis = nowMillis;
        }
        if (nowMillis >= endMillis) {
            throw new InterruptedAttemptException("suspended");
        }
        due = saves && nowMillis >= dueMillis && (storing.isDone() || endMillis != Long.MAX_VALUE);
    }

    void save(Supplier<Optional<SavedCount>> copy, LongSupplier clockMillis) {
        boolean last = endMillis != Long.MAX_VALUE;
        long startMillis = clockMillis.getAsLong();
        // The copy polls too.
        due = false;
        dueMillis = Long.MAX_VALUE;
        endMillis = last ? Long.MAX_VALUE - 1 : endMillis;
        Executor thread = last ? Runnable::run : background;
        copy.get()
                .ifPresent(count -> storing = CompletableFuture.runAsync(
                        () -> OptionalWork.run("saving a composition", () -> store.accept(count)), thread));
        long nowMillis = clockMillis.getAsLong();
        if (last) {
            endMillis = nowMillis;
        } else if (endMillis == Long.MAX_VALUE) {
            dueMillis = nowMillis + Math.max(leastMillis, composingPerSaving * (nowMillis - startMillis));
        }
    }
}
