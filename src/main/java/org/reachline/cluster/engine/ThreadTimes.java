package org.reachline.cluster.engine;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.platform.store.Folders;

/** For how long a thread has run, and has waited for a core, as Linux counts it. Other systems give zeros. */
record ThreadTimes(long ranNanos, long waitedNanos) {
    private static final ThreadTimes NONE = new ThreadTimes(0, 0);

    static ThreadTimes ofThisThread() {
        return read(Path.of("/proc/thread-self"));
    }

    /** Returns those of all threads of this process, each under a key that stays the same. */
    static Map<Path, ThreadTimes> ofAllThreads() {
        Map<Path, ThreadTimes> times = new HashMap<>();
        try {
            Folders.list(Path.of("/proc/self/task")).forEach(thread -> times.put(thread, read(thread)));
        } catch (IOException _) {
            times.clear();
        }
        return times;
    }

    /**
     * Returns the part of the time wanted on so many cores that a process got between two readings. Only its most eager
     * threads count as wanting, one for each core, so threads that wait for each other's core take nothing off.
     */
    static double share(Map<Path, ThreadTimes> before, Map<Path, ThreadTimes> after, int cores) {
        List<ThreadTimes> spent = after.entrySet().stream()
                .map(thread -> thread.getValue().since(before.getOrDefault(thread.getKey(), NONE)))
                .toList();
        long wantedNanos = spent.stream()
                .map(thread -> thread.ranNanos + thread.waitedNanos)
                .sorted(Comparator.reverseOrder())
                .limit(cores)
                .reduce(0L, Long::sum);
        long ranNanos = spent.stream().mapToLong(ThreadTimes::ranNanos).sum();
        return ranNanos >= wantedNanos ? 1 : (double) ranNanos / wantedNanos;
    }

    ThreadTimes since(ThreadTimes earlier) {
        return new ThreadTimes(
                Math.max(0, ranNanos - earlier.ranNanos), Math.max(0, waitedNanos - earlier.waitedNanos));
    }

    private static ThreadTimes read(Path thread) {
        try {
            List<String> fields = Splitter.on(' ').splitToList(Files.readString(thread.resolve("schedstat")));
            return new ThreadTimes(Long.parseLong(fields.get(0)), Long.parseLong(fields.get(1)));
        } catch (IOException _) {
            return NONE; // It has just ended.
        }
    }
}
