package org.reachline.task;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** This process's heap. It shrinks at once only under the flags that the launcher gives. Thread-safe. */
final class JavaHeap implements Heap {
    private static final String LEAST_FREE = "MinHeapFreeRatio";
    private static final String MOST_FREE = "MaxHeapFreeRatio";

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

    /** A heap that always kept so little free would collect all the time. */
    @Override
    public void shrink() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        synchronized (JavaHeap.class) {
            String leastFree = jvm.getVMOption(LEAST_FREE).getValue();
            String mostFree = jvm.getVMOption(MOST_FREE).getValue();
            jvm.setVMOption(LEAST_FREE, "0");
            jvm.setVMOption(MOST_FREE, "5");
            System.gc();
            jvm.setVMOption(MOST_FREE, mostFree);
            jvm.setVMOption(LEAST_FREE, leastFree);
        }
    }
}
