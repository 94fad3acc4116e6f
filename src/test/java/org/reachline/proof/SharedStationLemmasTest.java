package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.language.ModelReader;
import org.reachline.proof.ProofComparison.Outcome;
import org.reachline.testing.Models;

/** A car serves a scanner and some chutes, and waits for each of those in turn. */
class SharedStationLemmasTest {
    private static final String HALL = """
            constant LOAD = 2
            module Control { input event take  output condition ready = clear  place busy = 1, clear
              transition pass : busy[1, inf] -> clear  transition unload : clear -> busy on take }
            module Lamp { place dark = 1 }
            module Scanner { input event take  output condition ready = ctl.ready
              instance ctl : Control  instance lamp : Lamp  connect take -> ctl.take }
            module Car { input condition ready, room[1..%1$d]  output event took = board  output event put[c in 1..%1$d] = drop[c]
              place parked = 1, reading, bound[1..%1$d]  transition board : parked -> reading when ready
              transition read[c in 1..%1$d] : reading[1, inf] -> bound[c]  transition drop[c in 1..%1$d] : bound[c] -> parked when room[c] }
            module Chute(way) { input event put  output condition room = empty  place empty = 1, full, loading, stuck
              transition get : empty -> full on put  anytime transition handler : full -> loading
              transition loaded : loading[LOAD + way, inf] -> empty  %2$s }
            mode Shift = Day, Night(LOAD = 3)
            configuration Hall[Shift] { instance scanner : Scanner  instance car : Car
              connect scanner.ready -> car.ready  connect car.took -> scanner.take
              for c in 1..%1$d { instance chute[c] : Chute(c)  connect chute[c].room -> car.room[c]  connect car.put[c] -> chute[c].put } }
            switch shift : Day <-> Night keep all restarting changed clocks
            property claim : live scanner.ctl.unload
            """;

    private static final String JAM = "anytime transition jam : loading -> stuck";

    @Test
    void aStationIsProvedLiveWithoutTheManyThatItsTransportWaitsFor() {
        assertThat(LadderRuns.proofOf(LadderRuns.climb(HALL.formatted(14, "")), "claim"))
                .hasValueSatisfying(proof -> assertThat(proof.provedBy()).startsWith("its station"));
    }

    @Test
    void itIsNotIfOneOfThoseCanJam() {
        assertThat(new ProofComparison().outcomeOf("claim", HALL.formatted(3, JAM))).isEqualTo(Outcome.FALSE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", JAM})
    void eachLemmaOnItsWaitsHoldsInEachStateOfItsRegion(String flaw) {
        LemmaComparison lemmas = new LemmaComparison(Effort.LARGE_LINE);

        lemmas.compare(ModelReader.parse(Models.sources(HALL.formatted(3, flaw))), flaw);

        assertThat(lemmas.checked.count("some path")).isGreaterThan(3);
    }
}
