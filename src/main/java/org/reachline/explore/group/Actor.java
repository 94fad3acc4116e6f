package org.reachline.explore.group;

import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.message.SearchMessage;
import org.reachline.platform.concurrent.Completions;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.failure.NoVerdictException;

/**
 * A party of an attempt. Any thread may post to it; one thread, or a simulation, drives it by {@link #doWork}.
 *
 * <p>Its mailbox is bounded by the protocol: few waves are under way at a time, and batches need credit.
 */
public abstract class Actor {
    /** Returned by {@link #doWork} once the actor has ended. */
    public static final long ENDED = -1;

    private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();
    private volatile Runnable wake = () -> {};
    /** A waiting message that makes the work at hand useless. */
    private final AtomicReference<@Nullable SearchMessage> dismissal = new AtomicReference<>();

    private final AtomicBoolean probeUnread = new AtomicBoolean();
    private final AtomicLong probedProcessorNanos = new AtomicLong();
    private volatile LongSupplier processorNanos = () -> 0;
    private boolean ended;

    /** Sets what makes the driver call {@link #doWork} soon. */
    public final void wakeBy(Runnable wake) {
        this.wake = wake;
    }

    /** Sets the clock of the processor time that its driver has used. */
    public final void meterBy(LongSupplier processorNanos) {
        this.processorNanos = processorNanos;
    }

    /** Reads that clock. Any thread may call this. */
    public final long processorNanos() {
        return processorNanos.getAsLong();
    }

    /** Posts a probe, or returns the answer to give in the actor's place if the last is still unread. */
    public final Optional<SearchMessage.Busy> probe(SearchMessage.Probe probe) {
        long usedNanos = processorNanos.getAsLong();
        boolean computing = probedProcessorNanos.getAndSet(usedNanos) != usedNanos;
        if (probeUnread.getAndSet(true)) {
            return Optional.of(new SearchMessage.Busy(computing));
        }
        execute(() -> {
            probeUnread.set(false);
            receive(probe);
        });
        return Optional.empty();
    }

    public final void post(SearchMessage message) {
        if (isDismissal(message)) {
            dismissal.set(message);
        }
        execute(() -> {
            dismissal.compareAndSet(message, null);
            receive(message);
        });
    }

    /** Runs an action on the actor's own thread. */
    public final void execute(Runnable action) {
        mailbox.add(action);
        wake.run();
    }

    /** Makes the driver call {@link #doWork} soon. */
    protected final void wake() {
        wake.run();
    }

    /** Continues on the actor's own thread once a future completes. */
    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are handled.
    public final <T> void await(CompletableFuture<T> future, Consumer<T> onValue, Consumer<Throwable> onError) {
        future.whenComplete((value, error) -> execute(() -> {
            if (error == null) {
                onValue.accept(value);
            } else {
                onError.accept(Completions.unwrap(error));
            }
        }));
    }

    /** Does a bounded amount of work, and returns the nanoseconds it may now rest unless woken, or {@link #ENDED}. */
    public final long doWork() {
        try {
            long restNanos = Interruption.call(() -> dismissal.get() != null, this::workUnlessInterrupted);
            return ended ? ENDED : restNanos;
        } catch (RuntimeException | Error e) {
            try {
                failBecause(e);
            } catch (RuntimeException | Error second) {
                // A thread that dies takes its whole node with it.
                failBecause(second);
            }
            return ended ? ENDED : 0;
        }
    }

    private long workUnlessInterrupted() {
        try {
            for (Runnable action; !ended && (action = mailbox.poll()) != null; ) {
                action.run();
            }
            if (ended) {
                return ENDED;
            }
            Interruption.poll();
            return advance();
        } catch (CancellationException interrupted) {
            SearchMessage ending = dismissal.get();
            if (ending == null) {
                throw interrupted;
            }
            interruptedBy(ending);
            return 0;
        }
    }

    private void failBecause(Throwable cause) {
        SearchMessage.Failure failure = SearchMessage.Failure.of(cause);
        if (failure.defect()) {
            Defects.note("an exploration", cause);
        }
        fail(failure);
    }

    /** Marks the actor as ended: it will be given nothing more to do. */
    protected final void end() {
        ended = true;
    }

    protected abstract void receive(SearchMessage message);

    /** Whether a message {@link Interruption interrupts} the work at hand. Any thread may ask. */
    protected boolean isDismissal(SearchMessage message) {
        return message instanceof SearchMessage.Stop
                || (message instanceof SearchMessage.Failure failure
                        && failure.reason() == NoVerdictException.Reason.CANCELLED);
    }

    /** Drops the work that a dismissal has left half done. Unless that ends the actor, it still gets all its messages. */
    protected void interruptedBy(SearchMessage dismissal) {
        receive(dismissal);
    }

    /** Does what no message prompts, and returns the nanoseconds until more is due. */
    protected abstract long advance();

    /** Deals with a failure of its own work. If that throws, it is called once more, and must then give up. */
    protected abstract void fail(SearchMessage.Failure failure);
}
