package org.reachline.warmup;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.reachline.check.Status;
import org.reachline.cluster.protocol.Message;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.worker.Engine;
import org.reachline.store.Cbor;
import org.reachline.store.Folders;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the {@link Exercises} on a {@link PracticeGroup}, on a thread of its own, while the node has nothing else to do.
 * Thread-safe.
 *
 * <p>When real work arrives, the exercise under way is given up and the group is closed. The next exercise waits for a
 * lull. No answer depends on the warm-up: it shares only compiled code with the node, and a failure merely ends it.
 */
public final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration POLL = Duration.ofMillis(20);

    /** Longer than the gaps between the tasks of a busy cluster. */
    private static final Duration LULL = Duration.ofSeconds(5);

    private final Path folder;
    private final Deque<Exercise> remaining;
    private final BooleanSupplier idle;
    private final Duration lull;
    private final Thread thread = Thread.ofPlatform().daemon().name("warm-up").unstarted(this::run);
    private int checkedModels;

    WarmUp(Path folder, List<Exercise> exercises, BooleanSupplier idle, Duration lull) {
        this.folder = folder;
        this.remaining = new ArrayDeque<>(exercises);
        this.idle = idle;
        this.lull = lull;
    }

    /** Starts warming up in a folder that it empties first and deletes afterwards. */
    public static WarmUp start(Path folder, BooleanSupplier idle) {
        WarmUp warmUp = new WarmUp(folder, Exercises.all(), idle, LULL);
        warmUp.thread.start();
        return warmUp;
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void run() {
        Stopwatch watch = Stopwatch.createStarted();
        try {
            // No exercise has a session with a leader.
            List.of(Packet.class, Message.class, TaskEnding.class).forEach(Cbor::prepare);
            LOG.info("Warmed up on {} models in {}", practise(), watch);
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException failure) {
            LOG.warn("Gave up warming up: {}", failure.toString());
        }
    }

    /** Returns how many models were checked to their end. */
    int practise() throws IOException, InterruptedException {
        while (!remaining.isEmpty()) {
            awaitLull();
            Folders.deleteIfExists(folder);
            try (PracticeGroup group = new PracticeGroup(folder)) {
                practiseWhileIdle(group);
            } finally {
                Folders.deleteIfExists(folder);
            }
        }
        return checkedModels;
    }

    private void awaitLull() throws InterruptedException {
        for (Duration left = idle.getAsBoolean() ? Duration.ZERO : lull; left.isPositive(); Thread.sleep(POLL)) {
            left = idle.getAsBoolean() ? left.minus(POLL) : lull;
        }
    }

    private void practiseWhileIdle(PracticeGroup group) throws IOException, InterruptedException {
        for (Exercise exercise; idle.getAsBoolean() && (exercise = remaining.poll()) != null; ) {
            for (Path model : exercise.models().writeTo(folder.resolve("models-" + remaining.size()))) {
                if (!completesWhileIdle(group.check(model, exercise.options()))) {
                    return;
                }
                checkedModels++;
            }
        }
    }

    private boolean completesWhileIdle(Engine.Driver job) throws InterruptedException {
        while (!job.ending().isDone()) {
            if (!idle.getAsBoolean()) {
                job.cancel().run();
                // The step under way must end before its engine does.
                job.ending().join();
                return false;
            }
            Thread.sleep(POLL);
        }
        Status status = job.ending().join().status();
        checkState(status == Status.COMPLETE, "an exercise ended as %s", status);
        return true;
    }
}
