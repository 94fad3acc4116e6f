package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.decide.Board;
import org.reachline.decide.IdleTransitions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Resources;
import org.reachline.model.DeclaredTransition;
import org.reachline.model.language.ModelReader;
import org.reachline.proof.Ladder;
import org.reachline.semantics.warning.Warning;
import org.reachline.testing.Models;
import org.reachline.walk.WalkDecider;

class AllowedIdleTransitionTest {
    private static final String OPEN = "the warnings that only a count can settle";

    private static List<String> unjudgedWith(String further) {
        return warningsWith(further).unjudgedKinds();
    }

    private static Board boardWith(String further) {
        return new Board(new ModelQuestions(ModelReader.parse(Models.sources("""
                module Mixer { place idle = 1, mixing, alarm
                  transition start : idle[2, 3] -> mixing  transition stop : mixing[4, 5] -> idle  %s }
                configuration Line { instance mixer : Mixer }
                deny never_fires
                """.formatted(further)))));
    }

    private static KnownWarnings warningsWith(String further) {
        Board board = boardWith(further);
        WalkDecider.FIRST.decide(board, Resources.of(1, 1 << 26));
        new Ladder().decide(board, Resources.of(1, 1 << 26));
        return DecidedWarnings.of(board);
    }

    @Test
    void aWatchdogThatMayNeverTripLeavesNoWarningOpen() {
        assertThat(unjudgedWith("")).as("without the watchdog").doesNotContain("never_fires");

        assertThat(unjudgedWith("transition trip : mixing[9, 9] -> alarm  allow never_fires for trip"))
                .as(OPEN)
                .doesNotContain("never_fires");
    }

    @Test
    void aDeniedTransitionThatCannotFireIsFoundWithoutACount() {
        KnownWarnings warnings = warningsWith("transition trip : mixing[9, 9] -> alarm");

        assertThat(warnings.unjudgedKinds()).doesNotContain("never_fires");
        assertThat(warnings.list()).extracting(Warning::message).contains("transition mixer.trip never fires");
    }

    @Test
    void aTransitionThatWalksMissIsNotSaidNeverToFire() {
        Board board = boardWith("transition trip : mixing[5, 9] -> alarm  transition reset : alarm[1, 1] -> idle");

        new Ladder().decide(board, Resources.of(1, 1 << 26));

        assertThat(board.neverFiring(0).isEmpty()).isTrue();
    }

    @Test
    void aTransitionIsInDoubtOnlyIfAConfigurationThatJudgesItHasIt() {
        Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources("""
                module Lamp { place dark = 1  transition blink : dark[2, 3] -> dark }
                initial Trial
                configuration Trial { instance both : Lamp  instance spare : Lamp }
                configuration Run { instance both : Lamp }
                switch begin : Trial -> Run
                allow never_fires in Trial
                """))));

        assertThat(new IdleTransitions(board).inDoubt())
                .extracting(DeclaredTransition::path)
                .containsExactly("both.blink");
    }
}
