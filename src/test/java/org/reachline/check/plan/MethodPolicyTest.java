package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the policy on made-up tasks, in which each method finds states at a steady speed. */
final class MethodPolicyTest {
    private static final long NEVER = 1_000_000_000_000L;
    private static final long SLICE_MILLIS = 10;

    /** A task, and the processor time that each method needs for it. */
    private record Race(double states, long composeMillis, long searchMillis) {
        /** Returns the processor time of both methods until one has answered. */
        long cost(Optional<Forecast> forecast) {
            MethodPolicy policy = MethodPolicy.first(true, forecast);
            long dropped = 0;
            long composed = 0;
            long searched = 0;
            while (composed < composeMillis && searched < searchMillis) {
                RaceStanding standing =
                        new RaceStanding(composed, (long) (states * composed / composeMillis), false, searched, (long)
                                (states * searched / searchMillis));
                if (searched < policy.startMillis()) {
                    searched += SLICE_MILLIS;
                } else if (policy.dropsComposition(standing)) {
                    policy = policy.next(standing);
                    dropped += composed;
                    composed = 0;
                } else {
                    assertThat(policy.mayCompose(standing, 1) || policy.maySearch(standing, 1))
                            .isTrue();
                    composed += policy.mayCompose(standing, 1) ? SLICE_MILLIS : 0;
                    searched += policy.maySearch(standing, 1) ? SLICE_MILLIS : 0;
                }
            }
            return dropped + composed + searched;
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1e5, 300, 1000",
        "1e6, 1000000000000, 4000",
        "1e8, 30000, 3000",
        "1e9, 1000000000000, 100000",
        "2e8, 6000, 70000",
        "1e8, 60000, 900000",
        "1e12, 5000, 1000000000000"
    })
    void aClearLoserCostsLittle(double states, long composeMillis, long searchMillis) {
        assertThat(new Race(states, composeMillis, searchMillis).cost(Optional.empty()))
                .isLessThanOrEqualTo(Math.min(composeMillis, searchMillis) * 13 / 10 + 1_000);
    }

    @Test
    void aCompositionThatHasLedIsKeptWithHalfTheLead() {
        MethodPolicy policy = MethodPolicy.first(true, Optional.empty());

        assertThat(policy.dropsComposition(withLead(3, 2_500))).isTrue();
        assertThat(policy.dropsComposition(withLead(3, 20_000))).isFalse();
        assertThat(policy.dropsComposition(withLead(2, 20_000))).isTrue();
    }

    @Test
    void aNearMissSoonGetsOneMoreTrialWithASearchForItsOrder() {
        MethodPolicy first = MethodPolicy.first(true, Optional.empty());
        RaceStanding nearMiss = withLead(2, 2_500);

        assertThat(first.seeksOrder()).isFalse();
        assertThat(first.next(nearMiss)).isEqualTo(new MethodPolicy(true, nearMiss.searchedMillis(), 0, 2_500, true));
        assertThat(first.next(nearMiss).next(nearMiss).startMillis()).isGreaterThan(3 * nearMiss.searchedMillis());
        assertThat(first.next(withLead(1, 2_500)).startMillis()).isGreaterThan(3 * nearMiss.searchedMillis());
    }

    private static RaceStanding withLead(int factor, long composedMillis) {
        return new RaceStanding(composedMillis, factor * composedMillis * 20_000, false, 30_000, 30_000 * 20_000);
    }

    @Test
    void aLineThatWasSearchedIsOnlySearched() {
        assertThat(new Race(1e8, 30_000, 3_000).cost(Optional.of(new Forecast(false, 1_500, 20))))
                .isEqualTo(3_000);
    }

    @Test
    void aLineThatWasComposedIsComposedThoughItShowsFewStates() {
        assertThat(new Race(1e6, 6_000, 20_000).cost(Optional.of(new Forecast(true, 5_000, 1))))
                .isEqualTo(6_000);
    }

    @Test
    void aWrongForecastCostsABoundedTime() {
        assertThat(new Race(1e12, 5_000, NEVER).cost(Optional.of(new Forecast(false, 2_000, 20))))
                .isLessThan(15_000);
        assertThat(new Race(1e8, NEVER, 3_000).cost(Optional.of(new Forecast(true, 2_000, 1))))
                .isLessThan(13_000);
    }

    @Test
    void noForecastKeepsAGroupIdleForLong() {
        MethodPolicy policy = MethodPolicy.first(true, Optional.of(new Forecast(true, 275_000, 1)));
        RaceStanding standing = new RaceStanding(11_000, 0, false, 0, 0);

        assertThat(policy.compositionLeadsGroups(standing)).isFalse();
        assertThat(policy.maySearch(standing, 400)).isTrue();
        assertThat(policy.mayCompose(standing, 400)).isTrue();
    }

    @Test
    void aGroupThatIsUnderWayIsNotStoppedForALateTrial() {
        MethodPolicy policy = MethodPolicy.first(true, Optional.of(new Forecast(false, 100_000, 40)));
        RaceStanding farAhead = new RaceStanding(2_000, 10_000_000_000L, false, 400_000, 1_000_000_000);

        assertThat(policy.compositionLeadsGroups(farAhead)).isFalse();
        assertThat(policy.maySearch(farAhead, 40)).isTrue();
        assertThat(policy.mayCompose(farAhead, 40)).isTrue();
    }

    @Test
    void noSearchStartsJustBeforeACompositionEnds() {
        MethodPolicy policy = MethodPolicy.first(true, Optional.empty());

        assertThat(policy.maySearch(new RaceStanding(4_000, 200_000_000, true, 0, 0), 1))
                .isFalse();
        assertThat(policy.maySearch(new RaceStanding(6_000, 200_000_000, true, 0, 0), 1))
                .isTrue();
    }

    @Test
    void aSearchIsTriedEvenBehindACompositionThatIsFarAhead() {
        MethodPolicy policy = MethodPolicy.first(true, Optional.empty());

        assertThat(policy.maySearch(new RaceStanding(10_000, Long.MAX_VALUE, false, 0, 0), 1))
                .isTrue();
        assertThat(policy.maySearch(new RaceStanding(10_000, Long.MAX_VALUE, false, 1_000, 1), 1))
                .isFalse();
    }
}
