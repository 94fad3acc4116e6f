package org.reachline.tools.bench;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.stream.Collectors;

/** What can be done to a node's process on this machine. */
public enum NodeFault {
    /** It runs for 20 ms in every 40, which is not slow enough to be set aside. */
    HALF,
    /** It runs for 20 ms in every 100, as under a quota of a fifth. */
    SLOW,
    /** It runs for 0.1 s in every 2, as when it swaps. */
    STUTTER,
    /** It gets {@code TERM}. */
    STOP,
    KILL;

    /** A fault under way. Closing it lets a process that still lives run freely again. */
    public interface Ongoing extends AutoCloseable {
        @Override
        void close() throws IOException;
    }

    public Ongoing begin(ProcessHandle node) throws IOException {
        return switch (this) {
            case HALF -> throttle(node, Duration.ofMillis(20), Duration.ofMillis(20));
            case SLOW -> throttle(node, Duration.ofMillis(20), Duration.ofMillis(80));
            case STUTTER -> throttle(node, Duration.ofMillis(100), Duration.ofMillis(1_900));
            case STOP -> {
                node.destroy();
                yield () -> {};
            }
            case KILL -> {
                node.destroyForcibly();
                yield () -> {};
            }
        };
    }

    @Override
    public String toString() {
        return Ascii.toLowerCase(name());
    }

    /** Java cannot pause a process, so a shell does. That ends with its input, and so also when this process is killed. */
    private static Ongoing throttle(ProcessHandle node, Duration running, Duration paused) throws IOException {
        String script = """
                trap 'kill -CONT $1' EXIT
                rest() { read -rt "$1"; (($? > 128)); }
                while kill -STOP $1 && rest $3 && kill -CONT $1 && rest $2; do :; done
                """;
        String pids = Testbed.withChildren(node)
                .map(process -> String.valueOf(process.pid()))
                .collect(Collectors.joining(" "));
        Process shell = new ProcessBuilder("bash", "-c", script, "throttle", pids, seconds(running), seconds(paused))
                .redirectError(Redirect.DISCARD)
                .start();
        return () -> {
            shell.getOutputStream().close();
            shell.onExit().join();
        };
    }

    private static String seconds(Duration time) {
        return String.valueOf(time.toMillis() / 1e3);
    }
}
