package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.DecidedConfiguration;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.RevisionComparison.Verdict;
import org.reachline.check.Status;
import org.reachline.model.task.CheckOptions;
import org.reachline.semantics.warning.Warning;
import org.reachline.testing.Models;

/** The gate takes results without counts, and is unsure wherever one of them leaves a fact open that it needs. */
final class DecidedResultsTest extends WithGate {
    private static final String OLD = """
            module Gripper { input condition worn  place idle = 1, trying
              transition ask : idle[1, 1] -> trying  transition grip : trying[1, 2] -> idle
              transition rattle : idle -> idle when worn
              fair grip  property grips : trying leads to idle }
            configuration A { instance gripper : Gripper }  configuration B extends A { }
            switch go : A -> B when gripper.idle  initial A
            """;

    private static final String SLOWER = OLD.replace("trying[1, 2]", "trying[1, 3]");

    @Test
    void aDecidedRevisionPassesAndItsBoundsHaveNotGrown() {
        RevisionComparison against = compare(SLOWER, true, List.of());

        assertThat(against.verdict(Status.DECIDED)).isEqualTo(Verdict.NOTHING_NEW);
        assertThat(against.grown()).isEmpty();
    }

    @Test
    void aPropertyWithoutABoundIsJudgedAgainWithoutFairness() {
        String retrying = OLD.replace("fair grip", "anytime transition slip : trying[1, 2] -> trying  fair grip");

        assertThat(compare(retrying, true, List.of()).weakened())
                .containsExactly("property gripper.grips newly needs 'fair' or 'rare' in A and B");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            vacuous_property | it is undecided whether property gripper.grips is newly vacuous in A and B
            zero_time_cycle  | it is undecided whether there is a new cycle that takes no time in A and B
            never_fires      |
            """)
    void anUnjudgedWarningIsUnsureIfTheGateNeedsIt(String kind, String told) {
        assertThat(compare(SLOWER, true, List.of(kind)).weakened())
                .isEqualTo(Stream.ofNullable(told).toList());
    }

    @Test
    void aModeThatMayNoLongerBeEnteredIsUnsure() {
        assertThat(compare(SLOWER, null, List.of()).weakened())
                .containsExactly("it is undecided whether anything is checked in B");
    }

    /** A count that meets its time limit while it judges is complete, with the verdicts of proofs. */
    @Test
    void aProofInACompleteResultHasMeasuredNothing() {
        Result proved = withoutTimes((Result.Complete) gate.check(SLOWER));

        RevisionComparison against = RevisionComparer.add(
                        proved,
                        gate.check(OLD),
                        Models.sources(SLOWER).withAgainst(Models.sources(OLD)),
                        CheckOptions.DEFAULT,
                        gate::check,
                        Runnable::run)
                .join()
                .against();

        assertThat(against.grown()).isEmpty();
        assertThat(against.weakened()).isEmpty();
        assertThat(new ListedWarnings(proved, Warning.Kind.ZERO_TIME_CYCLE, false).about(null, "A"))
                .isEmpty();
    }

    @Test
    void aShortestTimeThatTheVerdictsLackIsCounted() {
        String old = OLD.replace("idle -> idle when worn", "idle -> idle")
                .replace("property grips : trying leads to idle", "");
        String revised = old.replace("trying[1, 2]", "trying[1, 3]");

        Result result = RevisionComparer.add(
                        gate.check(revised),
                        gate.check(old),
                        Models.sources(revised).withAgainst(Models.sources(old)),
                        CheckOptions.DEFAULT.withVerdictsOnly(true),
                        (model, options) -> gate.check(model, options.withVerdictsOnly(false))
                                .thenApply(counted ->
                                        options.verdictsOnly() ? withoutTimes((Result.Complete) counted) : counted),
                        Runnable::run)
                .join();

        assertThat(result.against().weakened()).isEmpty();
    }

    private static Result withoutTimes(Result.Complete whole) {
        return whole.with(
                whole.properties().stream().map(one -> proved(one, null, null)).toList(), List.of(), null);
    }

    private static PropertyResult proved(PropertyResult one, @Nullable BigInteger most, @Nullable BigInteger least) {
        return new PropertyResult(
                one.name(),
                one.holds(),
                null,
                null,
                null,
                one.configuration(),
                null,
                null,
                null,
                List.of(),
                most,
                least,
                "a test",
                null);
    }

    /** The revision's result and those of all further checks are decided ones. */
    private RevisionComparison compare(String revised, @Nullable Boolean entersB, List<String> unjudged) {
        return RevisionComparer.add(
                        decided(gate.check(revised), entersB, unjudged),
                        gate.check(OLD),
                        Models.sources(revised).withAgainst(Models.sources(OLD)),
                        CheckOptions.DEFAULT,
                        (model, options) ->
                                gate.check(model, options).thenApply(result -> decided(result, entersB, unjudged)),
                        Runnable::run)
                .join()
                .against();
    }

    private static Result decided(Result counted, @Nullable Boolean entersB, List<String> unjudged) {
        Result.Complete whole = (Result.Complete) counted;
        List<DecidedConfiguration> rows = whole.configurations().stream()
                .map(row -> new DecidedConfiguration(
                        row.name(),
                        null,
                        null,
                        row.name().equals("B") ? entersB : Boolean.TRUE,
                        false,
                        false,
                        List.of(),
                        List.of(),
                        List.of(),
                        row.reuse()))
                .toList();
        List<PropertyResult> bounded = whole.properties().stream()
                .map(one -> proved(one, one.value(), one.least()))
                .toList();
        return new Result.Decided(
                "model",
                "job",
                false,
                rows,
                bounded,
                List.of(),
                List.of(),
                unjudged,
                whole.work(),
                null,
                null,
                Map.of(),
                Map.of(),
                null);
    }
}
