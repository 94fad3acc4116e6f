package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.reachline.canonical.CanonicalTask;
import org.reachline.check.Answer;
import org.reachline.check.Counterexample;
import org.reachline.check.Source;
import org.reachline.language.ModelReader;
import org.reachline.task.Outcome;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

final class TraceBudgetTest {
    @Test
    void theLongTracesOfEarlierAnswersGiveWayToShorterOnes() {
        Agenda agenda = answered("""
                configuration A { instance o : Order(100)  invariant some : o.todo }
                configuration B { instance o : Order(80)  invariant some : o.todo }
                configuration C { instance o : Order(60)  invariant some : o.todo }
                switch toB : A -> B  switch toC : B -> C  switch toA : C -> A
                """);

        assertThat(agenda.findings())
                .extracting(finding -> finding.moves().size())
                .containsExactly(0, 80, 60);
    }

    @Test
    @ExpectedToFail(
            value = "findings compete before it is known which are reachable",
            withExceptions = AssertionError.class)
    void findingsThatAreNeverReachedTakeNoRoom() {
        Agenda agenda = answered("""
                configuration A { instance o : Order(100)  invariant some : o.todo }
                configuration B { instance o : Order(80)  invariant some : o.todo }
                configuration C { instance o : Order(60)  invariant some : o.todo }
                switch toB : A -> B when o.made > 100  switch toC : A -> C when o.made > 100
                """);

        assertThat(agenda.findings())
                .extracting(finding -> finding.moves().size())
                .containsExactly(100);
    }

    @Test
    @ExpectedToFail(
            value = "exits compete before it is known which lead to a finding",
            withExceptions = AssertionError.class)
    void exitsThatLeadToNoFindingTakeNoRoom() {
        Agenda agenda = answered("""
                configuration A { instance o : Order(90) }
                configuration B { instance o : Order(1) }
                configuration C { instance o : Order(1)  invariant some : o.todo }
                switch toB : A -> B when o.made >= 60  switch toC : A -> C when o.made >= 80
                """);

        assertThat(agenda.counterexamples(agenda.findings()).values())
                .singleElement()
                .extracting(Counterexample::traceLeftOut)
                .isNull();
    }

    /** Answers three configurations in their order, with room for traces of 100 moves. */
    private static Agenda answered(String configurations) {
        String text = """
                module Order(n) { place todo = n, made  transition make : todo[1, inf] -> made
                  transition rest : made[1, inf] -> made when not todo }
                initial A
                allow no_standstill
                """ + configurations;
        Agenda agenda = new Agenda(
                new BuiltInProperties(ModelReader.parse(Models.sources(text))), List.of(), new TraceBudget(100));

        for (int entry = 0; entry < 3; entry++) {
            ModelPart part = agenda.cut(Set.of(entry));
            Outcome outcome =
                    PlainExplorer.explore(CanonicalTask.decode(part.canonical().bytes()));
            agenda.answered(part, new Answer(outcome, Source.EXPLORED, List.of()));
        }
        return agenda;
    }
}
