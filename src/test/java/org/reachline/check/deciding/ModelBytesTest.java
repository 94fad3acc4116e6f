package org.reachline.check.deciding;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Location;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.testing.RandomModels;

class ModelBytesTest {
    @Test
    void everyExampleIsReadBackEqualButForItsLocationsAndWrittenAlikeEachTime() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("examples"))) {
            List<Path> models = files.filter(file -> file.toString().matches(".*\\.(tnces|pnml)"))
                    .filter(file -> !ModelReader.lacksConfiguration(Sources.collect(file)))
                    .toList();

            assertThat(models).hasSizeGreaterThan(5).allSatisfy(file -> assertSurvives(Sources.collect(file)));
        }
    }

    @Test
    void randomModelsAreReadBackEqual() {
        IntStream.range(0, 100)
                .forEach(seed -> assertSurvives(RandomModels.draft(seed).sources()));
    }

    @Test
    void aCanonicalTaskIsNoWholeModel() {
        assertThat(ModelBytes.isModel(CanonicalTask.of(RandomModels.task(1)).bytes()))
                .isFalse();
    }

    private static void assertSurvives(Sources sources) {
        ParsedModel parsed = ModelReader.parse(sources);
        byte[] bytes = ModelBytes.of(parsed);

        assertThat(ModelBytes.isModel(bytes)).isTrue();
        assertThat(ModelBytes.read(bytes))
                .usingRecursiveComparison()
                .ignoringFieldsOfTypes(Location.class)
                .isEqualTo(parsed);
        assertThat(ModelBytes.of(ModelReader.parse(sources))).isEqualTo(bytes);
    }
}
