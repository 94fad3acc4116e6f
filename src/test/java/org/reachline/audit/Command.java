package org.reachline.audit;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The start of a command line, such as the path of the launcher. Thread-safe. */
record Command(List<String> prefix, Map<String, String> environment) {
    private static final Duration LIMIT = Duration.ofMinutes(15);
    private static final Duration POLL_PAUSE = Duration.ofMillis(20);

    record Output(int exitCode, String out, String error) {
        private static final int KILLED = 128 + 9;

        /** Returns the HTTP status that stands for this ending of a command that should succeed. */
        int status() {
            if (exitCode == 3 && (out + error).contains("the cluster is unreachable")) {
                return Exchange.NO_REPLY;
            }
            if (exitCode == 3 && (out + error).contains(RefusalRules.FULL_DISKS)) {
                return 429;
            }
            return exitCode == 0 ? 200 : 500;
        }

        boolean wasKilled() {
            return exitCode == KILLED;
        }
    }

    private interface Onlooker {
        void watch(Process process, Path error) throws IOException, InterruptedException;
    }

    static Command of(Object... words) {
        return new Command(List.of(), Map.of()).with(words);
    }

    Command with(Object... words) {
        return new Command(
                Stream.concat(prefix.stream(), Stream.of(words).map(String::valueOf))
                        .toList(),
                environment);
    }

    /** This command, run by another such as {@code ip netns exec NAME}. */
    Command under(Command wrapper) {
        return new Command(wrapper.with(prefix.toArray()).prefix, environment);
    }

    ProcessBuilder builder() {
        var builder = new ProcessBuilder(prefix);
        builder.environment().remove("REACHLINE_CLUSTER");
        builder.environment().putAll(environment);
        return builder;
    }

    Output attempt(Object... words) throws IOException, InterruptedException {
        return with(words).complete((_, _) -> {});
    }

    /** Kills the command a while after its standard error has shown a text, unless it has ended by then. */
    Output killAfter(String text, Duration delay) throws IOException, InterruptedException {
        return complete((process, error) -> {
            long start = System.nanoTime();
            while (process.isAlive() && !Files.readString(error).contains(text)) {
                checkState(System.nanoTime() - start < LIMIT.toNanos(), "%s did not end", prefix);
                Thread.sleep(POLL_PAUSE);
            }
            if (!process.waitFor(delay)) {
                // The launcher ends only after its JVM, so nothing writes once it has.
                process.children().findFirst().orElse(process.toHandle()).destroyForcibly();
            }
        });
    }

    private Output complete(Onlooker onlooker) throws IOException, InterruptedException {
        Path out = Files.createTempFile("audit", ".out");
        Path error = Files.createTempFile("audit", ".err");
        Process process = builder()
                .redirectOutput(out.toFile())
                .redirectError(error.toFile())
                .start();
        try {
            onlooker.watch(process, error);
            checkState(process.waitFor(LIMIT), "%s did not end", prefix);
            return new Output(process.exitValue(), Files.readString(out), Files.readString(error));
        } finally {
            process.destroyForcibly();
            Files.delete(out);
            Files.delete(error);
        }
    }

    /** Returns the standard output of a run that must succeed. */
    String run(Object... words) throws IOException, InterruptedException {
        Output output = attempt(words);
        checkState(output.exitCode() == 0, "%s failed: %s", with(words).prefix, output.error());
        return output.out();
    }
}
