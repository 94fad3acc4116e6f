package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Job;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.compose.Composer;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;

/** What a job makes of an answer that lacks its time locks, as when its task has met a limit, and when it asks for none. */
final class TimeLocksTest {

    @Test
    void aTimeLockThatIsNotJudgedIsUndecided() {
        Result.Complete result = check("");

        assertThat(result.properties()).extracting(PropertyResult::name).doesNotContain("no_time_lock");
        assertThat(result.undecidedNames()).containsExactly("no_time_lock in Cell");
    }

    @Test
    void aModelMayAcceptTheDoubtOrDenyIt() {
        assertThat(check("allow time_lock_undecided").undecided()).isEmpty();
        assertThat(check("deny time_lock_undecided").undecidedNames()).containsExactly("no_time_lock in Cell");
    }

    @ParameterizedTest
    @CsvSource({"'', 2", "allow no_time_lock in Night, 1", "allow no_time_lock, 0"})
    void noTaskSeeksTheTimeLocksThatAModelAllows(String allowance, int seeking) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Lamp(time) { place lit = 1  transition flash : lit[time, inf] -> lit  transition hum : lit -> lit }
                configuration Day { instance lamp : Lamp(2) }
                configuration Night { instance lamp : Lamp(3) }
                initial Day
                switch dusk : Day -> Night
                """ + allowance));
        List<Task> tasks = new ArrayList<>();
        run(parsed, task -> {
            tasks.add(task);
            return withoutTimeLocks(task);
        });

        assertThat(tasks)
                .filteredOn(task -> task.claims().isEmpty())
                .hasSize(2)
                .filteredOn(Task::seeksTimeLock)
                .hasSize(seeking);
    }

    private static Result.Complete check(String rule) {
        String text = """
                module Loop { place start = 1, a, b, timer = 1
                  transition begin : start[3, inf] -> a  transition ring : timer[7, inf] -> timer
                  transition there : a -> b  transition again : b -> a }
                configuration Cell { instance loop : Loop }
                """ + rule;
        return run(ModelReader.parse(Models.sources(text)), TimeLocksTest::withoutTimeLocks);
    }

    private static Result.Complete run(ParsedModel parsed, Function<Task, Outcome> engine) {
        ScriptedRunner runner = new ScriptedRunner(0, engine);
        Job job = JobDriver.start(
                JobLabel.of("model", "job", Duration.ZERO),
                parsed,
                CheckOptions.DEFAULT,
                runner,
                Runnable::run,
                new TraceBudget(Witness.MAX_MOVES));
        runner.answerAll(_ -> true);
        return (Result.Complete) job.result().resultNow();
    }

    private static Outcome withoutTimeLocks(Task task) {
        if (!task.claims().isEmpty()) {
            throw new NoVerdictException(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory");
        }
        Outcome whole = new Composer(Store.NONE, new MemoryPool(1 << 28))
                .compose(task, _ -> {})
                .outcome();
        return new Outcome(
                true,
                whole.shares(),
                whole.witnesses().stream()
                        .filter(witness -> witness.goal().kind() != Goal.Kind.TIME_LOCK)
                        .toList(),
                whole.work());
    }
}
