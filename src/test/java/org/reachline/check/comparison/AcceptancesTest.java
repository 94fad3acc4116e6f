package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.RevisionComparison.Verdict;

/** A name accepts the change to its own requirement, and nothing else. */
final class AcceptancesTest extends WithGate {
    private static final String LINE = """
            module Oven { place idle = 1, hot
              transition start : idle[1, 1] -> hot  transition done : hot[4, 4] -> idle
              property cycle : start leads to done within 6 }
            configuration A { instance left : Oven  instance right : Oven
              invariant calm : left.hot <= 1  property takt : left.done leads to left.done within 7 }
            configuration B extends A { }
            switch go : A -> B keep all  initial A  deny never_fires
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            within 7                   | within 9              | takt
            within 6                   | within 9              | left.cycle right.cycle
            left.hot <= 1              | left.hot <= 2         | calm
            deny never_fires           | ''                    | never_fires
            initial A                  | initial A timing earliest | timing
            initial A                  | initial A fair left.done  | left.done
            initial A                  | initial A allow deadlock in B | deadlock
            initial A                  | initial A allow takt in B | takt
            switch go : A -> B keep all | ''                   | B
            """)
    void theSuggestedNamesAcceptAChangeAndNoneOfThemCanBeLeftOut(String from, String to, String suggested) {
        String revised = LINE.replace(from, to);
        List<String> names = List.of(suggested.split(" "));
        assertThat(gate.compare(LINE, revised).against().acceptable()).isEqualTo(names);

        assertThat(verdict(LINE, revised, names.toArray(String[]::new))).isEqualTo(Verdict.NOTHING_NEW);
        for (String missing : names) {
            String[] others = Stream.concat(names.stream(), Stream.of("other", "A.other"))
                    .filter(name -> !name.equals(missing))
                    .toArray(String[]::new);
            assertThat(verdict(LINE, revised, others)).isEqualTo(Verdict.UNSURE);
        }
    }

    @Test
    void theResultRecordsWhatEachNameHasAccepted() {
        String revised = LINE.replace("within 7", "within 9").replace("<= 1", "<= 2");

        RevisionComparison against =
                gate.compare(LINE, revised, "takt", "typo", "B.calm").against();

        assertThat(against.accepted())
                .containsExactly(
                        new RevisionComparison.Acceptance("B.calm", List.of("invariant calm is changed in B")),
                        new RevisionComparison.Acceptance("takt", List.of("property takt is changed in A and B")),
                        new RevisionComparison.Acceptance("typo", List.of()));
        assertThat(against.weakened()).containsExactly("invariant calm is changed in A");
    }

    @Test
    void aModulesNameForARequirementCoversItsInstancesUnlessAConfigurationHasThatName() {
        String namesake = LINE.replace("takt", "cycle");

        assertThat(verdict(LINE, LINE.replace("within 6", "within 9"), "cycle")).isEqualTo(Verdict.NOTHING_NEW);
        assertThat(verdict(namesake, namesake.replace("within 6", "within 9"), "cycle"))
                .isEqualTo(Verdict.UNSURE);
    }

    @Test
    void anAcceptedRequirementThatFailsIsStillNew() {
        String revised = LINE.replace("within 7", "within 8").replace("idle[1, 1]", "idle[9, 9]");

        assertThat(verdict(LINE, revised, "takt")).isEqualTo(Verdict.NEW);
    }

    @Test
    void aFailingRequirementThatIsDroppedCanBeAcceptedButIsNotFixed() {
        String old = LINE.replace("left.hot <= 1", "not left.hot");
        String revised = old.replace("invariant calm : not left.hot", "");

        assertThat(verdict(old, revised, "calm")).isEqualTo(Verdict.NOTHING_NEW);
        assertThat(gate.compare(old, revised, "calm").against().fixed()).isEmpty();
        assertThat(gate.compare(old, revised, "B.calm").against().unchecked()).containsExactly("A.calm");
    }

    @Test
    void anAcceptedUnitHidesNoLooserBound() {
        String old = """
                unit 1s
                module Lamp { place lit = 1  transition blink : lit[4s, 4s] -> lit }
                configuration A { instance lamp : Lamp  property takt : lamp.blink leads to lamp.blink within 20s }
                """;
        String coarser = old.replace("unit 1s", "unit 2s");

        assertThat(verdict(old, coarser, "unit")).isEqualTo(Verdict.NOTHING_NEW);
        assertThat(verdict(old, coarser.replace("20s", "30s"), "unit")).isEqualTo(Verdict.UNSURE);
    }

    @Test
    void aModeThatIsGoneCoversNoLossInAnother() {
        String old = """
                module Tank { place low = 1, high, spilled  output condition safe = not spilled
                  transition fill : low[1, 1] -> high  transition drain : high[1, 1] -> low }
                configuration Day { instance tank : Tank }  configuration Night { instance tank : Tank }
                switch dusk : Day -> Night  initial Day  property dry : AG tank.safe
                """;
        String revised = old.replace("configuration Night { instance tank : Tank }", "")
                .replace("switch dusk : Day -> Night", "")
                .replace("not spilled", "not spilled or low");

        assertThat(gate.compare(old, revised, "Night").against().weakened())
                .containsExactly("output tank.safe, which property dry reads, is changed or gone in Day");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            within 20s           | within 20s           | NOTHING_NEW
            within 20s           | within 40s           | UNSURE
            after 4s             | after 4s             | NOTHING_NEW
            after 4s             | after 2s             | UNSURE
            within most + 2s     | within most + 2s     | NOTHING_NEW
            within most + SLACK  | within most + 4s     | UNSURE
            within count * SLACK | within count * SLACK | NOTHING_NEW
            within count * SLACK | within count * 4s    | UNSURE
            """)
    void theBoundsOfAModuleAreComparedAsTimesInAnotherUnit(String before, String after, Verdict expected) {
        String line = """
                unit %s  constant SLACK = 2s
                module Lamp { place lit = 1  transition blink : lit[4s, 4s] -> lit }
                module Spare(most, count) { place lit = 1  transition blink : lit[4s, 4s] -> lit  property takt : blink leads to blink %s }
                configuration A { instance lamp : Lamp }
                """;

        assertThat(verdict(line.formatted("1s", before), line.formatted("2s", after), "unit"))
                .isEqualTo(expected);
        assertThat(verdict(line.formatted("2s", before), line.formatted("1s", after), "unit"))
                .isEqualTo(expected);
    }

    private Verdict verdict(String old, String revised, String... accepted) {
        Result result = gate.compare(old, revised, accepted);
        return result.against().verdict(result.status());
    }
}
