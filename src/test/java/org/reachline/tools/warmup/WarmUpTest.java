package org.reachline.tools.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;

class WarmUpTest {
    private static final long MEMORY_BYTES = 512 << 20;
    private static final Duration AMPLE = Duration.ofHours(1);
    private static final Exercise SMALL = new Exercise(new RingNet(2, 3, 2), Exercises.explored(2), AMPLE);
    private static final Exercise ENDLESS = new Exercise(new RingNet(22, 3, 1), Exercises.explored(2), AMPLE);

    @TempDir
    Path data;

    @Test
    void checksEveryKindOfExerciseAndLeavesTheFolderAsItWas() throws Exception {
        List<Exercise> all = Exercises.all();
        Exercise line = new Exercise(all.getFirst().models(), all.getFirst().options(), AMPLE);
        Exercise night = all.get(1);
        Exercise revision =
                new Exercise(folder -> night.models().writeTo(folder).subList(0, 1), night.options(), AMPLE);
        Files.write(
                Files.createDirectory(data.resolve("warm-up-of-a-crash")).resolve("reachline-scratch.lock"),
                new byte[1]);
        Path foreign = Files.createDirectories(data.resolve("warm-up/models/of-the-user"));

        assertThat(practise(() -> true, line, revision, SMALL)).isEqualTo(3);
        assertThat(foreign).exists();
        assertThat(data.toFile().list()).containsExactly("warm-up");
    }

    @Test
    @ResourceLock(Resources.SYSTEM_ERR)
    void anExerciseThatIsCutShortLogsNoFaultOfItsStores() throws Exception {
        Exercise night = Exercises.all().get(1);
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream errors = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            for (int millis = 50; millis <= 600; millis += 50) {
                var _ = practise(() -> true, new Exercise(night.models(), night.options(), Duration.ofMillis(millis)));
            }
        } finally {
            System.setErr(errors);
        }

        assertThat(log.toString(UTF_8)).doesNotContain("will not be reused");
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
    void givesUpAnExerciseThatOutlastsItsAllowance() throws Exception {
        Exercise brief = new Exercise(ENDLESS.models(), ENDLESS.options(), Duration.ofMillis(100));

        assertThat(practise(() -> true, brief, SMALL)).isEqualTo(1);
    }

    @Test
    void aBusyNodeDoesNothingUntilItIsClosed() throws InterruptedException {
        CountDownLatch polls = new CountDownLatch(5);
        BooleanSupplier busy = () -> {
            polls.countDown();
            return false;
        };

        try (var _ = WarmUp.start(data, MEMORY_BYTES, busy)) {
            polls.await();
            assertThat(data).isEmptyDirectory();
        }
    }

    private int practise(BooleanSupplier idle, Exercise... exercises) throws IOException, InterruptedException {
        return new WarmUp(data, MEMORY_BYTES, List.of(exercises), idle, Duration.ofMillis(40)).practise();
    }
}
