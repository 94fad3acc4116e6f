package org.reachline.cluster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.language.ParsedModel;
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
}
