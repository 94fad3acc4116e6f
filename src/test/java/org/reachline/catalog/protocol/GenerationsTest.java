package org.reachline.catalog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.testing.MemoryNetwork.peer;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class GenerationsTest {
    private static final Instant NOW = Instant.parse("2027-01-08T00:00:00Z");
    private static final long TERM = NOW.getEpochSecond();

    @Test
    void aLaterOneRanksHigherWhateverItsTerms() {
        assertThat(Generations.after(List.of(), NOW.plusSeconds(1)))
                .isGreaterThan(Generations.after(List.of(TERM + 1_000_000), NOW));
    }

    @Test
    @ExpectedToFail(value = "they have only their clocks in common", withExceptions = AssertionError.class)
    void aLaterOneRanksHigherThoughItsClockIsBehindAndItKnowsNothingOfTheFirst() {
        long first = Generations.after(List.of(TERM), NOW);

        assertThat(Generations.after(List.of(TERM), NOW.minusSeconds(3600))).isGreaterThan(first);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1970-01-01T00:00:00Z", "2027-01-07T00:00:00Z", "2200-01-01T00:00:00Z"})
    void aWrongClockRanksNoneBelowWhatIsKnown(Instant wrong) {
        long first = Generations.after(List.of(TERM), NOW);

        long second = Generations.after(List.of(first, TERM + 5000), wrong);
        long third = Generations.after(List.of(second), NOW);

        assertThat(List.of(first, second, third)).isSorted();
        assertThat(List.of(first, second, third))
                .map(Generations::firstTerm)
                .containsExactly(TERM + 1000, TERM + 6000, TERM + 7000);
    }

    @Test
    void thoseOfEarlierReleasesRankAmongTheOthersByTheirSeconds() {
        long ours = Generations.after(List.of(TERM + 5000), NOW);

        assertThat(List.of(
                        0L,
                        Group.FIRST_GENERATION,
                        TERM + 999,
                        ours,
                        TERM + 1001,
                        Generations.after(List.of(), NOW.plusSeconds(2))))
                .isSortedAccordingTo(Generations::compare);
    }

    @Test
    @ExpectedToFail(value = "each of them looks up to 1,000 s later", withExceptions = AssertionError.class)
    void aLaterOneRanksAboveTwoInQuickSuccessionByAnEarlierRelease() {
        long ours = Generations.after(List.of(TERM), NOW.plusSeconds(60));

        assertThat(Generations.compare(ours, TERM + 2000)).isPositive();
    }

    @Test
    void twoOfOneSecondAndTermStillHaveAnOrder() {
        assertThat(Generations.compare(Generations.after(List.of(TERM), NOW), TERM + 1000))
                .isPositive();
    }

    @Test
    void oneOfAnEarlierReleaseIsItsOwnFirstTerm() {
        assertThat(new Group(TERM, List.of(peer("a"))).start()).isEqualTo(new Position(TERM, 1));
    }
}
