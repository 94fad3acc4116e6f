package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.report.Playback;
import org.reachline.check.report.PropertyReplay;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.Location;
import org.reachline.model.Property;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.property.ClaimJudge;
import org.reachline.property.InterpretedSets;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.RandomClaims;

/** Holds whole checks of random properties to the verdicts on the listed graph, and replays their traces by name. */
final class RandomPropertiesTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 25);

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "EXPLORE"})
    void eachPropertyHasItsVerdictAndATraceThatReplays(CheckOptions.Method method, @TempDir Path data) {
        CheckOptions options = new CheckOptions(true, method, 0, 1_000_000, false, 5_000);
        int loops = 0;
        try (LocalChecker checker = new LocalChecker(data, 2, 1 << 28)) {
            for (long seed = 0; seed < SEEDS; seed++) {
                Task task = RandomClaims.task(seed);
                ParsedModel parsed = withProperties(task);
                Result result = checker.check("seed " + seed, () -> parsed, options)
                        .result()
                        .join();

                assertThat(result).as("seed %d", seed).isInstanceOf(Result.Complete.class);
                List<PropertyResult> own = ((Result.Complete) result)
                        .properties()
                        .reversed()
                        .subList(0, task.claims().size())
                        .reversed();
                assertThat(own)
                        .as("seed %d", seed)
                        .extracting(PropertyResult::holds, PropertyResult::value)
                        .isEqualTo(expected(task));
                Playback playback = new Playback(task.model());
                for (PropertyResult failed :
                        own.stream().filter(property -> !property.holds()).toList()) {
                    Playback.End end = playback.play(failed.counterexample(), _ -> {});
                    assertThat(end.fault()).as("seed %d: %s", seed, failed).isNull();
                    assertThat(PropertyReplay.of(parsed, failed.counterexample(), end))
                            .as("seed %d: %s", seed, failed)
                            .isEqualTo(new PropertyReplay(null, true));
                    loops += failed.counterexample().loop() == null ? 0 : 1;
                }
            }
        }
        assertThat(loops).isGreaterThan(SEEDS / 10);
    }

    private static ParsedModel withProperties(Task task) {
        return new ParsedModel(
                task.model(),
                IntStream.range(0, task.claims().size())
                        .mapToObj(index ->
                                new Property("p" + index, task.claims().get(index), new Location("main.tnces", 1, 1)))
                        .toList());
    }

    private static List<Tuple> expected(Task task) {
        Interpreter interpreter = new Interpreter(task.model());
        return ClaimJudge.judge(task, new InterpretedSets(interpreter, interpreter.initial())).stream()
                .map(verdict -> tuple(verdict.holds(), verdict.value()))
                .toList();
    }
}
