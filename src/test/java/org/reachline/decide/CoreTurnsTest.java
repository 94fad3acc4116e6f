package org.reachline.decide;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.reachline.platform.concurrent.Interruption;

@Timeout(60)
class CoreTurnsTest {
    @Test
    void piecesThatHaveLostTheirCoresRestAtTheirPolls() throws Exception {
        AtomicInteger cores = new AtomicInteger(2);
        CoreTurns turns = new CoreTurns(cores::get);
        CountDownLatch begun = new CountDownLatch(2);
        AtomicBoolean over = new AtomicBoolean();
        Runnable piece = () -> turns.take(() -> {
            begun.countDown();
            while (!over.get()) {
                Interruption.poll();
            }
            return true;
        });
        List<Thread> threads = List.of(
                Thread.ofPlatform().daemon().start(piece),
                Thread.ofPlatform().daemon().start(piece));
        begun.await();
        cores.set(1);

        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        boolean rests = false;
        while (!rests && System.nanoTime() < deadline) {
            rests = threads.stream().anyMatch(thread -> thread.getState() == Thread.State.TIMED_WAITING);
        }
        over.set(true);

        assertThat(rests).isTrue();
    }
}
