package org.reachline.tools.generate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.step.Nets;
import org.reachline.states.symbolic.ClockSetKind;
import org.reachline.testing.WholeGraph;
import org.reachline.tools.generate.family.LineClass;
import org.reachline.tools.generate.night.EditKind;
import org.reachline.tools.generate.night.NightManifest;

final class GeneratorTest {
    private static final long LARGEST = 100_000_000L;
    private static final int REVISIONS = 40;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyRevisionIsAValidModelThatDiffersFromItsParent(long seed) throws IOException {
        NightManifest manifest = Generator.night(Generator.Plant.LINES, LARGEST, true, REVISIONS, seed, folder);

        assertThat(NightManifest.find(folder)).contains(manifest);
        for (NightManifest.Revision revision : manifest.revisions()) {
            Path files = folder.resolve(revision.folder());
            assertThat(ModelReader.read(files.resolve(NightManifest.MAIN)).configurations())
                    .hasSize(40);
            assertThat(contents(files).equals(contents(folder.resolve(revision.parent()))))
                    .as(revision.description())
                    .isFalse();
        }
    }

    @Test
    void aNightHasEveryKindOfEditAndAFewLinesThatGrowAHundredfold() throws IOException {
        NightManifest manifest = Generator.night(Generator.Plant.LINES, LARGEST, true, 300, 1, folder);

        assertThat(manifest.revisions())
                .map(NightManifest.Revision::edit)
                .hasSameElementsAs(EnumSet.complementOf(EnumSet.of(EditKind.LOGIC, EditKind.TYPING_ERROR)));
        Map<String, Long> yesterday = manifest.lines().stream()
                .collect(Collectors.toMap(NightManifest.Entry::name, NightManifest.Entry::states));
        assertThat(manifest.revisions())
                .flatMap(NightManifest.Revision::changed)
                .filteredOn(line -> line.states() > 99 * yesterday.get(line.name()))
                .hasSizeBetween(1, 9)
                .allMatch(line -> line.states() <= 2 * LARGEST);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void yesterdaysLinesMeetTheirPropertiesAndTheBuiltInOnes(long seed) throws IOException {
        assertThat(yesterday(Generator.Plant.LINES, 20_000, seed).properties())
                .hasSizeGreaterThan(100)
                .allMatch(PropertyResult::holds);
    }

    @Test
    void yesterdaysLineOfModesHasItsCountsAndMeetsItsProperties() throws IOException {
        Result.Complete result = yesterday(Generator.Plant.MODES, 3_000, 1);

        assertThat(result.states()).isEqualTo(23_793);
        assertThat(result.properties()).hasSizeGreaterThan(28).allMatch(PropertyResult::holds);
    }

    @ParameterizedTest
    @CsvSource({"3000, true", "1000000000, true", "100000, false"})
    void onlyTheRevisionsOfModesWithATypingErrorAreInvalid(long largest, boolean withProperties) throws IOException {
        NightManifest manifest = Generator.night(Generator.Plant.MODES, largest, withProperties, 150, largest, folder);

        for (NightManifest.Revision revision : manifest.revisions()) {
            Path files = folder.resolve(revision.folder());
            if (revision.edit() == EditKind.TYPING_ERROR) {
                assertThatThrownBy(() -> ModelReader.read(files.resolve(NightManifest.MAIN)))
                        .isInstanceOf(ModelException.class);
            } else {
                assertThat(ModelReader.parse(Sources.collect(files.resolve(NightManifest.MAIN)))
                                .properties()
                                .isEmpty())
                        .isEqualTo(!withProperties);
            }
        }
        assertThat(manifest.revisions())
                .map(NightManifest.Revision::edit)
                .contains(EditKind.LOGIC, EditKind.TYPING_ERROR);
    }

    @ParameterizedTest
    @EnumSource
    void inMillisecondsEveryValidRevisionStaysValidAndSuitsZones(Generator.Plant plant) throws IOException {
        NightManifest manifest = Generator.night(plant, LARGEST, true, 12, 1, folder);
        Milliseconds.rewrite(folder, 1);

        for (NightManifest.Revision revision : manifest.revisions()) {
            if (revision.edit() != EditKind.TYPING_ERROR) {
                Model model = ModelReader.read(folder.resolve(revision.folder(), NightManifest.MAIN));
                assertThat(ClockSetKind.suiting(new Nets(Task.of(model)))).isEqualTo(ClockSetKind.ZONES);
            }
        }
        assertThat(contents(folder.resolve(NightManifest.YESTERDAY)).toString())
                .contains("unit 1ms")
                .doesNotContain("-> released\n  transition unlatch");
    }

    private Result.Complete yesterday(Generator.Plant plant, long largest, long seed) throws IOException {
        Path night = folder.resolve("night");
        Generator.night(plant, largest, true, 1, seed, night);
        Sources yesterday = Sources.collect(night.resolve(NightManifest.YESTERDAY, NightManifest.MAIN));
        try (LocalChecker checker = new LocalChecker(folder.resolve("data"), 2, 1 << 28)) {
            return (Result.Complete) checker.check("m", () -> ModelReader.parse(yesterday), CheckOptions.DEFAULT)
                    .result()
                    .join();
        }
    }

    @Test
    void theFilesOfTheClassesShareOutAllLines() throws IOException {
        Generator.night(Generator.Plant.LINES, LARGEST, true, 1, 1, folder);

        int configurations = 0;
        for (LineClass lineClass : LineClass.values()) {
            Path file = folder.resolve("r001", NightManifest.mainOf(lineClass));
            configurations += ModelReader.read(file).configurations().size() - 1;
        }
        assertThat(configurations).isEqualTo(39);
    }

    @Test
    void theSeedAloneDecidesTheFiles() throws IOException {
        Generator.night(Generator.Plant.LINES, 1_000_000, true, 5, 7, folder.resolve("first"));
        Generator.night(Generator.Plant.LINES, 1_000_000, true, 5, 7, folder.resolve("again"));
        Generator.night(Generator.Plant.LINES, 1_000_000, true, 5, 8, folder.resolve("other"));

        assertThat(contents(folder.resolve("first")))
                .isEqualTo(contents(folder.resolve("again")))
                .isNotEqualTo(contents(folder.resolve("other")));
    }

    @Test
    void theDeepModelIsAsDeepAsAskedAndNarrow() throws IOException {
        Generator.deep(1_000, folder);
        Interpreter interpreter = new Interpreter(ModelReader.read(folder.resolve(NightManifest.MAIN)));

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
        Path mine = Files.writeString(folder.resolve(NightManifest.MAIN), "mine");

        assertThatThrownBy(() -> Generator.deep(10, folder)).hasMessageContaining("not empty");
        assertThat(mine).hasContent("mine");
    }

    @ParameterizedTest
    @CsvSource({"KANBAN, 2, 4600", "PHILOSOPHERS, 5, 243", "LINE, 4, 2187"})
    void anUntimedNetHasItsKnownNumberOfStates(UntimedNet kind, int size, int states) throws IOException {
        Sources net = Sources.collect(Generator.net(kind, size, folder));

        assertThat(new WholeGraph(ModelReader.parse(net)).states()).hasSize(states);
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
