package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.model.language.ModelReader;
import org.reachline.proof.ProofComparison.Outcome;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.StationLine;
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
    void aStationIsShownToBeServedWithoutThoseThatItsTransportWaitsFor() {
        Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources(HALL.formatted(3, "")))));
        StationLine line = new StationLine(board.questions().model());
        ModeCluster cluster = LemmaComparison.clusterOf(board, line);
        BitSet scannerAndCar = StationGraph.union(StationGraph.only(0), StationGraph.only(1));

        List<ProgressLemma> lemmas = cluster.progressProofs(null, new TimeProofs(board, line))
                .provedFor(new BitSet(), Effort.LEMMAS)
                .all();

        assertThat(lemmas).anySatisfy(lemma -> {
            assertThat(lemma.goal().station()).isZero();
            assertThat(lemma.slice().stations()).isEqualTo(scannerAndCar);
            assertThat(lemma.region().values()).containsOnly(LineCondition.constant(true));
        });
    }

    @Test
    void itIsNotPassedIfOneOfThoseCanJam() {
        assertThat(new ProofComparison().outcomeOf("claim", HALL.formatted(3, JAM)))
                .isEqualTo(Outcome.FALSE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", JAM})
    void eachLemmaOnItsWaitsHoldsInEachStateOfItsRegion(String flaw) {
        LemmaComparison lemmas = new LemmaComparison(Effort.LARGE_LINE);

        lemmas.compare(ModelReader.parse(Models.sources(HALL.formatted(3, flaw))), flaw);

        assertThat(lemmas.checked.count("some path")).isGreaterThan(3);
    }
}
