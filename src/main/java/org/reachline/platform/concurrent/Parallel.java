package org.reachline.platform.concurrent;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Does one piece of work for each of some items, on several threads. */
public final class Parallel {
    /** The work may recurse once for each clock, or for each rival in a step. */
    static final long STACK_BYTES = 256L << 20;

    private Parallel() {}

    /**
     * Returns the results in the order of the items, which are begun in that order. The first failure {@link Interruption interrupts}
     * the other work, and is thrown once all threads have ended. An interruption of the caller reaches them too.
     */
    public static <T, R> List<R> map(List<T> items, int threads, Function<T, R> work) {
        AtomicReferenceArray<R> results = new AtomicReferenceArray<>(items.size());
        AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        AtomicInteger next = new AtomicInteger();
        Supplier<Boolean> share = Interruption.shared(() -> Interruption.call(() -> failure.get() != null, () -> {
            for (int index; (index = next.getAndIncrement()) < items.size(); ) {
                Interruption.poll();
                results.set(index, work.apply(items.get(index)));
            }
            return true;
        }));
        Thread.Builder builder =
                Thread.ofPlatform().daemon().name("parallel-", 0).stackSize(STACK_BYTES);
        CountDownLatch ended = new CountDownLatch(Math.min(threads, items.size()));
        for (long left = ended.getCount(); left > 0; left--) {
            ThreadStarter.start(builder.unstarted(() -> {
                try {
                    var _ = share.get();
                } catch (RuntimeException | Error thrown) {
                    failure.compareAndSet(null, thrown);
                } finally {
                    ended.countDown();
                }
            }));
        }
        Uninterruptibles.awaitUninterruptibly(ended);
        Optional.ofNullable(failure.get()).ifPresent(Throwables::throwIfUnchecked);
        return IntStream.range(0, items.size()).mapToObj(results::get).toList();
    }
}
