package org.reachline.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.generate.plant.LineClass;
import org.reachline.generate.text.ModelFiles;
import org.reachline.interpreter.Interpreter;
import org.reachline.language.ModelReader;
import org.reachline.model.State;

final class GeneratorTest {
    private static final long LARGEST = 2_000_000_000L;
    private static final int REVISIONS = 60;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNightHasTheFixedMix(long seed) throws IOException {
        NightManifest manifest = Generator.night(LARGEST, REVISIONS, seed, folder);

        List<NightManifest.Entry> entries = manifest.configurations();
        NightManifest.Totals totals = manifest.totals();
        assertThat(NightManifest.read(folder)).isEqualTo(manifest);
        assertThat(totals.states() * 300.0 / REVISIONS).isBetween(1.8e12, 2.2e12);
        assertThat((double) totals.changedStates() / totals.states()).isBetween(0.25, 0.5);
        assertThat((double) totals.newStates() / totals.states()).isBetween(0.25, 0.5);
        assertThat(entries.stream().mapToLong(NightManifest.Entry::states).max().orElseThrow())
                .isCloseTo(LARGEST, within(LARGEST / 10));
        assertThat(manifest.revisions())
                .flatMap(NightManifest.Revision::changed)
                .allMatch(entry -> entry.states() < LARGEST * 3 / 2);
        for (LineClass lineClass : LineClass.values()) {
            double share =
                    states(entries.stream().filter(entry -> entry.lineClass() == lineClass)) / states(entries.stream());
            assertThat(share).isCloseTo(lineClass.stateShare(), within(0.03));
        }
        Collection<Long> cycles = entries.stream()
                .collect(Collectors.groupingBy(NightManifest.Entry::line, Collectors.counting()))
                .values();
        assertThat(cycles).allMatch(modes -> modes <= 5);
        assertThat(cycles.stream()
                        .filter(modes -> modes > 1)
                        .mapToLong(Long::longValue)
                        .sum())
                .isGreaterThanOrEqualTo(20);
    }

    @Test
    void everyRevisionIsAValidModelThatDiffersFromItsParent() throws IOException {
        NightManifest manifest = Generator.night(LARGEST, REVISIONS, 4, folder);

        for (NightManifest.Revision revision : manifest.revisions()) {
            Path files = folder.resolve(revision.folder());
            assertThat(ModelReader.read(files.resolve(ModelFiles.MAIN)).configurations())
                    .hasSize(40);
            assertThat(contents(files)).isNotEqualTo(contents(folder.resolve(revision.parent())));
        }
    }

    @Test
    void theSeedAloneDecidesTheFiles() throws IOException {
        Generator.night(1_000_000, 5, 7, folder.resolve("first"));
        Generator.night(1_000_000, 5, 7, folder.resolve("again"));
        Generator.night(1_000_000, 5, 8, folder.resolve("other"));

        assertThat(contents(folder.resolve("first")))
                .isEqualTo(contents(folder.resolve("again")))
                .isNotEqualTo(contents(folder.resolve("other")));
    }

    @Test
    void theDeepModelIsAsDeepAsAskedAndNarrow() throws IOException {
        Generator.deep(1_000, folder);
        Interpreter interpreter = new Interpreter(ModelReader.read(folder.resolve(ModelFiles.MAIN)));

        Set<State> seen = new HashSet<>(Set.of(interpreter.initial()));
        List<State> level = List.of(interpreter.initial());
        int depth = 0;
        for (; !level.isEmpty(); depth++) {
            assertThat(level).hasSizeLessThan(20);
            level = level.stream()
                    .flatMap(state -> interpreter.edges(state).stream())
                    .map(edge -> edge.target())
                    .filter(seen::add)
                    .toList();
        }
        assertThat(depth).isCloseTo(1_000, within(30));
    }

    @Test
    void aFolderThatHoldsFilesIsLeftAlone() throws IOException {
        Path mine = Files.writeString(folder.resolve(ModelFiles.MAIN), "mine");

        assertThatThrownBy(() -> Generator.deep(10, folder)).hasMessageContaining("not empty");
        assertThat(mine).hasContent("mine");
    }

    private static double states(Stream<NightManifest.Entry> entries) {
        return entries.mapToDouble(entry -> (double) entry.states()).sum();
    }

    private static Map<Path, String> contents(Path root) throws IOException {
        Map<Path, String> contents = new HashMap<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                contents.put(root.relativize(file), Files.readString(file));
            }
        }
        return contents;
    }
}
