package org.reachline.tools.bench;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalLong;

/**
 * Follows the CPU time and resident memory of a command's processes, and of nodes that were running before it. What a
 * process uses after the last sample is missed. Not thread-safe.
 */
final class UsageSampler {
    private final List<ProcessHandle> nodes;
    private final Map<ProcessHandle, Duration> cpu = new HashMap<>();
    private final Duration cpuBefore;
    private long peakBytes;

    UsageSampler(List<ProcessHandle> nodes) {
        this.nodes = nodes;
        nodes.forEach(this::sampleCpu);
        cpuBefore = totalCpu();
    }

    void sample(List<ProcessHandle> started) {
        nodes.forEach(this::sampleCpu);
        started.forEach(this::sampleCpu);
        // A node's own high-water mark may date from an earlier job, so its present size is what counts.
        peakBytes = Math.max(peakBytes, bytes(started, "VmHWM:") + bytes(nodes, "VmRSS:"));
    }

    Usage usage(double wallSeconds) {
        return new Usage(
                wallSeconds,
                OptionalDouble.of(totalCpu().minus(cpuBefore).toMillis() / 1000.0),
                peakBytes == 0 ? OptionalLong.empty() : OptionalLong.of(peakBytes));
    }

    private void sampleCpu(ProcessHandle process) {
        process.info().totalCpuDuration().ifPresent(used -> cpu.put(process, used));
    }

    private Duration totalCpu() {
        return cpu.values().stream().reduce(Duration.ZERO, Duration::plus);
    }

    private static long bytes(List<ProcessHandle> processes, String field) {
        return processes.stream()
                .mapToLong(process -> kibibytes(process, field) << 10)
                .sum();
    }

    private static long kibibytes(ProcessHandle process, String field) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"), StandardCharsets.ISO_8859_1)
                    .stream()
                    .filter(line -> line.startsWith(field))
                    .mapToLong(
                            line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)))
                    .sum();
        } catch (IOException endedOrNotLinux) {
            return 0;
        }
    }
}
