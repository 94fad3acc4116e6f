package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.layout.TaskLayouts;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.property.InterpretedSets;
import org.reachline.property.MoveFilter;
import org.reachline.property.ReachableSets;
import org.reachline.property.SetOperation;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.space.Spaces;
import org.reachline.testing.CyclingLines;

/** Set {@code -Dreachline.seeds=10000} for a long run. */
class FunnelTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 60);
    private static final int QUESTIONS = 8;

    /** A funnel gets a share of the work done before it, which for these small lines would be too little. */
    private static final int WORK_BEFORE = 100_000;

    @Test
    void showsOnlyWhatTheListedGraphHasAndShowsItOften() {
        long shown =
                LongStream.range(0, SEEDS).parallel().map(FunnelTest::shown).sum();

        assertThat(shown).isGreaterThan(SEEDS);
    }

    private static long shown(long seed) {
        Model model = CyclingLines.model(seed).model();
        Interpreter interpreter = new Interpreter(model);
        InterpretedSets listed = new InterpretedSets(interpreter, interpreter.initial());
        SplittableRandom random = new SplittableRandom(seed);
        long shown = 0;
        try (Meter meter = new Meter(List.of(new MemoryPool(1 << 28)), () -> {})) {
            ComposedSets composed = composed(model, meter);
            for (int first = 1; first < 10 * QUESTIONS; first += 10) {
                List<Formula> starts = marked(model, random);
                List<Formula> through = random.nextBoolean()
                        ? Collections.nCopies(starts.size(), Formula.always())
                        : marked(model, random);
                List<Formula> goal = marked(model, random);
                composed.compute(first, new SetOperation.Marking(starts));
                if (composed.surelyLead(first, through, goal) && !composed.isEmpty(first)) {
                    assertThat(allLead(listed, first, starts, through, goal))
                            .as("seed %s, set %s", seed, first)
                            .isTrue();
                    shown++;
                }
            }
        }
        return shown;
    }

    private static ComposedSets composed(Model model, Meter meter) {
        TaskLayouts layouts = new TaskLayouts(model, new Spaces(Store.NONE), CompositionTuning.DEFAULT.grain());
        SymbolicTask task =
                new SymbolicTask(Task.of(model), layouts.build(0, meter, (_, _) -> {}), new Forest(meter, 0));
        Reachability reachability = new Reachability(task);
        reachability.run();
        meter.spend(WORK_BEFORE);
        return new ComposedSets(task, reachability, CompositionTuning.DEFAULT);
    }

    private static boolean allLead(
            ReachableSets sets, int first, List<Formula> starts, List<Formula> through, List<Formula> goal) {
        sets.compute(first, new SetOperation.Marking(starts));
        sets.compute(first + 1, new SetOperation.Marking(through));
        sets.compute(first + 2, new SetOperation.Marking(goal));
        sets.compute(first + 3, new SetOperation.SomePath(first + 1, first + 2, MoveFilter.ALL));
        sets.compute(first + 4, new SetOperation.Difference(first, first + 3));
        return sets.isEmpty(first + 4);
    }

    /** Returns for each configuration that one of its places is marked, or is not. */
    private static List<Formula> marked(Model model, SplittableRandom random) {
        return model.configurations().stream()
                .<Formula>map(net -> new Formula.Comparison(
                        new Formula.Sum(List.of(random.nextInt(net.places().size())), 0),
                        Formula.Relation.EQUAL,
                        new Formula.Sum(List.of(), random.nextInt(2))))
                .toList();
    }
}
