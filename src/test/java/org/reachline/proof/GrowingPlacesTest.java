package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.proof.LadderRuns.climb;
import static org.reachline.proof.LadderRuns.proofOf;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;

/** A place without a bound holds up the proofs on time only if it can be filled for ever in one instant. */
class GrowingPlacesTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            ready[2, inf] -> ready + parts;  true
            ready -> ready + parts;          false
            """)
    void aCounterWithoutABoundStopsTimeOnlyIfItNeedsNone(String arcs, boolean proved) {
        Board board = climb("""
                module Counter { place ready = 1, parts  transition count : %s }
                module Drill { place idle = 1, busy  transition go : idle -> busy  transition done : busy[3, 4] -> idle
                  property cycle : go leads to done within 4 }
                configuration Shop { instance counter : Counter  instance drill : Drill }
                """.formatted(arcs));

        assertThat(proofOf(board, "drill.cycle").isPresent()).isEqualTo(proved);
        assertThat(board.ruling(new Question.NoTimeLock(0))
                        .filter(Ruling.Passed.class::isInstance)
                        .isPresent())
                .isEqualTo(proved);
    }
}
