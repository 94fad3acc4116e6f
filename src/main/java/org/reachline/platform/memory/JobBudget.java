package org.reachline.platform.memory;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.reachline.platform.concurrent.Interruption;

/**
 * Counts the elements of models that one job makes on the heap, which no {@link MemoryPool} covers. A job may make as many as fit.
 * Once the heap is full, the job at work that has made the most gets an {@link OutOfMemoryError} at its next poll. Left to itself, the
 * JVM would do little but collect garbage for minutes, and then give that error to any thread. Thread-safe.
 */
public final class JobBudget {
    /** A job that has made fewer elements holds a few megabytes, and has not filled any heap. */
    static final long LEAST_BLAMED = 100_000;

    private static final int TASK_BYTES_PER_ELEMENT = 2;

    private static final ScopedValue<JobBudget> CURRENT = ScopedValue.newInstance();
    private static final Multiset<JobBudget> AT_WORK = ConcurrentHashMultiset.create();

    private final BooleanSupplier heapIsFull;
    private final AtomicLong spent = new AtomicLong();

    public JobBudget() {
        this(new FullHeap());
    }

    public JobBudget(BooleanSupplier heapIsFull) {
        this.heapIsFull = heapIsFull;
    }

    /** Returns a budget for work on a task. It starts with the task's elements, since whoever decodes that does so for all. */
    public static JobBudget ofTask(byte[] task) {
        JobBudget budget = new JobBudget();
        budget.spent.set(task.length / TASK_BYTES_PER_ELEMENT);
        return budget;
    }

    /** Charges the job that this thread works for, if any, and {@link Interruption#poll polls}. */
    public static void spend(long elements) {
        if (CURRENT.isBound()) {
            CURRENT.get().spent.addAndGet(elements);
        }
        Interruption.poll();
    }

    /** Returns how many elements the job that this thread works for has made, or 0 if there is none. */
    public static long spentSoFar() {
        return CURRENT.isBound() ? CURRENT.get().spent.get() : 0;
    }

    /** Does some of the job's work. */
    public <T> T call(Supplier<T> work) {
        AT_WORK.add(this);
        try {
            return ScopedValue.where(CURRENT, this).call(() -> Interruption.call(this::giveWayIfFull, work));
        } finally {
            AT_WORK.remove(this);
        }
    }

    /** Like {@link #call}, for work without a result. */
    public void run(Runnable work) {
        var _ = call(() -> {
            work.run();
            return true;
        });
    }

    private boolean giveWayIfFull() {
        if (spent.get() >= LEAST_BLAMED && heapIsFull.getAsBoolean() && hasSpentMost()) {
            throw new OutOfMemoryError("Java heap space");
        }
        return false;
    }

    /** One that has spent about as much must not fill the rest while the other is between two polls. */
    private boolean hasSpentMost() {
        return AT_WORK.elementSet().stream().allMatch(other -> other.spent.get() <= 2 * spent.get());
    }
}
