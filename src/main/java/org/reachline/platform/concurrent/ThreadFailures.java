package org.reachline.platform.concurrent;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Consumer;

/**
 * Ends the process when one of its threads dies. A node that went on without that thread would look alive and never
 * finish its work, whereas a node that has stopped is replaced. Thread-safe.
 */
public final class ThreadFailures {
    private static final byte[] FULL_HEAP = "reachline: stopping: out of memory in a thread\n".getBytes(UTF_8);

    private static volatile Consumer<Throwable> lastWords = _ -> {};

    private ThreadFailures() {}

    /** From now on, whatever a thread does not catch halts the process with a message and this exit code. */
    public static void haltOnDeath(int exitCode) {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            try {
                System.err.println("reachline: stopping: the thread " + thread.getName() + " has failed: " + failure);
                failure.printStackTrace(System.err);
            } catch (OutOfMemoryError _) {
                System.err.write(FULL_HEAP, 0, FULL_HEAP.length);
            } finally {
                haltAfterLastWords(failure, exitCode);
            }
        });
    }

    /** Sets what is done just before such a halt. It must take little time. */
    public static void beforeHalt(Consumer<Throwable> action) {
        lastWords = action;
    }

    /** Wraps a task for an executor that would swallow its failure, so that the failure counts as the thread's death. */
    public static Runnable reporting(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error failure) {
                report(failure);
                throw failure;
            }
        };
    }

    /** Treats a failure that a library has caught as if it had ended the current thread. */
    public static void report(Throwable failure) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }

    private static void haltAfterLastWords(Throwable failure, int exitCode) {
        try {
            lastWords.accept(failure);
        } finally {
            Runtime.getRuntime().halt(exitCode);
        }
    }
}
