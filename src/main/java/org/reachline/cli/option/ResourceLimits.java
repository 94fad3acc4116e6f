package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.process.Machine;
import org.reachline.platform.memory.MemoryPool;
import picocli.CommandLine.Option;

/** How much of the machine a local check or a node may use. */
public final class ResourceLimits {
    private static final int MOST_THREADS = 1_024;

    /** The usable part of the heap that the launcher gives. The default pool fits into that, and the rest is for the JVM and the system. */
    private static final double HEAP_SHARE = 0.72;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Threads of a local check, or of each node. Default: from the machine's cores.")
    private @Nullable Integer threads;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description =
                    "Memory for states, such as 4g, in a local check or on each node. Default: from the machine's memory.")
    private @Nullable Long memoryBytes;

    public int threads() {
        return threadsOr(Runtime.getRuntime().availableProcessors());
    }

    public int threadsOr(int absent) {
        checkArgument(
                threads == null || (threads > 0 && threads <= MOST_THREADS),
                "--threads must be from 1 to %s",
                MOST_THREADS);
        return Objects.requireNonNullElse(threads, absent);
    }

    public long memoryBytes() {
        if (memoryBytes != null) {
            return memoryBytes;
        }
        return MemoryPool.roomIn((long) (Machine.memoryBytes() * HEAP_SHARE));
    }

    public long memoryBytesOr(long absent) {
        return Objects.requireNonNullElse(memoryBytes, absent);
    }
}
