package org.reachline.platform.concurrent;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Lets code that blocks for answers be driven by a thread that must not. The code has a thread of its own, but runs only
 * while the driver waits for it. So the two never run at once, and a simulation of the driver stays repeatable.
 */
public final class Coroutine implements AutoCloseable {
    private static final long STACK_BYTES = 64 << 20;

    private final Semaphore codeMayRun = new Semaphore(0);
    private final Semaphore driverMayRun = new Semaphore(0);

    // These belong to whichever of the two is running.
    private Runnable forDriver = () -> {};
    private boolean waiting;
    private boolean closed;

    /** Runs the code up to its first question. The driver later gets its result, or what it throws. */
    public <T> void start(String name, Supplier<T> code, Consumer<T> then) {
        Supplier<T> interruptible = Interruption.shared(code);
        ThreadStarter.start(Thread.ofPlatform()
                .name(name)
                .daemon()
                .stackSize(STACK_BYTES)
                .unstarted(() -> {
                    codeMayRun.acquireUninterruptibly();
                    try {
                        T result = interruptible.get();
                        forDriver = () -> then.accept(result);
                    } catch (RuntimeException | Error failure) {
                        forDriver = () -> {
                            throw failure;
                        };
                    }
                    driverMayRun.release();
                }));
        resume();
    }

    /**
     * Is called by the code. The driver runs the question, and gives the answer to its argument, then or later.
     *
     * @throws CancellationException if the driver closes it instead
     */
    public <T> T await(Consumer<Consumer<T>> question) {
        List<T> answer = new ArrayList<>();
        forDriver = () -> question.accept(given -> {
            answer.add(given);
            resume();
        });
        if (!closed) {
            waiting = true;
            driverMayRun.release();
            codeMayRun.acquireUninterruptibly();
            waiting = false;
        }
        if (closed) {
            throw new CancellationException();
        }
        return answer.getFirst();
    }

    private void resume() {
        if (!closed) {
            runCode();
            forDriver.run();
        }
    }

    private void runCode() {
        codeMayRun.release();
        driverMayRun.acquireUninterruptibly();
    }

    /** Ends the code if it waits for an answer. The driver hears no more of it. */
    @Override
    public void close() {
        closed = true;
        if (waiting) {
            runCode();
        }
    }
}
