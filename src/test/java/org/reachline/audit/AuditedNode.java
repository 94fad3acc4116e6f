package org.reachline.audit;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** One node's process. Every operation may be repeated. For one thread. */
final class AuditedNode {
    private final String name;
    private final boolean member;
    private final Disk disk;
    private final Clock clock;
    private final Command command;
    private final Path log;
    private Process process;
    private int logStart;

    AuditedNode(String name, boolean member, Disk disk, Clock clock, Command command, Path log) {
        this.name = name;
        this.member = member;
        this.disk = disk;
        this.clock = clock;
        this.command = command;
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

    boolean isAlive() {
        return process != null && process.isAlive();
    }

    /** Whether the process has ended without being killed. */
    boolean hasCrashed() {
        return process != null && !process.isAlive();
    }

    /** Starts the node if it is down, and wakes it if it is paused. */
    void run() throws IOException, InterruptedException {
        if (isAlive()) {
            signal("CONT");
            return;
        }
        logStart = Files.exists(log) ? Math.toIntExact(Files.size(log)) : 0;
        process = command.builder()
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .start();
    }

    /** Returns the disk, which is then at rest. */
    Disk kill() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
            process = null;
        }
        return disk;
    }

    void pause() throws IOException, InterruptedException {
        signal("STOP");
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

    String logSinceStart() throws IOException {
        byte[] bytes = Files.readAllBytes(log);
        return new String(bytes, logStart, bytes.length - logStart, StandardCharsets.UTF_8);
    }

    @Override
    public String toString() {
        return name;
    }

    private void signal(String signal) throws IOException, InterruptedException {
        if (isAlive()) {
            Command.of("bash", "-c").attempt("kill -" + signal + " " + process.pid());
        }
    }
}
