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
    private static final MethodPolicy NEW_LINE = new MethodPolicy(true, false, Optional.empty());

    /** A task, the processor time that each method needs for it, and how many times as long that is as for its count. */
    private record Race(
            double states, long composeMillis, long searchMillis, double composeFactor, double searchFactor) {
        Race(double states, long composeMillis, long searchMillis) {
            this(states, composeMillis, searchMillis, 1, 1);
        }

        /** Returns the processor time of both methods until one has answered. */
        long cost(Optional<Forecast> forecast) {
            MethodPolicy policy = new MethodPolicy(true, searchFactor > 1, forecast);
            long composed = 0;
            long searched = 0;
            boolean resting = false;
            while (composed < composeMillis && searched < searchMillis) {
                double known = Math.min(1, composeFactor * composed / composeMillis);
                long counting = Math.min(searched, (long) (searchMillis / searchFactor));
                RaceStanding standing = new RaceStanding(
                        new Composing.Standing(
                                composed,
                                (long) (states * known),
                                known == 1 ? (long) (composeMillis / composeFactor) : 0,
                                (long) (known * composeMillis / composeFactor)),
                        searched,
                        counting,
                        (long) (states * searchFactor * counting / searchMillis));
                if (searched < policy.startMillis()) {
                    searched += SLICE_MILLIS;
                } else {
                    resting = !policy.mayCompose(standing, resting);
                    assertThat(!resting || policy.maySearch(standing, 1)).isTrue();
                    composed += resting ? 0 : SLICE_MILLIS;
                    searched += policy.maySearch(standing, 1) ? SLICE_MILLIS : 0;
                }
            }
            return composed + searched;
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

    @ParameterizedTest
    @CsvSource({
        "1e8, 4000, 100000, 4",
        "2e8, 10000, 200000, 8",
        "1.2e10, 600000, 30000000, 60",
        "4e7, 45000, 1500, 12",
        "1e9, 9000000, 150000, 100"
    })
    void soDoesOneThatCountsFarSoonerThanItJudges(
            double states, long composeMillis, long searchMillis, double composeFactor) {
        assertThat(new Race(states, composeMillis, searchMillis, composeFactor, 3).cost(Optional.empty()))
                .isLessThanOrEqualTo(Math.min(composeMillis, searchMillis) * 13 / 10 + 1_000);
    }

    @Test
    void aCompositionThatCountsAtOnceAndNeverEndsAtMostDoublesTheTime() {
        assertThat(new Race(1e9, NEVER, 150_000, NEVER / 1_000.0, 3).cost(Optional.empty()))
                .isLessThan(300_000);
    }

    @Test
    void aCompositionThatHasStalledFarAheadTakesEqualTurns() {
        Composing.Standing stalled = new Composing.Standing(100_000, 100_000_000_000L, 0, 5_000);
        RaceStanding searchIsOwed = new RaceStanding(stalled, 10_000, 10_000, 10_000_000);
        assertThat(NEW_LINE.mayCompose(searchIsOwed, false)).isFalse();
        assertThat(NEW_LINE.maySearch(searchIsOwed, 1)).isTrue();
        assertThat(NEW_LINE.mayCompose(new RaceStanding(stalled, 160_000, 160_000, 160_000_000), true))
                .isTrue();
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
        assertThat(new Race(1e6, 600_000, NEVER).cost(Optional.of(new Forecast(true, 500_000, 1))))
                .isLessThan(630_000);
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
        MethodPolicy policy = new MethodPolicy(true, false, Optional.of(new Forecast(true, 275_000, 1)));
        RaceStanding standing = standing(11_000, 0, false, 0, 0);
        assertThat(policy.compositionLeadsGroups(standing)).isFalse();
        assertThat(policy.maySearch(standing, 400)).isTrue();
        assertThat(policy.mayCompose(standing, false)).isTrue();
    }

    @Test
    void aGroupThatIsUnderWayIsNotStoppedForALateTrial() {
        MethodPolicy policy = new MethodPolicy(true, false, Optional.of(new Forecast(false, 100_000, 40)));
        RaceStanding farAhead = standing(2_000, 10_000_000_000L, false, 400_000, 1_000_000_000);
        assertThat(policy.compositionLeadsGroups(farAhead)).isFalse();
        assertThat(policy.maySearch(farAhead, 40)).isTrue();
        assertThat(policy.mayCompose(farAhead, false)).isTrue();
    }

    @Test
    void aGroupThatWinsOnlyByItsCoresLeavesALineComposed() {
        Forecast composed = new Forecast(true, 90_000, 1);
        MethodPolicy policy = new MethodPolicy(true, true, Optional.of(composed));
        assertThat(policy.cheaperThanWinner(standing(50_000, 1, true, 220_000, 1)))
                .contains(composed);
        assertThat(policy.cheaperThanWinner(standing(20_000, 1, true, 60_000, 1)))
                .isEmpty();
    }

    @Test
    void noSearchStartsJustBeforeACompositionEnds() {
        assertThat(NEW_LINE.maySearch(standing(4_000, 200_000_000, true, 0, 0), 1))
                .isFalse();
        assertThat(NEW_LINE.maySearch(standing(11_000, 200_000_000, true, 0, 0), 1))
                .isTrue();
    }

    @Test
    void aSearchIsTriedEvenBehindACompositionThatIsFarAhead() {
        assertThat(NEW_LINE.maySearch(standing(10_000, Long.MAX_VALUE, false, 0, 0), 1))
                .isTrue();
        assertThat(NEW_LINE.maySearch(standing(10_000, Long.MAX_VALUE, false, 1_000, 1), 1))
                .isFalse();
    }

    @Test
    void aForcedCompositionEndsAfterTwoMinutesUnlessItIsAheadOfExploration() {
        assertThat(MethodPolicy.allowsForced(new Composing.Standing(120_000, 1_000, 0, 0)))
                .isTrue();
        assertThat(MethodPolicy.allowsForced(new Composing.Standing(180_000, 1_000, 0, 0)))
                .isFalse();
        assertThat(MethodPolicy.allowsForced(new Composing.Standing(3_600_000, 60_000_000_000L, 0, 0)))
                .isTrue();
    }

    private static RaceStanding standing(
            long composedMillis, long states, boolean allKnown, long searchedMillis, long searchedStates) {
        return new RaceStanding(
                new Composing.Standing(composedMillis, states, allKnown ? 1_000 : 0, composedMillis),
                searchedMillis,
                searchedMillis,
                searchedStates);
    }
}
