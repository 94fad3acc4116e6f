package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Models;

final class RewiredModulesTest {
    private static final String LINE = """
            module Belt { input condition full  place idle = 1, busy  transition start : idle -> busy when full }
            module Flag { place up = 1  output condition high = up  output condition low = not up }
            configuration Run { instance b : Belt  instance f : Flag  connect f.high -> b.full }""";

    @TempDir
    Path folder;

    @Test
    void rewiringToAnInvertedConditionDoesNotChangeItsReader() {
        assertThat(changedIn(LINE)).containsExactly("Belt", "Flag");
        assertThat(changedIn(LINE.replace("f.high", "f.low"))).isEmpty();
    }

    @Test
    void invertingItInTheReaderDoes() {
        assertThat(changedIn(LINE)).containsExactly("Belt", "Flag");
        assertThat(changedIn(LINE.replace("when full", "when not full"))).containsExactly("Belt");
    }

    private List<String> changedIn(String text) {
        try (LocalChecker checker = new LocalChecker(folder, 1, 1 << 28)) {
            Result result = checker.check("line", () -> ModelReader.parse(Models.sources(text)), CheckOptions.DEFAULT)
                    .result()
                    .join();
            return ((Result.Complete) result)
                    .configurations()
                    .getFirst()
                    .reuse()
                    .changed();
        }
    }
}
