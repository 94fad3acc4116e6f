package org.reachline.audit;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** One node's process. Every operation may be repeated. For one thread. */
final class AuditedNode {
    /** The 25 s of the manual, and time for a loaded machine to end the JVM. */
    private static final Duration TIME_TO_EXIT = Duration.ofSeconds(35);

    private final String name;
    private final boolean member;
    private final Disk disk;
    private final Clock clock;
    private final UnaryOperator<Command> commandOfBuild;
    private final Path log;
    private Command command;
    private Process process;
    private int logStart;
    private int logTaken;
    private Process throttle;
    private boolean slowed;

    /** Whether the process ended in time, once it has been sent TERM. */
    private CompletableFuture<Boolean> handOver;

    AuditedNode(String name, boolean member, Disk disk, Clock clock, UnaryOperator<Command> commandOfBuild, Path log) {
        this.name = name;
        this.member = member;
        this.disk = disk;
        this.clock = clock;
        this.commandOfBuild = commandOfBuild;
        this.log = log;
    }

    String name() {
        return name;
    }

    boolean isMember() {
        return member;
    }

    Disk disk() {
        return disk;
    }

    Clock clock() {
        return clock;
    }

    /** Sets the build that the node runs from its next start on. */
    void install(Command build) {
        command = commandOfBuild.apply(build);
    }

    boolean isAlive() {
        return process != null && process.isAlive();
    }

    /** Whether the process has ended without being killed. */
    boolean hasCrashed() {
        return process != null && !process.isAlive() && handOver == null;
    }

    /** Starts the node if it is down, and wakes it if it is paused. */
    void run() throws IOException, InterruptedException {
        if (isAlive()) {
            signal("CONT");
            return;
        }
        kill();
        logStart = Files.exists(log) ? Math.toIntExact(Files.size(log)) : 0;
        process = command.builder()
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .start();
    }

    /** Returns the disk, which is then at rest. */
    Disk kill() {
        endThrottle();
        handOver = null;
        if (process != null) {
            process.destroyForcibly().onExit().join();
            process = null;
        }
        return disk;
    }

    void pause() throws IOException, InterruptedException {
        signal("STOP");
        // A node that stands still cannot end in time.
        handOver = handOver == null ? null : CompletableFuture.completedFuture(true);
    }

    /** Stops and wakes the node in turn, until it gets another signal. One that is ending is left to that. */
    void throttle(Duration running, Duration stopped) throws IOException {
        endThrottle();
        if (isAlive() && handOver == null) {
            slowed = true;
            throttle = Command.of("bash", "-c", "while kill -STOP $0 && sleep $2 && kill -CONT $0; do sleep $1; done")
                    .with(process.pid(), running.toMillis() / 1e3, stopped.toMillis() / 1e3)
                    .builder()
                    .start();
        }
    }

    /** Whether it has been throttled, and not been seen at full speed since. */
    boolean wasSlowed() {
        return slowed;
    }

    void noteFullSpeed() {
        slowed = false;
    }

    /** Sends TERM, and does not wait. */
    void terminate() throws IOException, InterruptedException {
        if (isAlive() && handOver == null) {
            signal("CONT");
            signal("TERM");
            handOver = process.onExit()
                    .thenApply(_ -> true)
                    .completeOnTimeout(false, TIME_TO_EXIT.toSeconds(), TimeUnit.SECONDS);
        }
    }

    /** Returns false if the node had TERM and did not end in time. It is down after TERM either way. */
    boolean awaitHandOver() {
        if (handOver == null) {
            return true;
        }
        boolean inTime = handOver.join();
        kill();
        return inTime;
    }

    /** Copies the disk as a crash would leave it. The node runs afterwards. */
    void backUpLive() throws IOException, InterruptedException {
        pause();
        disk.backUp();
        run();
    }

    /** As an operator finds out: a restarted member counts again once its log says so. */
    boolean hasCaughtUp() throws IOException {
        return !member || logSinceStart().contains("has caught up");
    }

    List<String> defects() throws IOException {
        return Files.readAllLines(log, StandardCharsets.ISO_8859_1).stream()
                .filter(line -> line.contains("Internal error"))
                .map(line -> log + ": " + line)
                .toList();
    }

    /** Returns the whole lines that were logged since the last call. */
    String takeLog() throws IOException {
        String text = Files.readString(log, StandardCharsets.ISO_8859_1);
        int start = logTaken;
        logTaken = text.lastIndexOf('\n') + 1;
        return text.substring(start, logTaken);
    }

    String logSinceStart() throws IOException {
        byte[] bytes = Files.readAllBytes(log);
        return new String(bytes, logStart, bytes.length - logStart, StandardCharsets.UTF_8);
    }

    @Override
    public String toString() {
        return name;
    }

    private void endThrottle() {
        if (throttle != null) {
            throttle.destroyForcibly().onExit().join();
            throttle = null;
        }
    }

    private void signal(String signal) throws IOException, InterruptedException {
        endThrottle();
        if (isAlive()) {
            Command.of("bash", "-c").attempt("kill -" + signal + " " + process.pid());
        }
    }
}
