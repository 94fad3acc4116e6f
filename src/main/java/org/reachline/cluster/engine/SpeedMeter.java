package org.reachline.cluster.engine;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.reachline.cluster.protocol.NodeSpeed;
import org.reachline.platform.concurrent.ThreadStarter;

/**
 * Measures how fast this node's cores work for it, on a thread of its own. The figure means something only beside those of
 * other nodes. It is the product of three parts, one for each way of being slow:
 *
 * <ul>
 *   <li>the processor's rate at a fixed sum, which falls when it overheats;
 *   <li>the part of the time in which the process moves at all, which falls when it swaps or its virtual machine is paused;
 *   <li>the part of the processor time that it gets when it wants some, which falls when other processes take the cores.
 * </ul>
 *
 * <p>The node's own load and its collector's pauses count for none of them. Nor does one pause, however long. The third is left out
 * where nodes share a machine: the rivals may then be the cluster's own work, and only the busy nodes would notice them.
 */
final class SpeedMeter implements AutoCloseable {
    private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NAP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A process that wants no core cannot tell whether it would get one. So an ailing node works for this long in each sample. */
    private static final long EXERCISE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** With less of its time than this a node is ailing, and is measured also while it is idle. */
    private static final double HEALTHY_PART = 0.7;

    /** The median of this many samples counts, once most of them are in. */
    private static final int SAMPLES = 5;

    private static final int SUM_STEPS = 100_000;
    private static final int SUMS_PER_SAMPLE = 3;

    private final int cores;
    private final BooleanSupplier idle;
    private final BooleanSupplier sharesMachine;
    private final Queue<Double> rates = EvictingQueue.create(SAMPLES);
    private final Queue<Double> parts = EvictingQueue.create(SAMPLES);
    private volatile NodeSpeed speed = NodeSpeed.UNKNOWN;
    private volatile Runnable afterPause = () -> {};
    private volatile boolean closed;
    private long sum = 1;

    private SpeedMeter(int threads, BooleanSupplier idle, BooleanSupplier sharesMachine) {
        cores = Math.min(threads, Runtime.getRuntime().availableProcessors());
        this.idle = idle;
        this.sharesMachine = sharesMachine;
    }

    static SpeedMeter start(int threads, BooleanSupplier idle, BooleanSupplier sharesMachine) {
        SpeedMeter meter = new SpeedMeter(threads, idle, sharesMachine);
        ThreadStarter.start("speed", meter::run);
        return meter;
    }

    /** It is unknown in the first seconds. */
    NodeSpeed speed() {
        return speed;
    }

    /** Sets what is called once a pause of the process has been measured. */
    void afterPause(Runnable listener) {
        afterPause = listener;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void run() {
        MemoryProbe memory = new MemoryProbe();
        int pausesInARow = 0;
        while (!closed) {
            boolean ailing = parts.stream().anyMatch(part -> part < HEALTHY_PART);
            long startNanos = System.nanoTime();
            double moving = ailing || !idle.getAsBoolean() ? closeSample(ailing) : movingPart(SAMPLE_NANOS / 10, 0);
            pausesInARow = System.nanoTime() - startNanos > 3 * SAMPLE_NANOS / 2 ? Math.min(2, pausesInARow + 1) : 0;
            // A sample that a pause has drawn out counts twice, so that one pause does not decide the median, and two
            // do.
            // The second in a row decides it alone, since the first sample began while all was well.
            parts.addAll(Collections.nCopies(1 + pausesInARow, moving));
            rates.add(rate());
            if (rates.size() > SAMPLES / 2) {
                speed = new NodeSpeed(
                        Collections.max(rates) * Quantiles.median().compute(parts), memory.measure());
            }
            if (pausesInARow > 0) {
                afterPause.run();
            }
        }
    }

    private double closeSample(boolean ailing) {
        if (sharesMachine.getAsBoolean()) {
            return movingPart(NAP_NANOS, 0);
        }
        Map<Path, ThreadTimes> before = ThreadTimes.ofAllThreads();
        double moving = movingPart(NAP_NANOS, ailing && idle.getAsBoolean() ? EXERCISE_NANOS : 0);
        return moving * ThreadTimes.share(before, ThreadTimes.ofAllThreads(), cores);
    }

    /** Works, and then naps for the rest of a sample. A nap that ends late shows that the process has stood still. */
    private double movingPart(long napNanos, long workNanos) {
        ThreadTimes before = ThreadTimes.ofThisThread();
        long collectedNanos = collectedNanos();
        long usedNanos = usedNanos();
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < workNanos) {
            addUp();
        }
        long nappedNanos = 0;
        while (System.nanoTime() - startNanos < SAMPLE_NANOS) {
            LockSupport.parkNanos(napNanos);
            nappedNanos += napNanos;
        }
        // A collector that takes longer than it works has stood still with the rest.
        ThreadTimes own = ThreadTimes.ofThisThread().since(before);
        long excusedNanos = own.ranNanos()
                + own.waitedNanos()
                + Math.min(collectedNanos() - collectedNanos, usedNanos() - usedNanos);
        return Math.min(1, (double) (nappedNanos + excusedNanos) / (double) (System.nanoTime() - startNanos));
    }

    /** Returns steps a nanosecond, in the best of a few sums, since any one may be interrupted. */
    private double rate() {
        long leastNanos = Long.MAX_VALUE;
        for (int round = 0; round < SUMS_PER_SAMPLE; round++) {
            long startNanos = System.nanoTime();
            addUp();
            leastNanos = Math.min(leastNanos, System.nanoTime() - startNanos);
        }
        return (double) SUM_STEPS / Math.max(1, leastNanos);
    }

    /** Each step needs the one before, so the time depends on the processor and hardly on the compiler. */
    private void addUp() {
        long value = sum;
        for (int step = 0; step < SUM_STEPS; step++) {
            value = (value * value + 1) * (value | 1);
        }
        sum = value;
    }

    private static long usedNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    private static long collectedNanos() {
        return TimeUnit.MILLISECONDS.toNanos(ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum());
    }
}
