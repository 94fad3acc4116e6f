package org.reachline.platform.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** This process's heap. It changes its size at once only under the flags that the launcher gives. Thread-safe. */
public final class JavaHeap implements Heap {
    private static final String LEAST_FREE = "MinHeapFreeRatio";
    private static final String MOST_FREE = "MaxHeapFreeRatio";

    /** An array of this size goes straight to the old part, and is filled in too short a time to delay other threads. */
    private static final int OLD_FILLER_BYTES = 4 << 20;

    private static final int YOUNG_FILLER_BYTES = 32 << 10;

    /** The launcher lets the young part grow to this fraction. */
    private static final int YOUNG_FRACTION = 16;

    /** A collection takes about as long however little it frees, so a task starts with up to this share of garbage. */
    private static final double GARBAGE_SHARE = 0.25;

    /** What the heap held after its last collection here, once it has been grown. There is one heap in a process. */
    private static long tidiedBytes = Long.MAX_VALUE;

    @Override
    public long largestBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    /** The launcher says so if it has limited the young part. */
    @Override
    public long oldBytes() {
        Long youngMiB = Long.getLong("reachline.youngMiB");
        return youngMiB == null
                ? Heap.super.oldBytes()
                : Math.max(largestBytes() - (youngMiB << 20), largestBytes() / 2);
    }

    @Override
    public long takenBytes() {
        return Runtime.getRuntime().totalMemory();
    }

    @Override
    public long leastBytes() {
        return Long.parseLong(option("MinHeapSize"));
    }

    @Override
    public long machineBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    /** A heap that always kept so little free would collect all the time. */
    @Override
    public void shrink() {
        synchronized (JavaHeap.class) {
            String leastFree = option(LEAST_FREE);
            String mostFree = option(MOST_FREE);
            jvm().setVMOption(LEAST_FREE, "0");
            jvm().setVMOption(MOST_FREE, "5");
            System.gc();
            jvm().setVMOption(MOST_FREE, mostFree);
            jvm().setVMOption(LEAST_FREE, leastFree);
        }
    }

    @Override
    public void tidy() {
        tidy(GARBAGE_SHARE);
    }

    /** Collects if some share of it has filled since it last did. One that was never {@link #grow grown} is left alone. */
    public void tidy(double share) {
        synchronized (JavaHeap.class) {
            if (usedBytes() - tidiedBytes > share * takenBytes()) {
                collect();
            }
        }
    }

    /** Whether it keeps the size to which it is {@link #grow grown}. The parallel collector chooses its own. */
    public boolean canBeGrown() {
        return Boolean.parseBoolean(option("UseSerialGC"));
    }

    /**
     * Takes about so many bytes from the machine, writes to all their pages, and keeps them until it is told to shrink.
     * Stops early unless {@code goOn} holds. One thread calls it at a time.
     */
    @SuppressWarnings("ModifiedButNotUsed") // The filler is there to take room.
    public void grow(long bytes, BooleanSupplier goOn) {
        String leastFree;
        synchronized (JavaHeap.class) {
            jvm().setVMOption(MOST_FREE, "100");
            leastFree = option(LEAST_FREE);
        }
        List<byte[]> filler = new ArrayList<>();
        try {
            while (usedBytes() < bytes && goOn.getAsBoolean()) {
                // A collection that finds the heap full then grows it to the size that is wanted, and no further.
                keepFree(Long.toString(Math.clamp(100 - 100 * usedBytes() / bytes, 1, 90)));
                filler.add(new byte[OLD_FILLER_BYTES]);
            }
        } finally {
            filler.clear();
            keepFree(leastFree);
        }
        collect();
        for (long left = takenBytes() / YOUNG_FRACTION; left > 0 && goOn.getAsBoolean(); left -= YOUNG_FILLER_BYTES) {
            filler.clear();
            filler.add(new byte[YOUNG_FILLER_BYTES]);
        }
    }

    private static synchronized void keepFree(String percent) {
        jvm().setVMOption(LEAST_FREE, percent);
    }

    private static synchronized void collect() {
        System.gc();
        tidiedBytes = usedBytes();
    }

    private static long usedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    private static String option(String name) {
        return jvm().getVMOption(name).getValue();
    }

    private static HotSpotDiagnosticMXBean jvm() {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    }
}
