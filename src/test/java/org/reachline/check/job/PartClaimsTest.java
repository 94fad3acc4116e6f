package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.CheckOptions.Method;
import org.reachline.model.task.Task;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** The job replays each trace from the initial state, and fails if it does not end where the formula holds. */
final class PartClaimsTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 60);
    private static final int MOST_STATES = 1_000;
    private static final CheckOptions AFRESH = new CheckOptions(false, Method.AUTO, 0, 1_000_000, false, 5_000);

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "EXPLORE"})
    void aQueryReadsTheGraphsThatACheckHasKeptAndCountsAsOnTheWholeGraph(Method method, @TempDir Path data) {
        CheckOptions keeping = new CheckOptions(true, method, 0, 1_000_000, false, 5_000, 0, true);
        int readInParts = 0;
        try (LocalChecker checker = new LocalChecker(data, 2, 1 << 28)) {
            for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
                String text = DenseModels.sampleOfWholeLanguage(seed).text();
                // Switches that keep nothing cut a model into parts.
                Sources sources = Models.sources(seed % 3 == 0 ? text : text.replaceAll("(?m) keep .*$", ""));
                Model model = ModelReader.read(sources);
                if (PlainExplorer.tryExplore(Task.of(model), MOST_STATES).isEmpty()) {
                    continue;
                }
                String formula = formula(model, new Random(seed));
                check(checker, sources, keeping);

                Result.Complete queried = check(checker, sources.withQuery(formula), CheckOptions.DEFAULT);
                Result.Complete whole =
                        check(checker, sources.withQuery("(%1$s) and EF (%1$s)".formatted(formula)), AFRESH);

                PropertyResult count = queried.properties().getLast();
                assertThat(count.value())
                        .as("seed %d: %s in %s", seed, formula, text)
                        .isEqualTo(whole.properties().getLast().value());
                assertThat(count.counterexample() == null).isEqualTo(BigInteger.ZERO.equals(count.value()));
                boolean crosses = count.counterexample() != null
                        && !count.counterexample()
                                .configuration()
                                .equals(model.configurations()
                                        .get(model.initial())
                                        .name());
                readInParts += crosses && seed % 3 > 0 && queried.work().exploredStates() == 0 ? 1 : 0;
            }
        }
        assertThat(readInParts).isGreaterThan(SEEDS / 30);
    }

    private static String formula(Model model, Random random) {
        List<Configuration> nets = model.configurations();
        Configuration net = random.nextBoolean() ? nets.getLast() : nets.get(random.nextInt(nets.size()));
        String place = net.places().get(random.nextInt(net.places().size())).name();
        return (random.nextInt(4) == 0 ? "" : "in " + net.name() + " and ")
                + (random.nextBoolean() ? "not " : "")
                + place;
    }

    private static Result.Complete check(LocalChecker checker, Sources sources, CheckOptions options) {
        Result result = checker.check("random", () -> ModelReader.parse(sources), options)
                .result()
                .join();
        assertThat(result).isInstanceOf(Result.Complete.class);
        return (Result.Complete) result;
    }
}
