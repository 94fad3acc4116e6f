package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;

/** The expected figures are those of the same line as a generator writes it out, without arrays or modes. */
final class FactoryExampleTest {
    private static final Path MAIN = Path.of("examples/factory/main.tnces");

    @Test
    void fortyModesTakeAtMost400LinesAndAFurtherOvenIsOneConstant() {
        Sources sources = Sources.collect(MAIN);
        assertThat(sources.files().values().stream()
                        .mapToLong(text ->
                                new String(text, StandardCharsets.UTF_8).lines().count())
                        .sum())
                .isLessThanOrEqualTo(400);
        Model model = ModelReader.read(sources);
        assertThat(model.configurations()).hasSize(40);
        assertThat(model.switches()).hasSize(108);
        Model larger = ModelReader.read(sources.withConstants(Map.of("OVENS", 4)));
        assertThat(larger.configurations()).hasSize(50);
        assertThat(larger.configurations().getFirst().places())
                .anyMatch(place -> place.name().equals("oven[4].ctl.baking"));
    }

    @Test
    void theCommandOfItsPageGivesTheCountsAndTimesOfTheSmallLine(@TempDir Path data) throws IOException {
        String page = Files.readString(MAIN.resolveSibling("README.md"));
        String command =
                page.substring(page.indexOf("reachline check") + "reachline".length(), page.lastIndexOf("```"));
        List<Object> arguments = new ArrayList<>(
                Splitter.onPattern("[\\s\\\\]+").omitEmptyStrings().splitToList(command));
        arguments.addAll(List.of("--data", data));
        assertThat(CommandRun.of(arguments.toArray()).expect(0).out())
                .contains("1,133,164 states, 4,037,054 edges")
                .containsPattern("Line\\[Red,LowAir,NoCut] +133,594 +503,324")
                .containsPattern("fed in 8 configurations +holds +376")
                .doesNotContain("never fires");
        arguments.add("--json");
        Result.Judged result = (Result.Judged)
                CommandRun.of(arguments.toArray()).expect(0).results().getFirst();
        assertThat(result.properties())
                .extracting(PropertyResult::title, PropertyResult::holds, PropertyResult::value)
                .contains(
                        tuple("fed in Line[Red,FullAir,AllIn]", true, BigInteger.valueOf(376)),
                        tuple("oven[1].cycle in Line[White,LowAir,NoCut]", true, BigInteger.valueOf(143)));
    }
}
