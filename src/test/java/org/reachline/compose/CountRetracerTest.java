package org.reachline.compose;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.layout.TaskLayouts;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;
import org.reachline.property.ReachableSets;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.space.Spaces;
import org.reachline.testing.CyclingLines;
import org.reachline.testing.Dice;

/** Set {@code -Dreachline.seeds=10000} for a long run. */
class CountRetracerTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 60);

    @Test
    void leadsToAnyStateByEdgesOfTheGraph() {
        LongStream.range(0, SEEDS)
                .forEach(seed -> inNewForest(seed, task -> {
                    Reachability reachability = new Reachability(task);
                    if (seed % 3 == 0) {
                        Reachability stored = new Reachability(task);
                        stored.run();
                        reachability.noteGap();
                        task.modes.forEach(mode -> reachability.restore(mode, stored.moments(mode)));
                    }
                    reachability.run();
                    assertRetraced(
                            seed,
                            task,
                            reachability,
                            goal -> reachability
                                    .paths
                                    .find(goal::in, true, seed % 3 == 1 ? Long.MAX_VALUE : 0)
                                    .or(() -> reachability.paths.findByCounting(goal::in, true, Long.MAX_VALUE)));
                }));
    }

    @Test
    void aCountThatGoesOnFromASaveHasTheEarlierTurnsAndNeedsNoRecount() {
        int inherited = 0;
        for (int number = 0; number < SEEDS; number++) {
            long seed = number;
            List<SavedCount> saves = new ArrayList<>();
            inNewForest(seed, task -> count(task, null, saves));
            SavedCount earlier = new Dice(seed).of(saves);
            List<Integer> turns = requireNonNull(earlier.turns());
            if (turns.size() > 1) {
                inherited++;
                inNewForest(seed, task -> {
                    Reachability resumed = count(task, earlier, saves);
                    assertThat(saves.getLast().turns()).startsWith(turns.toArray(Integer[]::new));
                    assertRetraced(seed, task, resumed, goal -> resumed.paths.find(goal::in, true, Long.MAX_VALUE));
                });
            }
        }

        assertThat(inherited).isGreaterThan(SEEDS / 10);
    }

    /** It saves at every chance, and once more at its end. */
    private static Reachability count(SymbolicTask task, @Nullable SavedCount earlier, List<SavedCount> saves) {
        Budget budget = new Budget() {
            @Override
            public void poll(long statesKnown) {}

            @Override
            public boolean wantsSavedCount() {
                return true;
            }

            @Override
            public void saveCount(Supplier<Optional<SavedCount>> copy) {
                saves.add(Cbor.read(Cbor.write(copy.get().orElseThrow()), SavedCount.class));
            }
        };
        Reachability reachability =
                new Reachability(task, new CountSaver(budget, () -> new SavedCount.Order(0, false), null));
        if (earlier != null) {
            new Restoration(earlier).load(task, reachability);
        }
        reachability.run();
        reachability.saveIfDue();
        return reachability;
    }

    private static void inNewForest(long seed, Consumer<SymbolicTask> work) {
        Model model = CyclingLines.model(seed).model();
        try (Meter meter = new Meter(List.of(new MemoryPool(1 << 28)), () -> {})) {
            TaskLayouts layouts = new TaskLayouts(model, new Spaces(Store.NONE), CompositionTuning.DEFAULT.grain());
            work.accept(new SymbolicTask(Task.of(model), layouts.build(0, meter, (_, _) -> {}), new Forest(meter, 0)));
        }
    }

    private static void assertRetraced(
            long seed, SymbolicTask task, Reachability reachability, Function<TaskSet, Optional<Visit>> search) {
        Interpreter interpreter = new Interpreter(task.model);
        for (State goal : new ComposedSets(task, reachability, List.of(), CompositionTuning.DEFAULT)
                .sample(ReachableSets.ALL, 12)) {
            SymbolicConfiguration mode = task.modes.get(goal.configuration());
            TaskSet own = TaskSet.of(task, Visit.at(mode, mode.vectorOf(goal)));
            State end = interpreter.initial();
            for (var move : search.apply(own).orElseThrow().path()) {
                assertThat(interpreter.edges(end))
                        .as("seed %s", seed)
                        .anyMatch(edge -> edge.move().equals(move));
                end = interpreter.follow(end, move).orElseThrow();
            }
            assertThat(end).as("seed %s", seed).isEqualTo(goal);
        }
    }
}
