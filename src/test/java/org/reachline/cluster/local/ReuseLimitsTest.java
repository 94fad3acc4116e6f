package org.reachline.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

/** Edits after which a check repeats work that an earlier one has done. */
final class ReuseLimitsTest {
    private static final long AMPLE_BYTES = 1 << 28;
    private static final CheckOptions KEEPING_AN_EXPLORED_GRAPH =
            new CheckOptions(true, CheckOptions.Method.EXPLORE, 0, Long.MAX_VALUE, false, 5_000, 0, true);

    @TempDir
    Path folder;

    /** Composition declines the lamp, so the states that are explored measure all work. */
    @Test
    @KnownIssue(because = "the edited configuration is explored whole", failsWith = "states explored with a warm store")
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
        String shifts = """
                module Station { place idle = 1, broken
                  anytime transition fail : idle[1, 2] -> broken  transition mend : broken[4, 5] -> idle }
                configuration Day { instance a : Station  instance b : Station }  configuration Night { instance a : Station }
                initial Day  switch dusk : Day -> Night  switch dawn : Night -> Day when a.idle
                """;
        check("data", shifts, KEEPING_AN_EXPLORED_GRAPH, AMPLE_BYTES);

        assertThat(statesExplored("data", shifts + "property mended : a.fail leads to a.mend within 20"))
                .as("states explored again")
                .isZero();
    }

    @Test
    @KnownIssue(
            because = "a graph does not tell which of its entries reach a state",
            failsWith = "states explored again")
    void aWaitFromOneOfSeveralEntriesIsJudgedOnTheKeptGraph() {
        String shifts = """
                module Station { place idle = 1, broken
                  anytime transition fail : idle[1, 2] -> broken  transition mend : broken[4, 5] -> idle }
                configuration Day { instance a : Station  instance b : Station }  configuration Night { instance a : Station }
                configuration Setup { instance c : Station }  initial Setup
                switch early : Setup -> Day  switch late : Setup -> Night  switch dusk : Day -> Night keep a
                """;
        check("data", shifts, KEEPING_AN_EXPLORED_GRAPH, AMPLE_BYTES);

        assertThat(statesExplored("data", shifts + "property next : c.broken leads to c.idle or a.broken within 20"))
                .as("states explored again")
                .isZero();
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
