package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.reachline.canonical.CanonicalTask;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.language.ModelReader;
import org.reachline.task.Outcome;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

final class TraceBudgetTest {
    @Test
    void theLongTracesOfEarlierAnswersGiveWayToShorterOnes() {
        String text = """
                module Order(n) { place todo = n, made  transition make : todo[1, inf] -> made }
                configuration A { instance o : Order(100)  invariant some : o.todo }
                configuration B { instance o : Order(80)  invariant some : o.todo }
                configuration C { instance o : Order(60)  invariant some : o.todo }
                initial A
                switch toB : A -> B  switch toC : B -> C  switch toA : C -> A
                allow no_standstill
                """;
        Agenda agenda = new Agenda(
                new BuiltInProperties(ModelReader.parse(Models.sources(text))), List.of(), new TraceBudget(100));

        for (int entry = 0; entry < 3; entry++) {
            ModelPart part = agenda.cut(Set.of(entry));
            Outcome outcome =
                    PlainExplorer.explore(CanonicalTask.decode(part.canonical().bytes()));
            agenda.answered(part, new Answer(outcome, Source.EXPLORED, List.of()));
        }

        assertThat(agenda.findings())
                .extracting(finding -> finding.moves().size())
                .containsExactly(0, 80, 60);
    }
}
