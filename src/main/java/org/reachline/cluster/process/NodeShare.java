package org.reachline.cluster.process;

/** One node's part of a machine that it shares with others. */
record NodeShare(int threads, long memoryBytes) {
    private static final double USABLE_MEMORY = 0.75;

    /** What a node takes beside the memory of its engines. */
    private static final long OVERHEAD_BYTES = 256 << 20;

    private static final long LEAST_MEMORY_BYTES = 64 << 20;

    /** The young generation is soon all resident, so it is small on a small node. */
    private static final int YOUNG_FRACTION = 16;

    private static final long LEAST_YOUNG_BYTES = 16 << 20;
    private static final long YOUNG_BYTES_PER_THREAD = 24 << 20;

    static NodeShare of(LocalClusterLayout layout) {
        // A member is two processes.
        long spareBytes =
                (long) (USABLE_MEMORY * Machine.memoryBytes()) - (layout.nodes() + layout.members()) * OVERHEAD_BYTES;
        long fairBytes = Math.max(LEAST_MEMORY_BYTES, spareBytes / layout.nodes());
        int fairThreads = Math.max(1, Runtime.getRuntime().availableProcessors() / layout.nodes());
        return new NodeShare(
                layout.threads() == 0 ? fairThreads : layout.threads(),
                layout.memoryBytes() == 0 ? fairBytes : layout.memoryBytes());
    }

    /** Returns the flags that make a JVM size itself for this share and not for the machine. The launcher limits its heap. */
    String javaOptions() {
        long youngBytes = Math.clamp(memoryBytes / YOUNG_FRACTION, LEAST_YOUNG_BYTES, threads * YOUNG_BYTES_PER_THREAD);
        return "-XX:ActiveProcessorCount=%d -Xmn%dm -Xms%dm"
                .formatted(threads, youngBytes >> 20, (2 * youngBytes) >> 20);
    }
}
