package org.reachline.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Result;
import org.reachline.check.Source;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

/** Edits after which a check repeats work that an earlier one has done. */
final class ReuseLimitsTest {
    private static final long AMPLE_BYTES = 1 << 28;
    private static final CheckOptions KEEPING_AN_EXPLORED_GRAPH =
            new CheckOptions(true, CheckOptions.Method.EXPLORE, 0, Long.MAX_VALUE, false, 5_000, 0, true);
    private static final CheckOptions KEEPING_A_COMPOSED_GRAPH =
            new CheckOptions(true, CheckOptions.Method.COMPOSE, 0, Long.MAX_VALUE, false, 5_000, 0, true);

    /** It gathers more tokens than composition allows, so its tasks are left to the search. */
    private static final String HOPPER = """
            module Hopper { place sack = 1, scoops, grains
              transition open : sack -> 3000 * scoops  transition pour : scoops -> 3000 * grains }
            """;

    private static final String COMPOSED_SHIFTS = """
            module Station(time) { place idle = 1, busy, broken
              transition start : idle[1, 3] -> busy  transition finish : busy[time, time + 2] -> idle
              anytime transition fail : busy[1, 2] -> broken  transition mend : broken[4, 5] -> idle }
            configuration Night { instance a : Station(3)  instance b : Station(5)  instance c : Station(7) }
            configuration Day extends Night { instance d : Station(2) }
            initial Day  switch dusk : Day -> Night when a.idle and b.idle  switch dawn : Night -> Day when a.idle
            """;

    private static final String RESPONSE_TO_A_STEP = "property mended : c.fail leads to c.mend within 20";

    @TempDir
    Path folder;

    @Test
    void anEditToATimerOfOneProductCountsOnlyThatProductAgain() {
        check("warm", twoProducts(3), KEEPING_A_COMPOSED_GRAPH, AMPLE_BYTES);

        Result.Complete warm = check("warm", twoProducts(4), CheckOptions.DEFAULT, AMPLE_BYTES);
        Result.Complete cold = check("cold", twoProducts(4), CheckOptions.DEFAULT, AMPLE_BYTES);

        assertThat(warm.states()).isEqualTo(cold.states());
        assertThat(warm.edges()).isEqualTo(cold.edges());
        assertThat(warm.configurations())
                .filteredOn(mode -> mode.reuse().source() == Source.STORED)
                .extracting(ConfigurationResult::name)
                .containsExactlyInAnyOrder("Change", "Bus");
    }

    @Test
    void unchangedModulesSaveMostWorkAfterAnEditToATimer() {
        String line = """
                module Order { place todo = 20, done  anytime transition make : todo -> done }
                module Lamp(time) { place lit = 1, dark  anytime transition dim : lit[1, time] -> dark }
                configuration C { instance a : Order  instance b : Order  instance c : Order  instance lamp : Lamp(%d) }
                allow no_standstill
                """;
        check("warm", line.formatted(3), CheckOptions.DEFAULT, AMPLE_BYTES);

        long warm = statesExplored("warm", line.formatted(4));
        long cold = statesExplored("cold", line.formatted(4));

        assertThat(warm).as("states explored with a warm store").isLessThan(cold / 2);
    }

    @Test
    void aSearchInMemoryKeepsItsGraph() {
        assertThat(statesExploredForANewInvariant(AMPLE_BYTES)).isZero();
    }

    @Test
    @KnownIssue(because = "no graph is made of states on disk", failsWith = "states explored again")
    void aSearchOnDiskKeepsItsGraph() {
        assertThat(statesExploredForANewInvariant(2 << 20))
                .as("states explored again")
                .isZero();
    }

    @Test
    void aNewResponseAcrossSwitchesIsJudgedOnTheKeptGraph() {
        String shifts = HOPPER + """
                module Station { place idle = 1, broken
                  anytime transition fail : idle[1, 2] -> broken  transition mend : broken[4, 5] -> idle }
                configuration Day { instance a : Station  instance b : Station  instance h : Hopper }
                configuration Night { instance a : Station  instance h : Hopper }
                initial Day  switch dusk : Day -> Night  switch dawn : Night -> Day when a.idle
                """;
        check("data", shifts, KEEPING_AN_EXPLORED_GRAPH, AMPLE_BYTES);

        assertThat(statesExplored("data", shifts + "property mended : a.fail leads to a.mend within 20"))
                .as("states explored again")
                .isZero();
    }

    @Test
    void aNewResponseToAStepExploresNoStationOfAComposedModelAgain() {
        Result.Complete first = check("warm", COMPOSED_SHIFTS, KEEPING_A_COMPOSED_GRAPH, AMPLE_BYTES);

        Result.Complete warm =
                check("warm", COMPOSED_SHIFTS + RESPONSE_TO_A_STEP, KEEPING_A_COMPOSED_GRAPH, AMPLE_BYTES);
        Result.Complete cold =
                check("cold", COMPOSED_SHIFTS + RESPONSE_TO_A_STEP, KEEPING_AN_EXPLORED_GRAPH, AMPLE_BYTES);

        assertThat(warm.work().exploredStates()).isLessThan(first.work().exploredStates() / 10);
        assertThat(warm.properties())
                .anyMatch(property -> property.name().equals("mended"))
                .usingRecursiveFieldByFieldElementComparatorOnFields("name", "holds", "value")
                .isEqualTo(cold.properties());
    }

    @Test
    @KnownIssue(because = "a step needs a watcher beside the kept net", failsWith = "states explored again")
    void aNewResponseToAStepIsJudgedOnTheKeptComposition() {
        check("data", COMPOSED_SHIFTS, KEEPING_A_COMPOSED_GRAPH, AMPLE_BYTES);

        assertThat(statesExplored("data", COMPOSED_SHIFTS + RESPONSE_TO_A_STEP))
                .as("states explored again")
                .isZero();
    }

    @Test
    @KnownIssue(
            because = "a graph does not tell which of its entries reach a state",
            failsWith = "states explored again")
    void aWaitFromOneOfSeveralEntriesIsJudgedOnTheKeptGraph() {
        String shifts = HOPPER + """
                module Station { place idle = 1, broken
                  anytime transition fail : idle[1, 2] -> broken  transition mend : broken[4, 5] -> idle }
                configuration Day { instance a : Station  instance b : Station  instance h : Hopper }
                configuration Night { instance a : Station  instance h : Hopper }
                configuration Setup { instance c : Station  instance h : Hopper }  initial Setup
                switch early : Setup -> Day  switch late : Setup -> Night  switch dusk : Day -> Night keep a
                """;
        check("data", shifts, KEEPING_AN_EXPLORED_GRAPH, AMPLE_BYTES);

        assertThat(statesExplored("data", shifts + "property next : c.broken leads to c.idle or a.broken within 20"))
                .as("states explored again")
                .isZero();
    }

    /** Each product leads to the other, and has far too many states to be explored. */
    private static String twoProducts(int vanTime) {
        return """
                module Tool { place sharp = 1, worn  transition wear : sharp[2, 5] -> worn }
                module Station(time) { input condition blocked  output condition full = busy  place idle = 1, busy
                  transition start : idle[1, 3] -> busy when not blocked  transition finish : busy[time, 5] -> idle }
                configuration Change { instance tool : Tool }
                configuration Bus { instance tool : Tool  for k in 1..12 { instance s[k] : Station(2) }
                  for k in 2..12 { connect s[k].full -> s[k - 1].blocked } }
                configuration Van extends Bus { instance s[1] : Station(%d) }
                initial Change
                switch bus : Change -> Bus keep tool  switch busDone : Bus -> Change keep tool
                switch van : Change -> Van keep tool  switch vanDone : Van -> Change keep tool
                """.formatted(vanTime);
    }

    private long statesExploredForANewInvariant(long firstMemoryBytes) {
        String counters = """
                module M { place a = 60, b = 60, c = 60, d, e, f
                  anytime transition x : a -> d  anytime transition y : b -> e  anytime transition z : c -> f }
                configuration C { instance m : M  %s }
                allow no_standstill
                """;
        check("data", counters.formatted(""), KEEPING_AN_EXPLORED_GRAPH, firstMemoryBytes);
        return statesExplored("data", counters.formatted("invariant few : m.d < 61"));
    }

    private long statesExplored(String data, String text) {
        return check(data, text, CheckOptions.DEFAULT, AMPLE_BYTES).work().exploredStates();
    }

    private Result.Complete check(String data, String text, CheckOptions options, long memoryBytes) {
        try (LocalChecker checker = new LocalChecker(folder.resolve(data), 1, memoryBytes)) {
            return (Result.Complete) checker.check("model", () -> ModelReader.parse(Models.sources(text)), options)
                    .result()
                    .join();
        }
    }
}
