package org.reachline.platform.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PatientPoolTest {
    private final AtomicInteger refusals = new AtomicInteger(3);
    private final AtomicInteger runs = new AtomicInteger();
    private final ThreadFactory scarce = work -> {
        if (refusals.getAndDecrement() > 0) {
            throw new OutOfMemoryError("unable to create native thread");
        }
        return new Thread(work);
    };

    @Test
    void aTimerThatIsMadeInALackOfThreadsTakesItsFirstTask() throws Exception {
        refusals.set(10);

        try (SchedulingThread timer = new SchedulingThread(scarce)) {
            Future<Integer> task = timer.schedule(runs::incrementAndGet, 1, TimeUnit.MILLISECONDS);
            assertThat(task.get(1, TimeUnit.MINUTES)).isOne();
        }
    }

    @Test
    void aTaskRunsOnceWhenThreadsCanBeStartedAgain() throws Exception {
        try (PatientPool pool = new PatientPool(2, 10, scarce, new ThreadPoolExecutor.AbortPolicy())) {
            Future<Integer> task = pool.submit(runs::incrementAndGet);
            assertThat(task.get(1, TimeUnit.MINUTES)).isOne();
        }
        assertThat(runs).hasValue(1);
    }
}
