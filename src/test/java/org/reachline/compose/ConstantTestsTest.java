package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.task.Task;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

class ConstantTestsTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 250);

    @Test
    void keepsTheGraphOfRandomTasks() {
        long changed = LongStream.range(0, SEEDS)
                .parallel()
                .filter(seed -> {
                    Task task = RandomModels.task(seed);
                    Task decided = ConstantTests.decided(task);
                    Outcomes.assertAgree(
                            task, PlainExplorer.explore(task), PlainExplorer.explore(decided), "seed " + seed);
                    return !decided.equals(task);
                })
                .count();
        assertThat(changed).isGreaterThan(SEEDS / 10);
    }

    @Test
    void decidesATestOnlyWhereNoTransitionTouchesItsPlace() {
        Task task = Task.of(Models.parse("""
                module Flag { input event clear  output condition set = p  place p = 1  transition off : p -> on clear }
                module Reader { input condition set  place a = 1, b  transition go : a -> b when not set }
                module Still { output condition set = p  place p = 1 }
                configuration Far { instance flag : Flag  instance reader : Reader  connect flag.set -> reader.set }
                configuration Fixed { instance flag : Still  instance reader : Reader  connect flag.set -> reader.set }
                initial Far  switch fix : Far -> Fixed keep reader
                """));
        assertThat(ConstantTests.decided(task).model().configurations())
                .map(net ->
                        net.transitions().getLast().requiredTests().getFirst().place() >= 0)
                .isEqualTo(List.of(true, false));
    }
}
