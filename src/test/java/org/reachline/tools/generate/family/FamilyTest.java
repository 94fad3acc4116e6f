package org.reachline.tools.generate.family;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.check.Result;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.State;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineText;

final class FamilyTest {
    @TempDir
    private Path folder;

    static Stream<CountedSize> smallSizes() {
        return CountedSize.ALL.stream().filter(size -> size.states() < 20_000);
    }

    /** If this fails after a family was changed, all its sizes must be counted again. */
    @ParameterizedTest
    @MethodSource("smallSizes")
    void aCountedSizeIsExact(CountedSize size) throws IOException {
        Line line = size.family().design("Line", (double) size.states(), Family.COUNTED_SEED);

        assertThat(states(line)).isEqualTo(size.states());
    }

    @ParameterizedTest
    @EnumSource
    void aSizeBetweenTheCountedOnesIsWithinAFactorOfThree(Family family) throws IOException {
        assertThat(states(family.design("Line", 24_000, Family.COUNTED_SEED))).isBetween(8_000L, 72_000L);
    }

    @ParameterizedTest
    @EnumSource
    void everySizeIsAValidModelWithModes(Family family) throws IOException {
        for (int power = 0; power <= 12; power += 2) {
            Line line = family.design("Line", Math.pow(10, power), power).withDegradedModes(4);

            assertThat(ModelReader.read(write(line)).configurations()).hasSize(family == Family.CHANGEOVER ? 44 : 5);
        }
    }

    @ParameterizedTest
    @CsvSource({"TRANSFER, 34", "BOTTLING, 6"})
    void aSeedWhoseFirstDrawsWouldMakeATinyLineGetsALargeOne(Family family, long seed) {
        ParsedModel model = ModelReader.parse(Models.sources(LineText.alone(family.design("Line", 1e7, seed))));

        try (LocalChecker checker = new LocalChecker(folder, new MemoryStore(), 2, 1 << 28)) {
            Result result = checker.check("line", () -> model, CheckOptions.DEFAULT)
                    .result()
                    .join();

            assertThat(((Result.Complete) result).states().longValue()).isGreaterThan(1_000_000);
        }
    }

    private long states(Line line) throws IOException {
        Interpreter interpreter = new Interpreter(ModelReader.read(write(line)));
        Set<State> seen = new HashSet<>(Set.of(interpreter.initial()));
        Queue<State> open = new ArrayDeque<>(seen);
        while (!open.isEmpty()) {
            interpreter.edges(open.remove()).stream()
                    .map(edge -> edge.target())
                    .filter(seen::add)
                    .forEach(open::add);
        }
        return seen.size();
    }

    private Path write(Line line) throws IOException {
        return Files.writeString(folder.resolve("line.tnces"), LineText.alone(line));
    }
}
