package org.reachline.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.check.Result;
import org.reachline.testing.ExtremePair;
import org.reachline.testing.ExtremePair.Way;

/**
 * Checks, compares and exports models that are extreme in two ways, by the real command in 256 MB. The seed chooses the pairs and their
 * sizes, four for each of {@code reachline.seeds}. So 30 of those give all pairs.
 */
@Timeout(900)
class ExtremePairsTest {
    private static final int PAIRS_PER_SEED = 4;
    private static final int PRODUCT = 5_000;

    @TempDir
    Path folder;

    static List<ExtremePair> pairs() {
        Random random = new Random(Long.getLong("reachline.seed", 0));
        List<ExtremePair> pairs = new ArrayList<>();
        for (Way first : Way.values()) {
            for (Way second : Way.values()) {
                int size = random.nextInt(25, 200);
                if (first.compareTo(second) < 0) {
                    pairs.add(new ExtremePair(first, size, second, PRODUCT / size));
                }
            }
        }
        Collections.shuffle(pairs, random);
        return pairs.subList(0, Math.min(pairs.size(), PAIRS_PER_SEED * Integer.getInteger("reachline.seeds", 1)));
    }

    @ParameterizedTest
    @MethodSource("pairs")
    void aPairOfExtremesIsJudgedComparedAndExported(ExtremePair pair) throws Exception {
        Path old = Files.writeString(folder.resolve("old.tnces"), pair.text(0));
        Path model = Files.writeString(folder.resolve("model.tnces"), pair.text(1));
        boolean fails = pair.first() == Way.FAILURES || pair.second() == Way.FAILURES;

        Result result = run("check", model, "--json", "--against", old)
                .expect(fails ? 1 : 0)
                .results()
                .getFirst();

        assertThat(result).isInstanceOfSatisfying(Result.Complete.class, complete -> {
            assertThat(complete.undecided()).isEmpty();
            assertThat(requireNonNull(complete.against()).error()).isNull();
            assertThat(complete.against().whyUnfinished()).isEmpty();
        });
        run("export", model, "-o", "graph.dot.gz").expect(0);
        run("export", model, "--format=parquet", "-o", "graph").expect(0);
    }

    @ParameterizedTest
    @EnumSource(names = {"KEPT_MODES", "SWITCHES", "LOCAL_PROPERTIES", "FAIR_LINES"})
    void aPairPastALimitIsRefusedByThat(Way way) throws Exception {
        Path model = Files.writeString(
                folder.resolve("model.tnces"), new ExtremePair(way, 3_000, Way.INSTANCES, 3_000).text(0));

        assertThat(run("check", model, "--json").expect(2).out()).contains("past the limit of 2,000,000");
    }

    private CommandRun run(Object... arguments) throws Exception {
        Stream<Object> means = Stream.of("--data", "data", "--threads", 2, "--memory", "256m");
        CommandRun run = CommandRun.launch(
                folder,
                Streams.concat(Stream.of(Main.launcher()), Stream.of(arguments), means)
                        .toArray());
        assertThat(run.out() + run.err()).doesNotContainIgnoringCase("internal error", "heap space");
        return run;
    }
}
