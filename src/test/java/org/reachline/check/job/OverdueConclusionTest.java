package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.Undecided;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.testing.Models;

/** A counted model keeps its counts, although the time limit ends the searches that follow. */
final class OverdueConclusionTest {
    @Test
    void aStandstillBesideAPlannedEndIsUndecided() {
        Result.Complete result = concludeTooLate("""
                module M { place a = 1, b  anytime transition up : a -> b  anytime transition down : b -> a }
                configuration Run { instance m : M }
                configuration Off { instance m : M }
                initial Run
                switch shut_down : Run -> Off keep all
                switch restart : Off -> Run keep all
                allow deadlock in Off
                """);

        assertThat(result.states()).isEqualTo(4);
        assertThat(result.undecided()).extracting(Undecided::name).contains("no_standstill");
    }

    @Test
    void aDeniedCycleIsUndecided() {
        Result.Complete result = concludeTooLate("""
                module Order { place todo = 317, done, a = 1, b, out
                  transition make : todo[1, inf] -> done
                  transition go : a -> b when not todo
                  transition back : b -> a when not todo
                  transition leave : b -> out
                  transition again : out[1, inf] -> a }
                configuration A { instance o : Order }
                deny zero_time_cycle
                """);

        assertThat(result.states()).isEqualTo(320);
        assertThat(result.undecided()).extracting(Undecided::name).contains("zero_time_cycle");
    }

    private static Result.Complete concludeTooLate(String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        BuiltInProperties properties = new BuiltInProperties(parsed);
        TaskPlan agenda = new TaskPlan(properties, List.of(), new TraceBudget(Witness.MAX_MOVES));
        ModelPart part = agenda.cutter().cut(agenda.plan().getFirst().entries());
        ScriptedRunner runner = new ScriptedRunner(0);
        var answer =
                runner.start(part.canonical().bytes(), CheckOptions.DEFAULT).answer();
        runner.answerAll(_ -> true);
        agenda.answered(part, answer.resultNow());
        List<PartAnswer> answers = agenda.cover().orElseThrow();

        Conclusion conclusion = Interruption.call(() -> true, () -> {
            Conclusion late = new Conclusion(parsed, properties, agenda, answers, _ -> false);
            new FollowUps(late::nextQuestions, runner, CheckOptions.DEFAULT, Runnable::run).abandon("it is too late");
            return late;
        });
        return ConclusionTest.resultOf(conclusion);
    }
}
