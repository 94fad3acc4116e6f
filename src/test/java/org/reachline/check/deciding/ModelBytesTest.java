package org.reachline.check.deciding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.reachline.model.Location;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.platform.failure.NoVerdictException;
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
    void randomModelsAreReadBackEqualButForTheirLocations() {
        IntStream.range(0, 100)
                .forEach(seed -> assertSurvives(RandomModels.draft(seed).sources()));
    }

    @Test
    void aCanonicalTaskIsNoWholeModel() {
        assertThat(ModelBytes.isModel(CanonicalTask.of(RandomModels.task(1)).bytes()))
                .isFalse();
    }

    @Test
    void aBuildWhoseRecordsHaveOtherComponentsRefusesTheBytes() {
        String text =
                new String(ModelBytes.of(ModelReader.parse(RandomModels.draft(1).sources())), ISO_8859_1);
        byte[] swapped = text.replace("source,target", "target,source").getBytes(ISO_8859_1);

        assertThatThrownBy(() -> ModelBytes.read(swapped))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("builds that differ");
    }

    private static void assertSurvives(Sources sources) {
        ParsedModel parsed = ModelReader.parse(sources);
        byte[] bytes = ModelBytes.of(parsed);

        assertThat(ModelBytes.isModel(bytes)).isTrue();
        assertThat(ModelBytes.read(bytes)).isEqualTo(withoutLocations(parsed, new IdentityHashMap<>()));
        assertThat(ModelBytes.of(ModelReader.parse(sources))).isEqualTo(bytes);
    }

    /** Copies each shared part once, since a large model is far too large as a tree. */
    private static @Nullable Object withoutLocations(@Nullable Object value, Map<Object, Object> copies) {
        if (value == null || copies.containsKey(value)) {
            return copies.get(value);
        }
        Object copy = switch (value) {
            case Location _ -> Location.NONE;
            case Record record -> copyOf(record, copies);
            case List<?> list ->
                list.stream().map(item -> withoutLocations(item, copies)).toList();
            case Set<?> set ->
                set.stream().map(item -> withoutLocations(item, copies)).collect(Collectors.toSet());
            case Map<?, ?> map -> new HashMap<>(Maps.transformValues(map, item -> withoutLocations(item, copies)));
            default -> value;
        };
        copies.put(value, copy);
        return copy;
    }

    private static Object copyOf(Record record, Map<Object, Object> copies) {
        try {
            RecordComponent[] parts = record.getClass().getRecordComponents();
            Object[] values = new Object[parts.length];
            for (int index = 0; index < parts.length; index++) {
                parts[index].getAccessor().setAccessible(true);
                values[index] = withoutLocations(parts[index].getAccessor().invoke(record), copies);
            }
            Constructor<?> constructor = record.getClass()
                    .getDeclaredConstructor(
                            Stream.of(parts).map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
