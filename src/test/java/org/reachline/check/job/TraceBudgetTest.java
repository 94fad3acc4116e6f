package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.reachline.check.Answer;
import org.reachline.check.Expectations;
import org.reachline.check.Job;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.Source;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

final class TraceBudgetTest {
    @Test
    void theLongTracesOfEarlierAnswersGiveWayToShorterOnes() {
        TaskPlan agenda = answered("""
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
    void findingsThatAreNeverReachedTakeNoRoom() {
        assertTraceLengthsInAnyOrderOfAnswers("""
                configuration A { instance o : Order(100)  invariant some : o.todo }
                configuration B { instance o : Order(80)  invariant some : o.todo }
                configuration C { instance o : Order(60)  invariant some : o.todo }
                switch toB : A -> B when o.made > 100  switch toC : A -> C when o.made > 100
                """, 100);
    }

    @Test
    void exitsThatLeadToNoFindingTakeNoRoom() {
        assertTraceLengthsInAnyOrderOfAnswers("""
                configuration A { instance o : Order(90) }
                configuration B { instance o : Order(1) }
                configuration C { instance o : Order(1)  invariant some : o.todo }
                switch toB : A -> B when o.made >= 60  switch toC : A -> C when o.made >= 80
                """, 82);
    }

    @Test
    void aFindingThatGaveWayToPlannedEndsIsAskedForAgain() {
        assertTraceLengthsInAnyOrderOfAnswers("""
                module Run(n) { place todo = n  transition make : todo[1, inf] -> }
                configuration A { instance o : Order(90)  invariant some : o.todo }
                configuration B { instance r : Run(70) }
                configuration C { instance r : Run(60) }
                configuration D { instance r : Run(5) }
                switch toB : A -> B  switch toC : A -> C  switch toD : A -> D
                allow deadlock in B
                allow deadlock in C
                allow deadlock in D
                """, 90, 71, 61, 6);
    }

    private static void assertTraceLengthsInAnyOrderOfAnswers(String configurations, Integer... lengths) {
        ParsedModel parsed = parse(configurations);
        for (int seed = 0; seed < 12; seed++) {
            ScriptedRunner runner = new ScriptedRunner(new Random(seed).nextLong());
            Job job = JobDriver.start(
                    JobLabel.of("model", "job", Duration.ZERO),
                    parsed,
                    CheckOptions.DEFAULT,
                    runner,
                    Runnable::run,
                    new TraceBudget(100));
            runner.answerAll(_ -> true);

            assertThat(Expectations.assertRight(job.result().resultNow(), parsed.model())
                            .counterexamples())
                    .extracting(found -> found.trace().size())
                    .containsExactly(lengths);
        }
    }

    private static ParsedModel parse(String configurations) {
        return ModelReader.parse(Models.sources("""
                module Order(n) { place todo = n, made  transition make : todo[1, inf] -> made
                  transition rest : made[1, inf] -> made when not todo }
                initial A
                allow no_standstill
                """ + configurations));
    }

    /** Answers three configurations in their order, with room for traces of 100 moves. */
    private static TaskPlan answered(String configurations) {
        TaskPlan agenda = new TaskPlan(new BuiltInProperties(parse(configurations)), List.of(), new TraceBudget(100));

        for (int entry = 0; entry < 3; entry++) {
            ModelPart part = agenda.cutter().cut(Set.of(entry));
            Outcome outcome =
                    PlainExplorer.explore(CanonicalTask.decode(part.canonical().bytes()));
            agenda.answered(part, new Answer(outcome, Source.EXPLORED, List.of()));
        }
        return agenda;
    }
}
