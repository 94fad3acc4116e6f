package org.reachline.tools.warmup;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.reachline.check.Status;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.SessionMessage;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.worker.Engine;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.ScratchFolder;
import org.reachline.platform.transport.Credentials;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the {@link Exercises}, each on a {@link PracticeGroup}, while the node has nothing else to do. It has a thread of
 * its own. Before them, and ever after, it has a {@link HeapKeeper} prepare the heap. Thread-safe.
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
    private final long memoryBytes;
    private final List<Exercise> exercises;
    private final BooleanSupplier idle;
    private final Duration lull;
    private final Thread thread = Thread.ofPlatform().daemon().name("warm-up").unstarted(this::run);

    WarmUp(Path folder, long memoryBytes, List<Exercise> exercises, BooleanSupplier idle, Duration lull) {
        this.folder = folder;
        this.memoryBytes = memoryBytes;
        this.exercises = exercises;
        this.idle = idle;
        this.lull = lull;
    }

    /** Starts warming up in temporary folders of its own, below one that exists. */
    public static WarmUp start(Path folder, long memoryBytes, BooleanSupplier idle) {
        WarmUp warmUp = new WarmUp(folder, memoryBytes, Exercises.all(), idle, LULL);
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
            List.of(Packet.class, SessionMessage.class, TaskEnding.class).forEach(Cbor::prepare);
            HeapKeeper keeper = new HeapKeeper(memoryBytes);
            BooleanSupplier undisturbed = () -> idle.getAsBoolean() && !thread.isInterrupted();
            awaitLull();
            keeper.keep(undisturbed);
            LOG.info("Warmed up on {} models in {}", practise(), watch);
            while (true) {
                keeper.keep(undisturbed);
                Thread.sleep(lull);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException failure) {
            LOG.warn("Gave up warming up: {}", failure.toString());
        }
    }

    /** Returns how many models were checked to their end. */
    int practise() throws IOException, InterruptedException {
        Credentials credentials = Credentials.generate();
        int checkedModels = 0;
        for (Exercise exercise : exercises) {
            awaitLull();
            // Real groups open new links too, which code compiled for old ones alone would not expect.
            try (ScratchFolder scratch = ScratchFolder.create(folder, "warm-up-");
                    PracticeGroup group =
                            new PracticeGroup(exercise.nodes(), credentials, scratch.path(), memoryBytes)) {
                checkedModels += practise(exercise, group, scratch.path());
            }
        }
        return checkedModels;
    }

    private void awaitLull() throws InterruptedException {
        for (Duration left = idle.getAsBoolean() ? Duration.ZERO : lull; left.isPositive(); Thread.sleep(POLL)) {
            left = idle.getAsBoolean() ? left.minus(POLL) : lull;
        }
    }

    private int practise(Exercise exercise, PracticeGroup group, Path scratch)
            throws IOException, InterruptedException {
        Stopwatch watch = Stopwatch.createStarted();
        int checkedModels = 0;
        for (Path model : exercise.models().writeTo(scratch.resolve("models"))) {
            Duration left = exercise.allowance().minus(watch.elapsed());
            if (!completesWhileIdle(group.check(model, exercise.options()), left)) {
                break;
            }
            checkedModels++;
        }
        LOG.debug("Checked {} models of an exercise in {}", checkedModels, watch);
        return checkedModels;
    }

    private boolean completesWhileIdle(Engine.Driver job, Duration allowance) throws InterruptedException {
        for (Stopwatch watch = Stopwatch.createStarted(); !job.ending().isDone(); Thread.sleep(POLL)) {
            if (!idle.getAsBoolean() || watch.elapsed().compareTo(allowance) > 0) {
                job.cancel().run();
                // The step under way must end before its engine does.
                job.ending().join();
                return false;
            }
        }
        Status status = job.ending().join().status();
        checkState(status == Status.COMPLETE, "an exercise ended as %s", status);
        return true;
    }
}
