package org.reachline.platform.concurrent;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Lets work that a model can make as long as it likes end when it is no longer wanted. Whoever starts the work says how
 * to tell, and each such loop within it calls {@link #poll}. What the work was changing is then left half done, and
 * must be dropped. Unlike a thread's interrupt, it closes no files, and cannot reach the thread's next piece of work.
 */
public final class Interruption {
    private static final ScopedValue<BooleanSupplier> UNWANTED = ScopedValue.newInstance();

    private static volatile CompletableFuture<Void> pause = CompletableFuture.completedFuture(null);

    private Interruption() {}

    /** Does some work, which is interrupted once {@code unwanted} is true, or the work around it is. */
    public static <T> T call(BooleanSupplier unwanted, Supplier<T> work) {
        BooleanSupplier outer = ofThisThread();
        return ScopedValue.where(UNWANTED, () -> unwanted.getAsBoolean() || outer.getAsBoolean())
                .call(work::get);
    }

    /** Like {@link #call}, for work without a result. */
    public static void run(BooleanSupplier unwanted, Runnable work) {
        var _ = call(unwanted, giving(work));
    }

    /** Returns what some work gives, or nothing if it is interrupted. The caller can do without it. */
    public static <T> Optional<T> unlessInterrupted(Supplier<T> work) {
        try {
            return Optional.of(work.get());
        } catch (CancellationException interrupted) {
            return Optional.empty();
        }
    }

    /** Does some work for as long as it is not interrupted. The caller can do with a part of it. */
    public static void untilInterrupted(Runnable work) {
        var _ = unlessInterrupted(giving(work));
    }

    private static Supplier<Boolean> giving(Runnable work) {
        return () -> {
            work.run();
            return true;
        };
    }

    /** Does some work to its end, whatever becomes of that around it. It must have a budget of its own. */
    public static <T> T shielded(Supplier<T> work) {
        return ScopedValue.where(UNWANTED, () -> false).call(work::get);
    }

    /** Returns work for another thread that is interrupted together with that of this thread. */
    public static <T> Supplier<T> shared(Supplier<T> work) {
        BooleanSupplier unwanted = ofThisThread();
        return () -> call(unwanted, work);
    }

    /** Returns a test that is true once some time has passed from now. */
    public static BooleanSupplier after(Duration allowance) {
        long deadlineNanos = System.nanoTime() + allowance.toNanos();
        return () -> System.nanoTime() - deadlineNanos >= 0;
    }

    /** Has all such work of this process wait at its next poll, until the caller completes the result or the time is up. */
    public static CompletableFuture<Void> pauseAll(Duration longest) {
        CompletableFuture<Void> end =
                new CompletableFuture<Void>().completeOnTimeout(null, longest.toNanos(), TimeUnit.NANOSECONDS);
        pause = end;
        return end;
    }

    /** Takes the place of {@link #poll} in work that is ended in another way, or not at all. */
    public static void awaitEndOfPause() {
        if (!pause.isDone() && UNWANTED.isBound()) {
            pause.join();
        }
    }

    /** Throws {@link CancellationException} if the work of this thread is no longer wanted. */
    public static void poll() {
        awaitEndOfPause();
        if (ofThisThread().getAsBoolean()) {
            throw new CancellationException();
        }
    }

    private static BooleanSupplier ofThisThread() {
        return UNWANTED.orElse(() -> false);
    }
}
