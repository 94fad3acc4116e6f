package org.reachline.platform.memory;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;

/** The part of the Java heap that holds what lasts. Thread-safe. */
public final class OldGeneration {
    private static final double FULL_SHARE = 0.95;

    /** Only the old generation supports a threshold. */
    private final List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();

    /** Tells whether its last collection left it full. */
    public boolean full() {
        return pools.stream().anyMatch(pool -> full(pool.getCollectionUsage()) && full(pool.getUsage()));
    }

    /** Counts its garbage too. */
    public long usedBytes() {
        return pools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    }

    private static boolean full(MemoryUsage usage) {
        return usage.getMax() > 0 && usage.getUsed() > FULL_SHARE * usage.getMax();
    }
}
