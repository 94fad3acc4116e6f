package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.RevisionComparison;
import org.reachline.check.RevisionComparison.Verdict;

final class RenamesBesideEditsTest extends WithGate {
    private static final String LINE = """
            module Press(stroke) { place idle = 1, busy  output condition working = busy
              transition start : idle[1, 1] -> busy  transition finish : busy[stroke, stroke] -> idle
              property quick : busy leads to idle within 5  invariant single : idle + busy <= 1 }
            module Lamp { place lit = 1  transition blink : lit[2, 2] -> lit }
            configuration Day { instance press : Press(3)  instance lamp : Lamp  property used : EF press.working }
            configuration Night { instance spare : Press(4) }
            switch dusk : Day -> Night when press.idle
            property ends : EF in Night  initial Day
            """;

    private static final String EDITED = LINE.replace("lit[2, 2]", "lit[3, 3]");

    private static String rename(String text, String names) {
        return text.replaceAll("\\b(" + names + ")\\b", "$1_2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"press", "Night", "busy", "working", "press|spare|Night|Press|idle|busy|finish|quick|dusk"})
    void aRenameBesideAHarmlessEditPasses(String names) {
        gate.assertChecksLess(LINE, rename(EDITED, names));
    }

    @Test
    void aNewNameMayBeOneThatTheModelAlreadyUsesElsewhere() {
        gate.assertChecksLess(LINE, rename(EDITED.replace("spare", "working"), "Night"));
    }

    @Test
    void aNewNameThatClashesInTheOldModelIsNotFollowed() {
        String clashing = LINE.replace("instance lamp : Lamp", "")
                .replace("press", "lamp")
                .replace("spare", "lamp");

        assertThat(gate.verdict(LINE, clashing)).isEqualTo(Verdict.UNSURE);
    }

    @Test
    void theReportTellsTheRenameAndThenTheEdit() {
        assertThat(gate.compare(LINE, rename(EDITED, "press")).against().edits())
                .containsExactly(
                        "renamed press to press_2",
                        "Lamp: changed transition blink : lit[2, 2] -> lit to transition blink : lit[3, 3] -> lit");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            within 5                           | within 6       | property press_2.quick is changed in Day
            busy <= 1                          | busy <= 2      | invariant press_2.single is changed in Day
            property used : EF press.working   | ''             | property used is gone in Day
            switch dusk : Day -> Night when press.idle | urgent switch dusk : Day -> Night when press.busy \
                | an urgent switch to Night newly ends the wait of property press_2.quick in Day
            """)
    void aRenameHidesNoLoss(String from, String to, String loss) {
        assertThat(gate.compare(LINE, rename(LINE.replace(from, to), "press"))
                        .against()
                        .weakened())
                .contains(loss);
    }

    @Test
    void aRenameHidesNoNewFinding() {
        String slower = LINE.replace("busy[stroke, stroke]", "busy[stroke + 2, stroke + 2]");

        assertThat(gate.compare(LINE, rename(slower, "spare")).against().fresh())
                .containsExactly("spare_2.quick in Night");
    }

    @Test
    void aRenamedFindingIsKnownOnlyIfItsLineIsUnchanged() {
        String old = LINE.replace("Press(4)", "Press(9)");
        String elsewhere = rename(old.replace("lit[2, 2]", "lit[3, 3]"), "spare");
        String inItsLine = rename(old.replace("idle[1, 1]", "idle[2, 2]"), "spare");

        assertThat(gate.verdict(old, elsewhere)).isEqualTo(Verdict.NOTHING_NEW);
        RevisionComparison against = gate.compare(old, inItsLine).against();
        assertThat(against.lineChanged()).containsExactly("spare_2.quick in Night");
        assertThat(gate.verdict(old, inItsLine)).isEqualTo(Verdict.UNSURE);
    }

    @Test
    void aModeThatIsReplacedByADifferentOneIsNoRename() {
        String replaced = rename(LINE.replace("Press(4)", "Press(2)"), "Night");

        assertThat(gate.compare(LINE, replaced).against().weakened()).contains("nothing is checked any more in Night");
    }

    @Test
    void aNameThatIsAlsoAWordOfTheLanguageChangesNoRequirement() {
        String text = """
                module Press { place idle = 1, busy  transition start : idle[1, 1] -> busy  transition finish : busy[3, 3] -> idle }
                configuration Day { instance press : Press  invariant %1$s : press.busy <= 1
                  property rests : %1$s (press.idle or press.busy) }
                """;

        assertThat(gate.compare(text.formatted("AG"), text.formatted("EF"))
                        .against()
                        .weakened())
                .containsExactly("property rests is changed in Day");
    }

    @Test
    void anInvariantThatMovesBetweenTwoRenamedModesIsNoEditOfTheSwitches() {
        String line = """
                module Lamp { place lit = 1, hot  transition blink : lit[1, 1] -> lit }
                configuration %1$s { instance lamp : Lamp  %3$s }  configuration %2$s { instance lamp : Lamp  %4$s }
                switch dusk : %1$s -> %2$s  switch dawn : %2$s -> %1$s when lamp.lit  initial %1$s
                """;
        String rule = "invariant cool : not lamp.hot";

        RevisionComparison against = gate.compare(
                        line.formatted("Day", "Night", rule, ""), line.formatted("Early", "Late", "", rule), "initial")
                .against();

        assertThat(against.edits()).noneMatch(edit -> edit.startsWith("renamed"));
        assertThat(against.weakened()).isNotEmpty();
    }

    @Test
    void aRenamedInstanceAloneIsToldAsARename() {
        String line = """
                module Lamp { place lit = 1  transition blink : lit[1, 1] -> lit }
                configuration Day { instance lamp : Lamp }
                """;

        assertThat(gate.compare(line, line.replace("lamp", "beacon")).against().edits())
                .containsExactly("renamed lamp to beacon");
    }

    @Test
    void anEditToASwitchBetweenModesIsToldOnce() {
        String line = """
                mode Colour = White, Red, Blue
                module Lamp { place lit = 1, hot  transition blink : lit[1, 1] -> lit }
                configuration Booth[Colour] { instance lamp : Lamp }
                switch change : any Colour -> any Colour when lamp.lit
                """;

        assertThat(gate.compare(line, line.replace("when lamp.lit", "when not lamp.hot"))
                        .against()
                        .edits())
                .singleElement()
                .asString()
                .startsWith("changed switch change[Booth[White],Booth[Red]] and 5 more :");
    }
}
