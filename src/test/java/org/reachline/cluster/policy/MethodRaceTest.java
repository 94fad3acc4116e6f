package org.reachline.cluster.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.RunRole;
import org.reachline.check.plan.Forecast;
import org.reachline.check.plan.RaceTerms;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.Progress;

/** Runs races on made-up tasks, in which each method finds states at a steady speed. */
final class MethodRaceTest {
    private static final long NEVER = 1_000_000_000_000L;
    private static final long SLICE_MILLIS = 10;
    private static final int SEARCH = RunRole.SEARCH.lane();
    private static final int COMPOSITION = RunRole.COMPOSITION.lane();

    /** A task, the processor time that each method needs for it, and how many times as long that is as for its count. */
    private record Race(
            double states, long composeMillis, long searchMillis, double composeFactor, double searchFactor) {
        Race(double states, long composeMillis, long searchMillis) {
            this(states, composeMillis, searchMillis, 1, 1);
        }

        /** Returns the processor time of both methods until one has answered, if no core is idle. */
        long cost(Forecast forecast) {
            MethodRace race = new MethodRace(new RaceTerms(true, searchFactor > 1 ? 1 : 0, forecast), Long.MAX_VALUE);
            long composed = 0;
            long searched = 0;
            long cost = 0;
            while (composed < composeMillis && searched < searchMillis) {
                List<Entitlement> lanes = race.decide(Set.of(), 0);
                long composing = lanes.get(COMPOSITION) == Entitlement.DUE ? SLICE_MILLIS : 0;
                long searching = lanes.get(SEARCH) == Entitlement.DUE ? SLICE_MILLIS : 0;
                assertThat(composing + searching).isPositive();
                cost += composing + searching;
                composed = composing > 0 ? composed + composing : 0;
                searched += searching;
                double known = Math.min(1, composeFactor * composed / composeMillis);
                double found = Math.min(1, searchFactor * searched / searchMillis);
                race.observe(
                        new Progress(
                                (long) (states * found),
                                1,
                                found < 1 ? Progress.Phase.SEARCHING : Progress.Phase.JUDGING,
                                searched,
                                1,
                                0),
                        searching > 0 ? 1 : 0,
                        composing > 0 ? composition(composed, (long) (states * known), known == 1) : Optional.empty(),
                        0,
                        SLICE_MILLIS);
            }
            return cost;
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
        assertThat(new Race(states, composeMillis, searchMillis).cost(null))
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
        assertThat(new Race(states, composeMillis, searchMillis, composeFactor, 3).cost(null))
                .isLessThanOrEqualTo(Math.min(composeMillis, searchMillis) * 13 / 10 + 1_000);
    }

    @Test
    void aCompositionThatCountsAtOnceAndNeverEndsAtMostDoublesTheTime() {
        assertThat(new Race(1e9, NEVER, 150_000, NEVER / 1_000.0, 3).cost(null)).isLessThan(300_000);
    }

    @Test
    void aCompositionThatShowedNothingInAColdProcessSoonHasAnotherTrial() {
        MethodRace race = new MethodRace(new RaceTerms(true, 1, null), Long.MAX_VALUE);
        race.decide(Set.of(), 0);
        race.observe(Progress.NONE, 0, composition(800, 0, false), 0, 800);
        race.observe(Progress.NONE, 0, composition(1_650, 25, false), 0, 850);
        long searched = 0;
        while (race.decide(Set.of(), 0).get(COMPOSITION) != Entitlement.DUE) {
            searched += 100;
            race.observe(
                    new Progress(1_000 * searched, 1, Progress.Phase.SEARCHING, searched, 1, 0),
                    1,
                    Optional.empty(),
                    0,
                    100);
        }

        assertThat(searched).isBetween(1_000L, 10_000L);
    }

    @ParameterizedTest
    @CsvSource({"100, 450, NONE", "550, 450, DUE", "550, 600, NONE"})
    void aCompositionMayCountForAsLongAsItHasPrepared(long preparedMillis, long countedMillis, Entitlement expected) {
        MethodRace race = race(null);
        race.observe(Progress.NONE, 0, composition(preparedMillis, 0, false), 0, preparedMillis);

        race.observe(Progress.NONE, 0, composition(preparedMillis + countedMillis, 680, false), 0, countedMillis);

        assertThat(race.decide(Set.of(), 0).get(COMPOSITION)).isEqualTo(expected);
    }

    @Test
    void aLineThatWasSearchedIsOnlySearched() {
        assertThat(new Race(1e8, 30_000, 3_000).cost(new Forecast(false, 1_500, 20)))
                .isEqualTo(3_000);
    }

    @Test
    void aLineThatWasSearchedForLongStakesALittleOnComposition() {
        Forecast searched = new Forecast(false, 1_000_000, 100);

        assertThat(new Race(5e9, NEVER, 1_000_000).cost(searched)).isLessThan(1_050_000);
        assertThat(new Race(5e10, 40_000, 10_000_000).cost(searched)).isLessThan(100_000);
    }

    @Test
    void aLineThatWasComposedIsComposedThoughItShowsFewStates() {
        assertThat(new Race(1e6, 6_000, 20_000).cost(new Forecast(true, 5_000, 1)))
                .isEqualTo(6_000);
        assertThat(new Race(1e6, 600_000, NEVER).cost(new Forecast(true, 500_000, 1)))
                .isLessThan(630_000);
    }

    @Test
    void aWrongForecastCostsABoundedTime() {
        assertThat(new Race(1e12, 5_000, NEVER).cost(new Forecast(false, 2_000, 20)))
                .isLessThan(15_000);
        assertThat(new Race(1e8, NEVER, 3_000).cost(new Forecast(true, 2_000, 1)))
                .isLessThan(13_000);
    }

    @Test
    void aCompositionThatHasStalledFarAheadGoesOnBesideTheSearch() {
        MethodRace race = race(null);
        race.observe(Progress.NONE, 0, composition(5_000, 100_000_000_000L, false), 0, 0);
        assertThat(race.decide(Set.of(), 0)).startsWith(Entitlement.NONE, Entitlement.DUE);

        race.observe(search(20_000, 20_000_000), 0, composition(100_000, 100_000_000_000L, false), 0, 0);
        assertThat(race.decide(Set.of(), 0)).startsWith(Entitlement.DUE, Entitlement.DUE);
    }

    @Test
    void noForecastKeepsAGroupIdleForLong() {
        MethodRace race = race(new Forecast(true, 275_000, 1));
        race.observe(Progress.NONE, 0, composition(11_000, 0, false), 7, 11_000);

        assertThat(race.decide(Set.of(), 7)).startsWith(Entitlement.IDLE_CORES, Entitlement.DUE);
    }

    @Test
    void aGroupThatIsUnderWayIsNotStoppedForALateTrial() {
        MethodRace race = race(new Forecast(false, 100_000, 40));
        race.observe(search(400_000, 1_000_000_000), 40, composition(2_000, 10_000_000_000L, false), 0, 0);

        assertThat(race.decide(Set.of(), 0)).startsWith(Entitlement.DUE, Entitlement.DUE);
    }

    @ParameterizedTest
    @CsvSource({"4, NONE", "8, DUE"})
    void aLargeGroupSparesACoreForACompositionThatIsBehind(int cores, Entitlement expected) {
        MethodRace race = race(null);
        race.observe(search(10_000, 1_000_000_000), cores, composition(5_000, 1, false), 0, 0);

        assertThat(race.decide(Set.of(MethodRace.Circumstance.SEARCH_IS_SPREAD), 0))
                .startsWith(Entitlement.DUE, expected);
    }

    @Test
    void aCompositionOnAGroupsSpareCoreStopsTheGroupOnlyOnceItShowsMoreThanBefore() {
        Set<MethodRace.Circumstance> spread = Set.of(MethodRace.Circumstance.SEARCH_IS_SPREAD);
        Progress searched = search(3_000, 15_000_000);
        MethodRace race = race(null);
        race.observe(searched, 0, composition(900, 3_000_000, false), 0, 0);
        assertThat(race.decide(Set.of(), 0)).startsWith(Entitlement.DUE, Entitlement.NONE);
        race.observe(searched, 16, Optional.empty(), 0, 0);
        assertThat(race.decide(spread, 0)).startsWith(Entitlement.DUE, Entitlement.DUE);

        race.observe(searched, 16, composition(100, 1_000, false), 0, 0);
        assertThat(race.decide(spread, 0)).startsWith(Entitlement.DUE, Entitlement.DUE);

        race.observe(searched, 16, composition(1_500, 100_000_000_000L, false), 0, 0);
        assertThat(race.decide(spread, 0)).startsWith(Entitlement.NONE, Entitlement.DUE);
    }

    @ParameterizedTest
    @CsvSource({"false, 1500, DUE", "false, 2500, NONE", "true, 1500, NONE"})
    void onlyAPlainNetIsComposedForAWhileThoughItShowsFewStates(boolean timed, long millis, Entitlement expected) {
        MethodRace race = new MethodRace(new RaceTerms(timed, 0, null), Long.MAX_VALUE);

        race.observe(search(1_000, 10_000_000), 1, composition(millis, 25_000, false), 0, 0);

        assertThat(race.decide(Set.of(), 0)).startsWith(Entitlement.DUE, expected);
    }

    @Test
    void aSearchThatHasLoadedAPartOfItsCheckpointIsNotTakenForSlow() {
        MethodRace race = race(null);
        race.observe(search(3_000, 60_000_000), 0, composition(900, 30_000_000, false), 0, 0);
        assertThat(race.decide(Set.of(), 0)).startsWith(Entitlement.DUE, Entitlement.NONE);

        race.observe(new Progress(500_000, 1, Progress.Phase.RESTORING, 3_100, 1, 0), 1, Optional.empty(), 0, 0);

        assertThat(race.decide(Set.of(), 0)).startsWith(Entitlement.DUE, Entitlement.NONE);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3_600_000})
    void aSearchThatReportsNothingHoldsNoCompositionBack(long forecastMillis) {
        MethodRace race = race(new Forecast(false, forecastMillis, 1));
        assertThat(race.decide(Set.of(), 0)).startsWith(Entitlement.DUE, Entitlement.NONE);

        race.observe(Progress.NONE, 1, Optional.empty(), 0, 10_000);
        assertThat(race.decide(Set.of(), 0).get(COMPOSITION)).isEqualTo(Entitlement.DUE);
    }

    @Test
    void withRoomForOneACompositionHasItsLastChanceAloneAndTheSearchGoesOnAfterIt() {
        Set<MethodRace.Circumstance> cramped =
                Set.of(MethodRace.Circumstance.SEARCH_LACKS_ROOM, MethodRace.Circumstance.ROOM_FOR_ONE);
        MethodRace race = race(new Forecast(false, 50_000, 40));
        List<List<Entitlement>> turns = new ArrayList<>();
        BiConsumer<Integer, Optional<Progress>> look = (searchCores, composition) -> {
            race.observe(search(5_000, 1_000), searchCores, composition, 400, 0);
            turns.add(race.decide(cramped, 400).subList(0, 2));
        };

        look.accept(1, Optional.empty());
        look.accept(0, Optional.empty());
        look.accept(0, composition(21_000, 1, false));
        look.accept(0, Optional.empty());

        assertThat(turns).hasToString("[[NONE, NONE], [NONE, DUE], [NONE, NONE], [DUE, NONE]]");
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "7, 0", "20, 1", "400, 1"})
    void aSearchBecomesALongShotOnceEnoughProcessorTimeHasGoneUnused(int idleCores, int longShots) {
        MethodRace race = race(new Forecast(true, 50_000, 1));
        race.observe(search(2_000, 1_000), 0, composition(60_000, 100_000_000_000L, true), idleCores, 60_000);

        assertThat(race.decide(Set.of(), idleCores))
                .filteredOn(Entitlement.ONE_IDLE_CORE::equals)
                .hasSize(longShots);
    }

    @ParameterizedTest
    @CsvSource({
        "19000, true, 10, 0",
        "21000, true, 10, 7",
        "21000, true, 3, 2",
        "21000, true, 1, 0",
        "13000, false, 10, 0",
        "17000, false, 0, 3"
    })
    void furtherCompositionsHelpWithALongCountAndWithProperties(long millis, boolean judging, int claims, int helpers) {
        MethodRace race = new MethodRace(new RaceTerms(true, claims, new Forecast(true, 50_000, 1)), Long.MAX_VALUE);
        Optional<Progress> first = composition(millis, 100_000_000_000L, judging)
                .map(progress -> progress.withJudging(judging ? new ClaimAtHand(1, claims, null) : null));
        race.observe(search(0, 0), 0, first, 8, millis);

        assertThat(race.decide(Set.of(), 8).subList(COMPOSITION + 1, RunRole.LANES))
                .filteredOn(Entitlement.ONE_IDLE_CORE::equals)
                .hasSize(helpers);
    }

    @ParameterizedTest
    @CsvSource({"100000000000, IDLE_CORES", "200000000000, DUE"})
    void aCompositionThatShowsAsManyStatesAsTheSearchMayHaveHasNotStalled(long maxStates, Entitlement search) {
        MethodRace race = new MethodRace(new RaceTerms(true, 0, null), maxStates);
        Progress searched = search(20_000, 400_000_000);
        race.observe(searched, 0, composition(12_000, 100_000_000_000L, false), 0, 12_000);

        race.observe(searched, 0, composition(100_000, 100_000_000_000L, false), 0, 88_000);

        assertThat(race.decide(Set.of(), 0)).startsWith(search, Entitlement.DUE);
    }

    @Test
    void furtherCompositionsGoOnWhenTheFirstStalls() {
        MethodRace race = new MethodRace(new RaceTerms(true, 0, null), Long.MAX_VALUE);
        race.observe(search(0, 0), 0, composition(17_000, 100_000_000_000L, false), 8, 17_000);
        List<Entitlement> before = race.decide(Set.of(), 8).subList(COMPOSITION + 1, RunRole.LANES);

        race.observe(search(0, 0), 0, composition(100_000, 100_000_000_000L, false), 8, 83_000);

        assertThat(race.decide(Set.of(), 8).subList(COMPOSITION + 1, RunRole.LANES))
                .contains(Entitlement.ONE_IDLE_CORE)
                .isEqualTo(before);
    }

    @ParameterizedTest
    @CsvSource({"50000, 220000, true, 90000", "25000, 60000, false, 60000", "2000, 60000, true, 2001"})
    void theLessonIsTheCheaperMethodThoughAGroupOutranIt(
            long composedMillis, long searchedMillis, boolean composed, long millis) {
        MethodRace race = race(new Forecast(true, 90_000, 1));
        race.observe(search(searchedMillis, 1), 1, composition(composedMillis, 1, true), 0, 0);

        assertThat(race.lesson(new Forecast(false, searchedMillis, 1))).isEqualTo(new Forecast(composed, millis, 1));
    }

    private static MethodRace race(Forecast forecast) {
        return new MethodRace(new RaceTerms(true, 10, forecast), Long.MAX_VALUE);
    }

    private static Progress search(long millis, long states) {
        return new Progress(states, 1, Progress.Phase.SEARCHING, millis, 1, 0);
    }

    private static Optional<Progress> composition(long millis, long states, boolean allKnown) {
        return Optional.of(new Progress(states, allKnown ? 0 : 1, Progress.Phase.COMPOSING, millis, 1, 0));
    }
}
