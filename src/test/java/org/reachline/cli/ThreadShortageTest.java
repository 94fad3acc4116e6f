package org.reachline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.cluster.process.HeapWatch;
import org.reachline.platform.concurrent.ThreadFailures;

/** Checks a model in a process that gets only every twelfth thread that it asks the system for. Java itself asks four times. */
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

    @ParameterizedTest
    @ValueSource(strings = {"explore", "compose"})
    void theCheckEndsWithAllVerdicts(String method, @TempDir Path folder) throws Exception {
        assumeTrue(Files.isExecutable(COMPILER), "it needs a C compiler");
        Files.writeString(folder.resolve("refusals.c"), REFUSALS);
        Files.writeString(folder.resolve("farm.tnces"), MODEL);
        ProcessBuilder command = new ProcessBuilder().directory(folder.toFile()).redirectErrorStream(true);
        command.command(COMPILER.toString(), "-shared", "-fPIC", "refusals.c", "-o", "refusals.so", "-ldl");
        assertThat(command.start().waitFor()).isZero();

        command.environment().put("LD_PRELOAD", folder.resolve("refusals.so").toString());
        command.command(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Victim.class.getName());
        command.command()
                .addAll(List.of(
                        "check", "farm.tnces", "--data=data", "--memory=200m", "--threads=2", "--method=" + method));
        Process check =
                command.redirectOutput(folder.resolve("output").toFile()).start();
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
