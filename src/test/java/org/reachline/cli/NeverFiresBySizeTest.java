package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each size of a module is another module, so what one of them fires or allows excuses no other. */
class NeverFiresBySizeTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --no-reuse      | if n == 2 { place ready = 1 } else { place ready }      | 1
            --verdicts-only | if n == 2 { place ready = 1 } else { place ready }      | 1
            --no-reuse      | place ready  if n == 2 { allow never_fires for fetch }  | 1
            --verdicts-only | place ready  if n == 2 { allow never_fires for fetch }  | 1
            --no-reuse      | place ready  if n >= 2 { allow never_fires for fetch }  | 0
            """)
    void aTransitionMustFireInEachSize(String option, String lines, int exitCode, @TempDir Path folder)
            throws IOException {
        Path model = Files.writeString(folder.resolve("main.tnces"), """
                module Robot(n) { place idle = 1  transition tick : idle[1, 1] -> idle
                  transition fetch : ready[1, 1] -> ready  %s }
                configuration Small { instance robot : Robot(2) }
                configuration Large { instance robot : Robot(3) }
                initial Small  switch grow : Small <-> Large  deny never_fires
                """.formatted(lines));

        String report = CommandRun.of("check", model, option, "--data", folder.resolve("data"))
                .expect(exitCode)
                .out();
        assertThat(report.contains("robot.fetch never fires")).isEqualTo(exitCode == 1);
    }
}
