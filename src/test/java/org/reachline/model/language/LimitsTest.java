package org.reachline.model.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.Model;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.testing.Models;

class LimitsTest {
    @ParameterizedTest
    @ValueSource(strings = {"(", "not "})
    void deepFormulasAreRefused(String opener) {
        assertRefused("module M { place p invariant i : " + opener.repeat(100_000), "100 levels of nesting");
    }

    @Test
    void deepModulesAreRefused() {
        assertRefused(chain(20_000, level -> "instance a : M" + level), "100 levels of nesting");
    }

    @Test
    void anExponentialHierarchyIsRefusedWithoutBuildingIt() {
        assertRefused(chain(90, level -> "instance a : M" + level + " instance b : M" + level), "100,000 instances");
    }

    @Test
    void manyLargeConfigurationsAreRefused() {
        assertRefused(
                chain(15, level -> "instance a : M" + level + " instance b : M" + level)
                        + lines(100, index -> "configuration D" + index + " extends C { }"),
                "2,000,000 elements");
    }

    @Test
    void longNamesAreRefused() {
        assertRefused("module a" + "\u0301\u0323".repeat(100_000), "1,000 characters");
    }

    @ParameterizedTest
    @ValueSource(strings = {"<pnml>", "# text"})
    void gzipBombsAreRefused(String start) {
        byte[][] members = new byte[1_000][];
        Arrays.fill(members, Gzip.pack(" ".repeat(1 << 22).getBytes(UTF_8)));
        members[0] = Gzip.pack(start.getBytes(UTF_8));
        assertThatThrownBy(() -> ModelReader.read(Models.sources(Bytes.concat(members))))
                .hasMessageContaining("past the limit");
    }

    @Test
    void longChainsOfSignalsAndConfigurationsNeedNoDeepStack() {
        int length = 20_000;
        Model model =
                Models.parse("module Wire { input event i output event o = i } configuration C { instance w0 : Wire "
                        + lines(
                                length,
                                index -> "instance w%d : Wire connect w%1$d.o -> w%d.i".formatted(index + 1, index))
                        + "} initial C configuration E" + length + " { }"
                        + lines(length, index -> "configuration E%d extends E%d { }".formatted(index, index + 1)));
        assertThat(model.configurations()).hasSize(length + 2);
    }

    private static String chain(int depth, IntFunction<String> members) {
        return "module M0 { place p }"
                + lines(depth, level -> "module M" + (level + 1) + " { " + members.apply(level) + " }")
                + "configuration C { instance top : M" + depth + " }";
    }

    private static String lines(int count, IntFunction<String> line) {
        return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "\n", "\n"));
    }

    private static void assertRefused(String text, String limit) {
        assertThatThrownBy(() -> Models.parse(text))
                .isInstanceOf(ModelException.class)
                .hasMessageContaining("past the limit of " + limit);
    }
}
