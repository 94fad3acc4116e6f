package org.reachline.cluster.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.reachline.platform.concurrent.ThreadStarter;

/**
 * Ends a process that does little but collect garbage. With a heap that is just full, the JVM can go on like that for
 * ever without an {@link OutOfMemoryError}. Its thread allocates nothing, so that it still runs then.
 */
public final class HeapWatch {
    private static final long READING_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final double MOST_SHARE = 0.75;

    /** Shorter spells mostly end in an error that fails only one job. */
    private static final long LONGEST_MILLIS = 60_000;

    /** A process that is paused during a collection gives one long reading. */
    private static final int LEAST_READINGS = 10;

    private static final byte[] LAST_WORDS = """
            ERROR Stopping: the Java heap has been full for a minute. Start this again, with a larger heap \
            if you can: REACHLINE_JAVA_OPTIONS=-Xmx...
            """.getBytes(UTF_8);

    private long readMillis;
    private long collectedMillis;
    private long calmMillis;
    private int readingsSinceCalm;

    HeapWatch() {}

    /** Watches for as long as the process lives. */
    public static void start(int exitCode) {
        ThreadStarter.start("heap-watch", () -> {
            GarbageCollectorMXBean[] collectors =
                    ManagementFactory.getGarbageCollectorMXBeans().toArray(GarbageCollectorMXBean[]::new);
            HeapWatch watch = new HeapWatch();
            long startNanos = System.nanoTime();
            while (!watch.stuckAt(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos), sum(collectors))) {
                LockSupport.parkNanos(READING_NANOS);
            }
            try {
                System.err.write(LAST_WORDS, 0, LAST_WORDS.length);
            } finally {
                Runtime.getRuntime().halt(exitCode);
            }
        });
    }

    /** Takes the time so far and the part of it that went to collections, and tells whether to give up. */
    boolean stuckAt(long nowMillis, long collectingMillis) {
        if (collectingMillis - collectedMillis > MOST_SHARE * (nowMillis - readMillis)) {
            readingsSinceCalm++;
        } else {
            readingsSinceCalm = 0;
            calmMillis = nowMillis;
        }
        readMillis = nowMillis;
        collectedMillis = collectingMillis;
        return readingsSinceCalm >= LEAST_READINGS && nowMillis - calmMillis >= LONGEST_MILLIS;
    }

    private static long sum(GarbageCollectorMXBean[] collectors) {
        long millis = 0;
        for (GarbageCollectorMXBean collector : collectors) {
            millis += collector.getCollectionTime();
        }
        return millis;
    }
}
