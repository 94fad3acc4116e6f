package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.model.language.ModelReader;
import org.reachline.testing.Models;

/** Each line has a false claim, of which all parts but one are true. */
class SafetyTrapsTest {
    private static final String TRAYS = """
            module Tray(leaks) { place bare = 1, laden, wet
              transition fill : bare[1, 2] -> laden  transition clear : laden[1, 2] -> bare
              transition leak : laden[3 - leaks, 3] -> bare + wet when not wet }
            """;

    private final ProofComparison ladder = new ProofComparison();

    @Test
    void oneFalseClauseFailsTheWhole() {
        ladder.compare(TRAYS + """
                configuration Line { instance tray[1..3] : Tray(0)  instance tray[4] : Tray(1)
                  invariant dry : all k in 1..4 : not tray[k].wet }
                """, "");

        assertThat(ladder.failing.count("InvariantHolds")).isOne();
    }

    @Test
    void aSwitchOpensIfOneOfItsAlternativesDoes() {
        Board board = LadderRuns.climbWithoutRefuting(ModelReader.parse(Models.sources(TRAYS + """
                initial Line
                configuration Line { instance tray[1..3] : Tray(0)  instance tray[4] : Tray(1) }
                configuration Mopping { instance tray : Tray(0) }
                switch mop : Line -> Mopping when any k in 1..4 : tray[k].wet
                """)));

        assertThat(board.isNeverEntered(1)).isFalse();
    }

    @Test
    void theTriggerOfOnePropertySaysNothingOfAnother() {
        Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources(TRAYS + """
                configuration Line { instance tray : Tray(0) }
                property clears : tray.laden leads to tray.bare
                property dries : tray.wet leads to tray.bare
                """))));

        board.sawTrigger(0);

        assertThat(board.matters(new Question.NeverTriggered(1))).isTrue();
    }

    /** The same step forces more once a flag is set, which may be one of more places than a word has bits. */
    @Test
    void aStepIsNotRememberedAcrossTokensThatChangeWhatItForces() {
        for (String way : new String[] {"calm -> alarm when armed on tick", "armed -> alarm on tick"}) {
            for (int others : new int[] {1, 55}) {
                ladder.compare("""
                        module Clock { output event tick = beat  place on_ = 1  transition beat : on_[1, inf] -> on_ }
                        module Trap { input event tick  place spare[1..%1$d], armed, safe = 1, calm = 1, alarm, more[1..%1$d]
                          transition arm : safe[3, inf] -> armed  transition spring : %2$s
                          for k in 1..%1$d { transition stir[k] : spare[k] + more[k] -> spare[k] on tick }
                          invariant quiet : not alarm }
                        configuration Line { instance trap : Trap  instance clock : Clock  connect clock.tick -> trap.tick }
                        """.formatted(others, way), way);
            }
        }

        assertThat(ladder.failing.count("InvariantHolds")).isEqualTo(4);
    }
}
