package org.reachline.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.check.Counterexample;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.Status;

class JobEndingTest {
    private static final Counterexample SHORT = deadlock(List.of("stop"));

    @Test
    void aTraceThatRepeatsItselfFarApartIsStoredWhole() {
        List<String> lap = randomNames(2_400);
        Result result = failure(deadlock(
                Collections.nCopies(5, lap).stream().flatMap(List::stream).toList()));

        assertThat(JobEnding.of(result).result().unpack(Result.class).equals(result))
                .isTrue();
    }

    @Test
    void aResultThatIsTooLargeLosesOnlyItsLongestTrace() {
        JobEnding ending = JobEnding.of(failure(deadlock(randomNames(7_000))));

        Result.Unanswered stored = (Result.Unanswered) ending.result().unpack(Result.class);
        assertThat(stored.error()).isEqualTo("its own error");
        assertThat(stored.counterexamples().getFirst().traceLeftOut()).contains("12 MiB");
        assertThat(stored.counterexamples().getLast()).isEqualTo(SHORT);
    }

    @Test
    void aComparisonThatIsTooLargeToStoreIsLeftUnfinished() {
        Result result = RevisionComparison.unfinished(randomNames(7_000), "a cause")
                .addedTo(new Result.Unanswered("model", "job", Status.FAILED, "its own error"));

        assertThat(Optional.ofNullable(JobEnding.of(result)
                                .result()
                                .unpack(Result.class)
                                .against())
                        .flatMap(RevisionComparison::whyUnfinished))
                .hasValueSatisfying(cause -> assertThat(cause).contains("too large"));
    }

    @Test
    void aFindingWithoutItsTraceStillNamesTheConfigurationThatItWasJudgedIn() {
        var local = new Counterexample(
                Counterexample.Kind.PROPERTY,
                null,
                "quick",
                "Setup",
                "C",
                deadlock(randomNames(3)).trace(),
                1,
                null,
                null);

        var shorter = (Result.Unanswered) LongTraces.fewer(failure(local)).orElseThrow();

        assertThat(shorter.counterexamples().getFirst().trace()).isEmpty();
        assertThat(shorter.counterexamples().getFirst().site()).isEqualTo("Setup");
    }

    private static Result failure(Counterexample found) {
        return new Result.Unanswered("model", "job", Status.FAILED, "its own error", List.of(found, SHORT));
    }

    private static Counterexample deadlock(List<String> steps) {
        return new Counterexample(
                Counterexample.Kind.DEADLOCK,
                null,
                null,
                "C",
                steps.stream()
                        .map(name -> new Counterexample.Entry(0, List.of(name), null))
                        .toList(),
                null);
    }

    private static List<String> randomNames(int count) {
        SplittableRandom random = new SplittableRandom(1);
        return Stream.generate(() -> new String(random.ints(990, 0x4E00, 0x9FA0).toArray(), 0, 990))
                .limit(count)
                .toList();
    }
}
