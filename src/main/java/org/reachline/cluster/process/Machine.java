package org.reachline.cluster.process;

import com.google.common.base.CharMatcher;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What the machine, or the container, of this process has to give. */
public final class Machine {
    private Machine() {}

    public static long memoryBytes() {
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    }

    /** Returns what the machine could still give without swapping, or all its memory if it does not say. */
    public static long availableBytes() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/meminfo"))) {
            return lines.filter(line -> line.startsWith("MemAvailable:"))
                    .mapToLong(
                            line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)) << 10)
                    .findFirst()
                    .orElseGet(Machine::memoryBytes);
        } catch (IOException _) {
            return memoryBytes();
        }
    }
}
