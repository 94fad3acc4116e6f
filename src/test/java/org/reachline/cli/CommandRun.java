package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.reachline.check.Result;
import org.reachline.check.report.Json;

/** What a command printed, and how it ended. */
record CommandRun(int exitCode, String out, String err) {
    /** Runs a command in this process. */
    static CommandRun of(Object... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Main.run(
                new PrintWriter(out), new PrintWriter(err), words(arguments).toArray(String[]::new));
        return new CommandRun(exitCode, out.toString(), err.toString());
    }

    /** Checks a model in this process, with a store beside it. */
    static CommandRun check(Path model, Object... options) {
        Object[] command = {"check", model, "--threads", 2, "--data", model.resolveSibling("data")};
        return of(ObjectArrays.concat(command, options, Object.class));
    }

    /** Runs a program as a process of its own, in a folder and in the plainest locale. */
    static CommandRun launch(Path folder, Object... command) throws IOException, InterruptedException {
        Path out = Files.createTempFile(folder, "out", null);
        Path err = Files.createTempFile(folder, "err", null);
        ProcessBuilder builder = new ProcessBuilder(words(command))
                .directory(folder.toFile())
                .redirectOutput(out.toFile())
                .redirectError(err.toFile());
        builder.environment().put("LC_ALL", "C");
        builder.environment().put("XDG_CACHE_HOME", folder.resolve("cache").toString());
        builder.environment().remove("REACHLINE_CLUSTER");
        Process process = builder.start();
        try {
            assertThat(process.waitFor(10, TimeUnit.MINUTES))
                    .as("%s ends", builder.command())
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
        return new CommandRun(process.exitValue(), Files.readString(out), Files.readString(err));
    }

    /** Runs the checkout's launcher in a folder. */
    static CommandRun reachline(Path folder, Object... arguments) throws IOException, InterruptedException {
        return launch(
                folder,
                Stream.concat(Stream.of(Main.launcher()), Stream.of(arguments)).toArray());
    }

    /** Starts without the notes in the machine's memory, with which a member on an older disk would wait for the operator. */
    static CommandRun clusterUpAfterReboot(Path folder, int nodes, int firstPort)
            throws IOException, InterruptedException {
        return clusterUp(folder, nodes, firstPort, "RUNTIME_DIRECTORY=" + folder.resolve("new memory"));
    }

    /** Starts small nodes in the folder's subfolder {@code cluster}. Each variable is given as {@code NAME=VALUE}. */
    static CommandRun clusterUp(Path folder, int nodes, int firstPort, String... variables)
            throws IOException, InterruptedException {
        Stream<Object> up = Stream.of(
                Main.launcher(),
                "cluster",
                "up",
                "--nodes",
                nodes,
                "--port",
                firstPort,
                "--threads",
                1,
                "--memory",
                "200m",
                "--data",
                "cluster");
        return launch(
                folder,
                Streams.concat(Stream.of("env"), Stream.of(variables), up).toArray());
    }

    CommandRun expect(int expectedExitCode) {
        assertThat(exitCode).as("the exit code of %s", this).isEqualTo(expectedExitCode);
        return this;
    }

    List<Result> results() {
        return out.lines()
                .map(line -> Json.read(line.getBytes(StandardCharsets.UTF_8), Result.class))
                .toList();
    }

    private static List<String> words(Object... arguments) {
        return Stream.of(arguments).map(String::valueOf).toList();
    }
}
