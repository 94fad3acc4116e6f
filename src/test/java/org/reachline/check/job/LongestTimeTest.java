package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.property.ReachableSets;
import org.reachline.testing.Models;

/** Chains of long timers with short cuts, whose longest times lie on both sides of what can be measured. */
class LongestTimeTest {
    private static final long SEEDS = Long.getLong("reachline.seeds", 150);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aResponseMissesAShortBoundWithItsTraceAndItsLongestTime(int threads, @TempDir Path data) {
        try (LocalChecker checker = new LocalChecker(data, threads, 1 << 28)) {
            LongStream.range(0, SEEDS).forEach(seed -> check(seed, checker));
        }
    }

    /** Three turns of the cycle take longer than can be measured. Both properties are judged from the same searches. */
    @ParameterizedTest
    @ValueSource(strings = {"ZONES", "DIAGRAMS"})
    void aCycleOfLongTimersIsNotTakenForAWaitThatEnds(CheckOptions.Method method, @TempDir Path data) {
        String text = """
                module Oven { place idle = 1, hot, done
                  transition start : idle[1, inf] -> hot
                  transition again : hot[1500000000, 1500000000] -> hot
                  transition finish : hot[1500000000, 1500000000] -> done
                  property soon : start leads to finish within 2000000000
                  property ends : start leads to finish }
                configuration Line { instance o : Oven }  allow deadlock in Line
                """;
        CheckOptions options = new CheckOptions(false, method, 0, Long.MAX_VALUE, false, 5_000);
        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            Result result = checker.check("model", () -> ModelReader.parse(Models.sources(text)), options)
                    .result()
                    .join();

            assertThat(((Result.Complete) result).failedProperties())
                    .extracting(PropertyResult::name)
                    .containsExactly("o.soon", "o.ends");
        }
    }

    private static void check(long seed, LocalChecker checker) {
        SplittableRandom random = new SplittableRandom(seed);
        int end = random.nextInt(3, 7);
        StringBuilder text =
                new StringBuilder("module K { place p0 = 1  transition back : p%d[1, inf] -> p0".formatted(end));
        long longest = 0;
        for (int step = end - 1; step >= 0; step--) {
            int time = random.nextInt(1 << 30, Integer.MAX_VALUE);
            longest += time;
            String from = "p%d[%d, inf] -> p".formatted(step, time);
            text.append("\nplace p%d  transition on%d : %s%d".formatted(step + 1, step, from, step + 1));
            text.append("  transition cut%d : %s%d".formatted(step, from, random.nextInt(step + 1, end + 1)));
        }
        text.append(" }\nconfiguration C { instance k : K }  property p : k.p0 leads to k.p%d within 5".formatted(end));
        CheckOptions exploring = new CheckOptions(false, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000);

        Result result = checker.check("model", () -> ModelReader.parse(Models.sources(text.toString())), exploring)
                .result()
                .join();

        PropertyResult property = ((Result.Complete) result).properties().getLast();
        assertThat(property.holds()).as("seed %d", seed).isFalse();
        assertThat(property.value())
                .as("seed %d", seed)
                .isEqualTo(longest < ReachableSets.LONGEST_STAY ? BigInteger.valueOf(longest) : null);
        assertThat(property.counterexample().trace()).as("seed %d", seed).isNotEmpty();
    }
}
