package org.reachline.tools.bench;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import org.reachline.platform.store.Folders;

/** Runs one peer, found on the PATH, and prints each run's cost or why there is none. Not thread-safe. */
final class PeerRuns {
    private final PeerChecker peer;
    private final int limitSeconds;
    private final PrintWriter out;

    /** A search that was stopped counts as infinite. */
    private final List<Double> seconds = new ArrayList<>();

    PeerRuns(PeerChecker peer, int limitSeconds, PrintWriter out) {
        this.peer = peer;
        this.limitSeconds = limitSeconds;
        this.out = out;
    }

    /** Times the peer once, and returns whether it agrees with the answer, if it came to a result. */
    Optional<Boolean> run(Path model, ComparedAnswer answer) throws IOException {
        Path folder = Files.createTempDirectory("reachline-bench");
        try {
            Optional<String> obstacle = translate(model, answer, folder).or(this::missingProgram);
            obstacle.ifPresent(reason -> out.println(peer.name() + " is " + reason));
            return obstacle.isPresent() ? Optional.empty() : search(answer, folder);
        } finally {
            Folders.deleteIfExists(folder);
        }
    }

    /** Says how a time compares with the peer's median, if it has run. */
    Optional<String> compare(double ownSeconds) {
        return seconds.stream()
                .sorted()
                .skip(seconds.size() / 2)
                .findFirst()
                .map(median -> String.format(
                        Locale.ROOT,
                        "%s%.2f times as fast as %s",
                        median.isInfinite() ? "over " : "",
                        (median.isInfinite() ? limitSeconds : median) / ownSeconds,
                        peer.name()));
    }

    private Optional<String> translate(Path model, ComparedAnswer answer, Path folder) throws IOException {
        try {
            peer.translate(model, answer, folder);
            return Optional.empty();
        } catch (IllegalArgumentException refusal) {
            return Optional.of("left out: " + refusal.getMessage());
        }
    }

    private Optional<String> missingProgram() {
        List<String> path =
                Splitter.on(File.pathSeparatorChar).splitToList(System.getenv().getOrDefault("PATH", ""));
        return peer.programs().stream()
                .filter(program -> path.stream().noneMatch(folder -> Files.isExecutable(Path.of(folder, program))))
                .findFirst()
                .map(program -> "missing: no " + program + " on the PATH");
    }

    private Optional<Boolean> search(ComparedAnswer answer, Path folder) throws IOException {
        for (String command : peer.preparation(answer)) {
            TimedRun run = execute(command, folder);
            if (run.exitCode() != 0) {
                throw new IOException(failure(command, run));
            }
        }
        String failure = "";
        for (String command : peer.searches(answer)) {
            // Spin frees its shared memory on INT, but not on TERM.
            TimedRun run = execute(
                    limitSeconds == 0 ? command : "timeout -s INT -k 5 " + limitSeconds + " " + command, folder);
            if (limitSeconds > 0 && run.usage().wallSeconds() >= limitSeconds) {
                out.println(peer.name() + ": stopped, " + run.usage().describe());
                seconds.add(Double.POSITIVE_INFINITY);
                return Optional.empty();
            }
            Matcher result = peer.result().matcher(run.text());
            // With a full table LTSmin still prints a count, of the states that fitted.
            if (run.exitCode() == 0 && result.find()) {
                out.println(peer.name() + ": " + run.usage().describe() + " (" + command + ")");
                seconds.add(run.usage().wallSeconds());
                return Optional.of(peer.agrees(result, answer));
            }
            failure = failure(command, run);
        }
        throw new IOException(failure);
    }

    private static String failure(String command, TimedRun run) {
        return "'" + command + "' failed, with exit code " + run.exitCode() + ":\n" + run.text();
    }

    private static TimedRun execute(String command, Path folder) throws IOException {
        return TimedRun.of(
                new ProcessBuilder(Splitter.on(' ').splitToList(command))
                        .directory(folder.toFile())
                        .redirectErrorStream(true),
                List.of());
    }
}
