package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.WholeGraph;

/** Holds the built-in properties of random models, in each configuration, to their definitions on the whole graph. */
final class BuiltInPropertiesTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 200);
    private static final int MOST_STATES = 1_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachConfigurationHasTheVerdictsOfTheDefinitions(boolean reuse, @TempDir Path data) {
        CheckOptions options = new CheckOptions(reuse, CheckOptions.Method.AUTO, 0, 1_000_000, false, 5_000);
        int withPlannedStandstill = 0;
        int withTimeLock = 0;
        try (LocalChecker checker = new LocalChecker(data, 2, 1 << 28)) {
            for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
                String plain = DenseModels.sampleOfWholeLanguage(seed).text();
                String text = seed % 3 == 0 ? plain : withPlannedEnds(plain, new Random(seed));
                ParsedModel parsed = ModelReader.parse(Models.sources(text));
                if (PlainExplorer.tryExplore(Task.of(parsed.model()), MOST_STATES)
                        .isEmpty()) {
                    continue;
                }
                WholeGraph graph = new WholeGraph(parsed);
                Result result = checker.check("seed " + seed, () -> parsed, options)
                        .result()
                        .join();

                assertThat(result).as(text).isInstanceOf(Result.Complete.class);
                assertThat(failing(result, "no_standstill"))
                        .as("seed %d: %s", seed, text)
                        .isEqualTo(graph.configurationsOf(graph.unplannedStandstills().stream()));
                Set<String> locked = graph.configurationsOf(graph.timeLocks().stream());
                assertThat(failing(result, "no_time_lock"))
                        .as("seed %d: %s", seed, text)
                        .isEqualTo(locked);
                assertThat(((Result.Complete) result).properties())
                        .extracting(PropertyResult::name)
                        .contains("no_time_lock");
                withTimeLock += locked.isEmpty() ? 0 : 1;
                withPlannedStandstill += graph.standstills().equals(graph.unplannedStandstills()) ? 0 : 1;
            }
        }
        assertThat(List.of(withPlannedStandstill, withTimeLock)).allMatch(models -> models >= SEEDS / 40);
    }

    /** Adds a configuration to end in, and perhaps calls the deadlocks of others planned too. */
    static String withPlannedEnds(String plain, Random random) {
        Model model = Models.parse(plain);
        StringBuilder text = new StringBuilder(plain + "\nconfiguration Off { }  allow deadlock in Off\n");
        text.append(plain.contains("initial ") ? "" : "initial A\n");
        for (Configuration configuration : model.configurations()) {
            if (random.nextBoolean()) {
                String place = configuration
                        .places()
                        .get(random.nextInt(configuration.places().size()))
                        .name();
                text.append("switch end%1$s : %1$s -> Off when %2$s\n".formatted(configuration.name(), place));
            }
            if (random.nextInt(3) == 0) {
                text.append("allow deadlock in %s\n".formatted(configuration.name()));
            }
        }
        return text.toString();
    }

    private static Set<String> failing(Result result, String property) {
        return Findings.of(result).stream()
                .filter(finding -> finding.rule().equals(property))
                .map(Finding::configuration)
                .collect(Collectors.toSet());
    }
}
