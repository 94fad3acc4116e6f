package org.reachline.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    private static final Exercise SMALL = new Exercise(new RingNet(2, 3, 2), Exercises.EXPLORE);
    private static final Exercise ENDLESS = new Exercise(new RingNet(22, 3, 1), Exercises.EXPLORE);

    @TempDir
    Path data;

    @Test
    void checksEveryKindOfExerciseAndLeavesNoFiles() throws Exception {
        List<Exercise> all = Exercises.all();
        Exercise night = all.getFirst();
        Exercise revision =
                new Exercise(folder -> night.models().writeTo(folder).subList(0, 1), night.options());
        Files.createDirectories(data.resolve("warm-up/models-0/left-by-a-crash"));

        assertThat(practise(() -> true, revision, SMALL, all.getLast())).isEqualTo(3);
        assertThat(data).isEmptyDirectory();
    }

    @Test
    void givesUpAnExerciseWhenWorkArrivesAndGoesOnAfterIt() throws Exception {
        AtomicInteger polls = new AtomicInteger();
        BooleanSupplier idle = () -> polls.incrementAndGet() < 20 || polls.get() > 25;

        assertThat(practise(idle, ENDLESS, SMALL)).isEqualTo(1);
        assertThat(data).isEmptyDirectory();
    }

    @Test
    void aBusyNodeDoesNothingUntilItIsClosed() throws InterruptedException {
        CountDownLatch polls = new CountDownLatch(5);
        BooleanSupplier busy = () -> {
            polls.countDown();
            return false;
        };

        try (var _ = WarmUp.start(data.resolve("warm-up"), busy)) {
            polls.await();
            assertThat(data).isEmptyDirectory();
        }
    }

    private int practise(BooleanSupplier idle, Exercise... exercises) throws IOException, InterruptedException {
        return new WarmUp(data.resolve("warm-up"), List.of(exercises), idle, Duration.ofMillis(40)).practise();
    }
}
