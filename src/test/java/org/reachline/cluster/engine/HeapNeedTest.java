package org.reachline.cluster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.testing.Models;

class HeapNeedTest {
    @Test
    void aModelIsTurnedAwayOnlyFromAHeapThatItWouldFill() {
        String instances =
                IntStream.range(0, 990).mapToObj("instance m%d : M"::formatted).collect(Collectors.joining("\n"));
        ParsedModel model = new ParsedModel(
                Models.parse(
                        "module M { place a = 1, b  transition t : a -> b } configuration C { " + instances + " }"),
                List.of());

        assertThatThrownBy(() -> HeapNeed.requireRoom(model, (256 << 20) / 100)).isInstanceOf(OutOfMemoryError.class);
        assertThat(HeapNeed.requireRoom(model, (1024 << 20) / 100)).isSameAs(model);
    }

    @Test
    void fairLinesCountForEachPropertyThatTheyBearOn() {
        ParsedModel unaffected = withFairLines("EF", 500);

        assertThat(HeapNeed.requireRoom(unaffected, 256 << 20)).isSameAs(unaffected);
        assertThatThrownBy(() -> HeapNeed.requireRoom(withFairLines("AF", 500), 256 << 20))
                .isInstanceOf(OutOfMemoryError.class);
        assertThatThrownBy(() -> withFairLines("AF", 2_001))
                .isInstanceOf(ModelException.class)
                .hasMessageContaining("2,000,000 'fair' and 'rare'");
    }

    private static ParsedModel withFairLines(String operator, int properties) {
        return ModelReader.parse(Models.sources("module M { place a = 1  transition t : a -> a  fair t }"
                + IntStream.range(0, 1_000)
                        .mapToObj("instance m%d : M"::formatted)
                        .collect(Collectors.joining("\n", "configuration C {", "}"))
                + IntStream.range(0, properties)
                        .mapToObj(index -> "property p%d : %s m0.a".formatted(index, operator))
                        .collect(Collectors.joining("\n"))));
    }
}
