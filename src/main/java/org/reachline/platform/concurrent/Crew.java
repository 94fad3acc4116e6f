package org.reachline.platform.concurrent;

import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread and its helpers, which do many short pieces of work together. Each <i>member</i> has a number, and keeps its thread from
 * one piece to the next. The caller is member 0. One thread calls it at a time.
 */
public final class Crew {
    private final List<ExecutorService> helpers = new ArrayList<>();
    private final AtomicLong helpedNanos = new AtomicLong();

    /** Work on one of some numbered items. */
    @FunctionalInterface
    public interface ItemWork {
        void run(int member, int item);
    }

    public int size() {
        return helpers.size() + 1;
    }

    /** Starts or ends helpers. A crew of one holds no threads. */
    public void resize(int size) {
        while (size() < size) {
            helpers.add(ThreadPools.withStacks("crew-" + size() + "-", 1, Parallel.STACK_BYTES));
        }
        while (size() > size) {
            helpers.removeLast().shutdown();
        }
    }

    /**
     * Has each member do some work, and waits for all. The first failure {@link Interruption interrupts} the others, and is thrown
     * once they have ended. An interruption of the caller reaches them too.
     */
    public void run(IntConsumer work) {
        if (helpers.isEmpty()) {
            work.accept(0);
            return;
        }
        AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        Semaphore ended = new Semaphore(0);
        int started = 0;
        try {
            for (ExecutorService helper : helpers) {
                Supplier<Long> share = shareOf(started + 1, work, failure);
                helper.execute(() -> {
                    helpedNanos.addAndGet(share.get());
                    ended.release();
                });
                started++;
            }
            var _ = shareOf(0, work, failure).get();
        } catch (RuntimeException | Error unstarted) {
            failure.compareAndSet(null, unstarted);
        }
        ended.acquireUninterruptibly(started);
        Optional.ofNullable(failure.get()).ifPresent(Throwables::throwIfUnchecked);
    }

    /** Has each item done by whichever member is free. They are begun in their order. */
    public void forEach(int items, ItemWork work) {
        AtomicInteger next = new AtomicInteger();
        run(member -> {
            for (int item; (item = next.getAndIncrement()) < items; ) {
                work.run(member, item);
            }
        });
    }

    /** Returns for how long the helpers have worked since the last call, added up. */
    public long takeHelpedNanos() {
        return helpedNanos.getAndSet(0);
    }

    /** Returns a member's work, which throws nothing and gives its duration. */
    private static Supplier<Long> shareOf(int member, IntConsumer work, AtomicReference<@Nullable Throwable> failure) {
        return Interruption.shared(() -> {
            long startNanos = System.nanoTime();
            try {
                Interruption.run(() -> failure.get() != null, () -> work.accept(member));
            } catch (RuntimeException | Error thrown) {
                failure.compareAndSet(null, thrown);
            }
            return System.nanoTime() - startNanos;
        });
    }
}
