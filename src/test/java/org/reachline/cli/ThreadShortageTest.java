package org.reachline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.cluster.process.HeapWatch;
import org.reachline.platform.concurrent.ThreadFailures;
import org.reachline.platform.store.Folders;
import org.reachline.testing.ReservedPorts;

/**
 * Runs processes that the system refuses threads: all while there is a file {@code none}, and all but every twelfth while there is a
 * file {@code shortage}. Java itself asks four times.
 */
@Timeout(300)
class ThreadShortageTest {
    private static final Path COMPILER = Path.of("/usr/bin/cc");
    private static final String REFUSALS = """
            #define _GNU_SOURCE
            #include <dlfcn.h>
            #include <errno.h>
            #include <unistd.h>
            typedef int create(void *, void *, void *, void *);
            int pthread_create(void *thread, void *attributes, void *work, void *argument) {
              static __thread int calls;
              if (access("none", F_OK) == 0) return EAGAIN;
              if (access("shortage", F_OK) == 0 && ++calls % 12 != 0) return EAGAIN;
              return ((create *) dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, work, argument);
            }
            """;
    private static final String MODEL = """
            module Tank { place room = 9, level  anytime transition fill : room -> level  anytime transition drain : level -> room }
            configuration Farm { instance one : Tank  instance two : Tank }
            property drains : AG EF one.level == 0
            property low : AG (one.level + two.level < 15)
            """;

    private static final String LARGE_MODEL = """
            module Tank { place room = 119, level  anytime transition fill : room -> level  anytime transition drain : level -> room }
            configuration Farm { instance one : Tank  instance two : Tank  instance three : Tank }
            property low : AG (one.level < 15)
            """;

    @ParameterizedTest
    @ValueSource(strings = {"explore", "compose"})
    void theCheckEndsWithAllVerdicts(String method, @TempDir Path folder) throws Exception {
        Process check = start(folder, Victim.class, "check", "farm.tnces", "--method=" + method);
        try {
            int exitCode = check.waitFor();
            assertThat(folder.resolve("output"))
                    .content()
                    .contains("EAGAIN", "100 states")
                    .doesNotContain("undecided");
            assertThat(exitCode).isOne();
        } finally {
            check.destroyForcibly();
        }
    }

    @Test
    void aJobOutlastsAMinuteInWhichItsNodeCanStartNoThreadAndItsFilesAreDeleted(@TempDir Path folder) throws Exception {
        int port = ReservedPorts.take(2);
        Path file = folder.resolve("cluster.json");
        Path output = folder.resolve("output");
        String cluster = "--cluster=" + file;
        Path model = Files.writeString(folder.resolve("large.tnces"), LARGE_MODEL);
        CommandRun.of("cluster", "init", "-o", file, "n1=127.0.0.1:" + port).expect(0);
        CommandRun.of("cluster", "form", cluster, "--data", folder.resolve("data"))
                .expect(0);
        Process node = start(folder, Main.class, "node", cluster, "--name=n1", "--port=" + port, "--no-warm-up");
        try {
            await(node, output, () -> CommandRun.of("status", cluster).exitCode() == 0);
            String job = CommandRun.of("submit", cluster, "--method=explore", "--checkpoint-every=0.1", model)
                    .expect(0)
                    .out()
                    .strip()
                    .split("\\s", 2)[0];
            Path none = Files.createFile(folder.resolve("none"));
            Path checkpoints = folder.resolve("data/checkpoints");
            // The leader knows no such run, so it orders its deletion at once.
            Files.createDirectories(checkpoints.resolve("0".repeat(64)));
            await(node, output, () -> Files.readString(output).contains("EAGAIN"));
            Thread.sleep(Duration.ofMinutes(1));
            Files.move(none, folder.resolve("shortage"));

            assertThat(CommandRun.of("result", cluster, "--wait", job).expect(1).out())
                    .contains("1,728,000 states")
                    .doesNotContain("undecided");
            await(node, output, () -> !holdsRuns(checkpoints));
            assertThat(output).content().contains("Work waits for a thread");
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    private static boolean holdsRuns(Path checkpoints) throws IOException {
        return Folders.list(checkpoints).stream().anyMatch(Files::isDirectory);
    }

    private static void await(Process node, Path output, Callable<Boolean> condition) throws Exception {
        long endNanos = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (!condition.call()) {
            assertThat(node.isAlive() && System.nanoTime() - endNanos < 0)
                    .as("the node gets on: %s", Files.readString(output))
                    .isTrue();
            Thread.sleep(20);
        }
    }

    private static Process start(Path folder, Class<?> main, String... arguments) throws Exception {
        assumeTrue(Files.isExecutable(COMPILER), "it needs a C compiler");
        Files.writeString(folder.resolve("refusals.c"), REFUSALS);
        Files.writeString(folder.resolve("farm.tnces"), MODEL);
        ProcessBuilder command = new ProcessBuilder().directory(folder.toFile()).redirectErrorStream(true);
        command.command(COMPILER.toString(), "-shared", "-fPIC", "refusals.c", "-o", "refusals.so", "-ldl");
        assertThat(command.start().waitFor()).isZero();

        command.environment().put("LD_PRELOAD", folder.resolve("refusals.so").toString());
        command.command(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                // As the launcher has it
                "-XX:+UseParallelGC",
                "-XX:-UseDynamicNumberOfGCThreads",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName());
        command.command().addAll(List.of(arguments));
        command.command().addAll(List.of("--data=data", "--memory=200m", "--threads=2"));
        return command.redirectOutput(folder.resolve("output").toFile()).start();
    }

    static final class Victim {
        private Victim() {}

        public static void main(String[] arguments) throws IOException {
            ThreadFailures.haltOnDeath(3);
            HeapWatch.start(3);
            Files.createFile(Path.of("shortage"));
            PrintWriter output = new PrintWriter(System.out, true, UTF_8);
            int exitCode = Main.run(output, output, arguments);
            output.flush();
            Runtime.getRuntime().halt(exitCode);
        }
    }
}
