package org.reachline.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cli.checking.Ticket;
import org.reachline.cli.output.Reporting;
import org.reachline.cluster.ClusterFile;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;
import picocli.CommandLine;

/** No model costs another its result, and no output is lost, stale or a place for the secret. */
class OutputFilesTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "place p = N - 4",
                "place p  transition t : p -> when p >= N - 4",
                "place p  output condition full = p >= N - 4"
            })
    void aBadNumberInAnUnusedModuleMakesOnlyItsRevisionInvalid(String members) throws IOException {
        String text = Models.PUSHER + "\nmodule Unused { " + members + " } constant N = ";
        Path old = write("old.tnces", text + 5);
        Path bad = write("bad.tnces", text + 3);
        Path junit = folder.resolve("junit.xml");

        local("check", bad).expect(2);
        assertThat(local("check", "--json", "--junit", junit, "--against", old, bad, old)
                        .results())
                .extracting(Result::status)
                .containsExactly(Status.INVALID, Status.COMPLETE);
        assertThat(junit).content().contains("comes to -1");
    }

    @Test
    void aResultWhoseModelCannotBeHadKeepsItsVerdictAndHoldsUpNoOther() throws IOException {
        Result result = local("check", "--json", write("m.tnces", Models.PUSHER))
                .results()
                .getFirst();
        Ticket broken = new Ticket(CompletableFuture.completedFuture(result), () -> Progress.NONE, () -> {
            throw new IllegalArgumentException("the job has expired");
        });
        Ticket whole =
                new Ticket(broken.result(), broken.progress(), () -> ModelReader.parse(Models.sources(Models.PUSHER)));
        Path junit = folder.resolve("junit.xml");
        Reporting reporting = new Reporting();
        StringWriter out = new StringWriter();
        CommandLine command = new CommandLine(reporting).setOut(new PrintWriter(out));
        command.parseArgs("--junit=" + junit);

        assertThat(reporting.report(command, List.of(broken, whole), ticket -> ticket))
                .isEqualTo(1);
        assertThat(out.toString())
                .containsSubsequence("DEADLOCK", "8 states", "the job has expired", "DEADLOCK", "In the last state");
        assertThat(junit)
                .content()
                .containsSubsequence("<failure", "the job has expired", "<failure", "In the last state")
                .doesNotContain("<error");
    }

    @Test
    void aResultThatTheCommandCannotReadGetsNoStatusAndHoldsUpNoOther() throws IOException {
        Map<String, CompletableFuture<Result>> results = Map.of(
                "large", CompletableFuture.failedFuture(new OutOfMemoryError("Java heap space")),
                "small", CompletableFuture.completedFuture(Result.Unanswered.cancelled("m", "small")));
        Reporting reporting = new Reporting();
        StringWriter out = new StringWriter();
        CommandLine command = new CommandLine(reporting).setOut(new PrintWriter(out));
        command.parseArgs("--json");

        int exitCode = reporting.report(
                command,
                List.of("large", "small"),
                job -> new Ticket(
                        requireNonNull(results.get(job)),
                        () -> Progress.NONE,
                        () -> ModelReader.parse(Models.sources(Models.PUSHER))));

        assertThat(exitCode).isEqualTo(3);
        assertThat(out.toString().lines())
                .satisfiesExactly(
                        line -> assertThat(line)
                                .contains("\"job\":\"large\"", "out of memory")
                                .doesNotContain("status"),
                        line -> assertThat(line).contains("\"status\":\"cancelled\""));
    }

    @Test
    void aCommandThatEndsEarlyLeavesNoEarlierJUnitFile() throws IOException {
        Path junit = write("junit.xml", "<testsuites errors='0'/>");

        local("check", "--junit", junit, "--against", folder.resolve("absent"), write("m.tnces", Models.PUSHER))
                .expect(2);

        assertThat(junit).content().contains("errors=\"1\"", "has not reached its end");
    }

    @Test
    void longPathsThatDifferOnlyInTheMiddleKeepTheirTraces() throws IOException {
        Path traces = folder.resolve("traces");
        for (String revision : List.of("r41", "r42")) {
            Path model = write("a".repeat(80) + "/" + revision + "/" + "b".repeat(80) + "/m.tnces", Models.PUSHER);
            local("check", "--traces", traces, model).expect(1);
        }

        assertThat(traces.toFile().list()).hasSize(2);
    }

    @Test
    void twoNamesOfOneFileCannotTakeBothAGraphAndItsMarkings() throws IOException {
        Path link = Files.createSymbolicLink(folder.resolve("link"), folder);
        Path model = write("m.tnces", Models.PUSHER);

        assertThat(local("export", model, "-o", folder.resolve("g.aut"), "--markings", link.resolve("./g.aut"))
                        .expect(2)
                        .err())
                .contains("need a file each");
    }

    @Test
    void standardOutputCannotTakeBothAGraphAndJson() throws IOException {
        Path model = write("m.tnces", Models.PUSHER);

        assertThat(local("export", model, "--json", "-o", "-").expect(2).err()).contains("--json prints");
        local("export", model, "--json", "-o", folder.resolve("g.aut"), "--markings", "/dev/stdout")
                .expect(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\n", "\\r\\n", "\\u0000", "\\u20ac"})
    void aSecretThatNoHeaderCanHoldIsRefusedUnseen(String ending) throws IOException {
        ClusterFile cluster = ClusterFile.create(List.of(new Peer("a", "127.0.0.1", 1, "a")));
        Path file = folder.resolve("cluster.json");
        cluster.write(file);
        String secret = cluster.credentials().secret();
        Files.writeString(file, Files.readString(file).replace(secret, secret + ending));

        assertThat(CommandRun.of("status", "--cluster", file).expect(2).err())
                .contains("not printable ASCII")
                .doesNotContain(secret);
    }

    @Test
    void pathsThatDifferOnlyInSignsKeepTheirTraces() throws IOException {
        Path traces = folder.resolve("traces");
        assumeTrue(Files.getFileStore(folder).supportsFileAttributeView("user"));
        for (String name : List.of("a-b/m.tnces", "a/b/m.tnces", "a/b/m.tnces", "a-b/m.tnces")) {
            local("check", "--traces", traces, write(name, Models.PUSHER)).expect(1);
        }

        assertThat(traces.toFile().list()).hasSize(2);
    }

    @Test
    void aUsageErrorLeavesNoEarlierJUnitFile() throws IOException {
        String green = "<testsuites errors='0'/>";
        Path junit = write("junit.xml", green);

        local("check", "--junit", junit, "--no-such-option", write("m.tnces", Models.PUSHER))
                .expect(2);

        assertThat(Files.exists(junit) ? Files.readString(junit) : "").isNotEqualTo(green);
    }

    @Test
    void aUsageErrorReplacesARealReportButNoModel() throws IOException {
        Path model = write("m.tnces", Models.PUSHER);
        Path junit = folder.resolve("junit.xml");
        local("check", "--junit", junit, model).expect(1);

        local("chekc", "--junit=" + junit, model).expect(2);
        local("check", "--no-such-option", "--junit", model).expect(2);

        assertThat(junit).content().contains("has not reached its end");
        assertThat(model).hasContent(Models.PUSHER);
    }

    @Test
    void anExportThatIsStillWritingAtItsTimeLimitEnds() throws Exception {
        Path model = write("m.tnces", """
                module Counter { place left = 39, done  transition count : left -> done }
                configuration C { instance a : Counter  instance b : Counter  instance c : Counter }
                """);
        Path pipe = folder.resolve("graph.aut");
        CommandRun.launch(folder, "mkfifo", pipe).expect(0);

        // If the check itself meets the limit, nothing is written, and it gets twice the time.
        for (int seconds = 2; ; seconds *= 2) {
            String limit = "--time-limit=" + seconds;
            FutureTask<CommandRun> export = new FutureTask<>(() -> local("export", model, "-o", pipe, limit));
            Thread.ofPlatform().start(export);
            try (InputStream graph = Files.newInputStream(pipe)) {
                if (graph.read() >= 0) {
                    Thread.sleep(Duration.ofSeconds(seconds + 1));
                    graph.transferTo(OutputStream.nullOutputStream());
                    assertThat(export.get().expect(3).err()).contains("the time limit has passed");
                    return;
                }
            }
            export.get();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anExportIntoAPipeThatNobodyReadsEndsAtItsTimeLimit(boolean opened) throws Exception {
        Path model = write(
                "m.tnces",
                "module M { place a = 99, b  transition t : a -> b } configuration C { instance x : M  instance y : M }");
        Path pipe = folder.resolve("unread.aut");
        CommandRun.launch(folder, "mkfifo", pipe).expect(0);

        try (FileChannel _ =
                opened ? FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE) : null) {
            assertThat(local("export", model, "-o", pipe, "--time-limit=3")
                            .expect(3)
                            .err())
                    .contains("time limit");
        }
    }

    private CommandRun local(Object... command) {
        Object[] options = {"--cluster=", "--threads=2", "--data=" + folder.resolve("data")};
        return CommandRun.of(ObjectArrays.concat(command, options, Object.class));
    }

    private Path write(String name, String text) throws IOException {
        Path file = folder.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }

    @Test
    void namesakesInDifferentFoldersKeepTheirTraces() throws Exception {
        for (String engineer : List.of("ada", "bob", "ada")) {
            Path checkout = Files.createDirectories(folder.resolve(engineer));
            Files.writeString(checkout.resolve("main.tnces"), Models.PUSHER);
            CommandRun.reachline(
                            checkout, "check", "main.tnces", "--traces=../found", "--data=../data", "--memory=100m")
                    .expect(1);
        }
        assertThat(folder.resolve("found").toFile().list()).hasSize(2);
    }
}
