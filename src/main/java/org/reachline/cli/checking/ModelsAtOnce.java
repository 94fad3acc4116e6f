package org.reachline.cli.checking;

/** How many models a command works on side by side, so that more cores never ask for more heap. */
final class ModelsAtOnce {
    /** About what it takes to read a model at the language's limits. No file's size tells that a model is smaller. */
    private static final long LARGEST_BYTES = 512 << 20;

    private ModelsAtOnce() {}

    static int onAllCores() {
        return of(
                Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory());
    }

    static int of(int threads, long heapBytes) {
        return Math.clamp(heapBytes / LARGEST_BYTES, 1, threads);
    }
}
