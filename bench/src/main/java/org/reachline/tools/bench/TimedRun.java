package org.reachline.tools.bench;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A command that has run to its end: how it ended, what it printed and when, and what it cost. */
record TimedRun(int exitCode, List<Printed> output, Usage usage) {
    private static final long SAMPLE_MILLIS = 50;

    /** A line of standard output, and the seconds from the start of the command until it came. */
    record Printed(String text, double seconds) {}

    /** Runs the command. The {@code nodes} work for it, so what they use meanwhile counts too. */
    static TimedRun of(ProcessBuilder command, List<ProcessHandle> nodes) throws IOException {
        UsageSampler sampler = new UsageSampler(nodes);
        long startNanos = System.nanoTime();
        Process process = command.start();
        try {
            FutureTask<List<Printed>> output = new FutureTask<>(() -> read(process, startNanos));
            Thread.ofPlatform().daemon().start(output);
            CompletableFuture<Double> wallSeconds = process.onExit().thenApply(_ -> secondsSince(startNanos));
            do {
                sampler.sample(Stream.concat(Stream.of(process.toHandle()), process.descendants())
                        .toList());
            } while (!process.waitFor(SAMPLE_MILLIS, TimeUnit.MILLISECONDS));
            return new TimedRun(process.exitValue(), output.get(), sampler.usage(wallSeconds.get()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(
                    "interrupted while running " + command.command().getFirst());
        } catch (ExecutionException e) {
            throw new IOException(
                    "cannot read the output of " + command.command().getFirst(), e);
        } finally {
            process.destroy();
        }
    }

    String text() {
        return output.stream().map(Printed::text).collect(Collectors.joining("\n"));
    }

    private static List<Printed> read(Process process, long startNanos) throws IOException {
        try (BufferedReader reader = process.inputReader(StandardCharsets.UTF_8)) {
            return reader.lines()
                    .map(line -> new Printed(line, secondsSince(startNanos)))
                    .toList();
        }
    }

    private static double secondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
