package org.reachline.testing;

import java.io.IOException;
import java.time.Duration;

/** Stops and wakes a process in turn. Closing it lets the process run freely again. */
public final class Throttle implements AutoCloseable {
    private final Process shell;

    public Throttle(ProcessHandle process, Duration running, Duration stopped) throws IOException {
        // The loop ends with its input, and so also when this process is killed.
        String script = """
                trap 'kill -CONT $0' EXIT
                rest() { read -rt "$1"; (($? > 128)); }
                while kill -STOP $0 && rest $2 && kill -CONT $0 && rest $1; do :; done
                """;
        shell = new ProcessBuilder(
                        "bash",
                        "-c",
                        script,
                        "" + process.pid(),
                        "" + running.toMillis() / 1e3,
                        "" + stopped.toMillis() / 1e3)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    @Override
    public void close() throws IOException {
        shell.getOutputStream().close();
        shell.onExit().join();
    }
}
