package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.layout.TaskLayouts;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.property.ReachableSets;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.space.Spaces;
import org.reachline.testing.CyclingLines;

/** Set {@code -Dreachline.seeds=10000} for a long run. */
class CountRetracerTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 60);

    @Test
    void leadsToAnyStateByEdgesOfTheGraph() {
        LongStream.range(0, SEEDS).forEach(CountRetracerTest::assertRetraced);
    }

    private static void assertRetraced(long seed) {
        Model model = CyclingLines.model(seed).model();
        Interpreter interpreter = new Interpreter(model);
        try (Meter meter = new Meter(List.of(new MemoryPool(1 << 28)), () -> {})) {
            TaskLayouts layouts = new TaskLayouts(model, new Spaces(Store.NONE), CompositionTuning.DEFAULT.grain());
            SymbolicTask task =
                    new SymbolicTask(Task.of(model), layouts.build(0, meter, (_, _) -> {}), new Forest(meter, 0));
            Reachability reachability = new Reachability(task);
            if (seed % 3 == 0) {
                Reachability stored = new Reachability(task);
                stored.run();
                task.modes.forEach(mode -> reachability.restore(mode, stored.moments(mode)));
            }
            reachability.run();
            for (State goal : new ComposedSets(task, reachability, List.of(), CompositionTuning.DEFAULT)
                    .sample(ReachableSets.ALL, 12)) {
                SymbolicConfiguration mode = task.modes.get(goal.configuration());
                TaskSet own = TaskSet.of(task, Visit.at(mode, mode.vectorOf(goal)));
                State end = interpreter.initial();
                for (var move : reachability
                        .paths
                        .find(own::in, true, seed % 3 == 1 ? Long.MAX_VALUE : 0)
                        .or(() -> reachability.paths.findByCounting(own::in, true, Long.MAX_VALUE))
                        .orElseThrow()
                        .path()) {
                    assertThat(interpreter.edges(end))
                            .as("seed %s", seed)
                            .anyMatch(edge -> edge.move().equals(move));
                    end = interpreter.follow(end, move).orElseThrow();
                }
                assertThat(end).as("seed %s", seed).isEqualTo(goal);
            }
        }
    }
}
