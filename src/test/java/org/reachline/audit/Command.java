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

    record Output(int exitCode, String out, String error) {}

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
        Path out = Files.createTempFile("audit", ".out");
        Path error = Files.createTempFile("audit", ".err");
        Process process = with(words)
                .builder()
                .redirectOutput(out.toFile())
                .redirectError(error.toFile())
                .start();
        try {
            checkState(process.waitFor(LIMIT), "%s did not end", with(words).prefix);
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
