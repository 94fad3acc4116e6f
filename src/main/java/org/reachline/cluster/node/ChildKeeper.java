package org.reachline.cluster.node;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.ThreadStarter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one child process running, which shares this one's log. Thread-safe. */
final class ChildKeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ChildKeeper.class);

    /** Whoever kills all processes of a node one by one is done by then, so that the child's end is held against no job. */
    private static final Duration SETTLING = Duration.ofMillis(200);

    private static final Duration PAUSE_AFTER_FAILED_START = Duration.ofSeconds(5);
    private static final long SECONDS_TO_END = 2;

    private final List<String> command;
    private final Supplier<byte[]> setup;
    private final IntPredicate onExit;
    private @Nullable Process child;
    private volatile boolean closed;

    /**
     * @param setup gives the first input of each child. Its input then stays open for as long as this process lives.
     * @param onExit takes each child's exit code, and tells whether that one had come to work
     */
    ChildKeeper(List<String> command, Supplier<byte[]> setup, IntPredicate onExit) {
        this.command = command;
        this.setup = setup;
        this.onExit = onExit;
    }

    void start() {
        ThreadStarter.start("child-keeper", () -> {
            while (!closed) {
                if (!runOne()) {
                    Uninterruptibles.sleepUninterruptibly(PAUSE_AFTER_FAILED_START);
                }
            }
        });
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (child != null) {
            CompletableFuture<Process> exit = child.destroyForcibly().onExit();
            var _ = exit.completeOnTimeout(child, SECONDS_TO_END, TimeUnit.SECONDS)
                    .join();
        }
    }

    private boolean runOne() {
        int exitCode;
        try {
            exitCode = awaitEnd(launch());
        } catch (IOException | OutOfMemoryError e) {
            LOG.error("This member cannot start its work process, and keeps trying: {}", e.getMessage());
            return false;
        } catch (InterruptedException _) {
            return false;
        }
        Uninterruptibles.sleepUninterruptibly(SETTLING);
        if (!closed) {
            LOG.warn("This member's work process has ended with code {}, and is started again", exitCode);
        }
        return closed || onExit.test(exitCode);
    }

    private synchronized Process launch() throws IOException, InterruptedException {
        if (closed) {
            throw new InterruptedException();
        }
        child = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        return child;
    }

    private int awaitEnd(Process process) throws InterruptedException {
        byte[] first = setup.get();
        try (OutputStream input = process.getOutputStream()) {
            input.write(Bytes.concat(Ints.toByteArray(first.length), first));
            input.flush();
            return process.waitFor();
        } catch (IOException hasEnded) {
            return process.waitFor();
        }
    }
}
