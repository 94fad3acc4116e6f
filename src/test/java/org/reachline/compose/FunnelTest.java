package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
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

    /** Takes every set that stops shrinking for a large one. */
    private static final CompositionTuning NUDGING =
            new CompositionTuning(CompositionTuning.DEFAULT.grain(), 0, 1, 0, 0);

    @Test
    void showsOnlyWhatTheListedGraphHasAndShowsItOften() {
        List<Boolean> shown = LongStream.range(0, SEEDS)
                .parallel()
                .boxed()
                .flatMap(seed -> shown(seed).stream())
                .toList();

        assertThat(Collections.frequency(shown, true)).isGreaterThan(SEEDS);
        assertThat(Collections.frequency(shown, false)).isGreaterThan(SEEDS / 30);
    }

    /** Returns, for each question that was answered, whether all starts lead to the goal. */
    private static List<Boolean> shown(long seed) {
        Model model = CyclingLines.model(seed).model();
        Interpreter interpreter = new Interpreter(model);
        InterpretedSets listed = new InterpretedSets(interpreter, interpreter.initial());
        SplittableRandom random = new SplittableRandom(seed);
        List<Formula> any = Collections.nCopies(model.configurations().size(), Formula.always());
        List<Boolean> shown = new ArrayList<>();
        try (Meter meter = new Meter(List.of(new MemoryPool(1 << 28)), () -> {})) {
            ComposedSets composed = composed(model, meter, seed % 2 == 0 ? CompositionTuning.DEFAULT : NUDGING);
            for (int first = 1; first < 10 * QUESTIONS; first += 10) {
                int starts = random.nextInt(4) == 0 ? ReachableSets.ALL : first;
                SetOperation some = new SetOperation.Marking(marked(model, random));
                List<Formula> through = random.nextBoolean() ? any : marked(model, random);
                List<Formula> unmet = random.nextInt(4) == 0 ? any : marked(model, random);
                SetOperation goal = unmet.equals(any)
                        ? new SetOperation.Fires(Collections.nCopies(
                                any.size(),
                                List.of(random.nextInt(model.configurations()
                                        .getFirst()
                                        .transitions()
                                        .size()))))
                        : new SetOperation.Marking(
                                unmet.stream().<Formula>map(Formula.Not::new).toList());
                for (ReachableSets sets : List.of(listed, composed)) {
                    sets.compute(first, some);
                    sets.compute(first + 1, new SetOperation.Marking(through));
                    sets.compute(first + 2, goal);
                    sets.compute(first + 3, new SetOperation.SomePath(first + 1, first + 2, MoveFilter.ALL));
                    sets.compute(first + 4, new SetOperation.Difference(starts, first + 3));
                }
                if (composed.tryStranded(first + 5, starts, through, unmet, first + 2) && !composed.isEmpty(starts)) {
                    String question = "seed " + seed + ", set " + first;
                    assertThat(composed.isEmpty(first + 5)).as(question).isEqualTo(listed.isEmpty(first + 4));
                    assertThat(composed.count(first + 4)).as(question).isEqualTo(listed.count(first + 4));
                    assertThat(composed.get(first + 4).containsAll(composed.get(first + 5)))
                            .as(question)
                            .isTrue();
                    shown.add(composed.isEmpty(first + 5));
                }
            }
        }
        return shown;
    }

    private static ComposedSets composed(Model model, Meter meter, CompositionTuning tuning) {
        TaskLayouts layouts = new TaskLayouts(model, new Spaces(Store.NONE), CompositionTuning.DEFAULT.grain());
        SymbolicTask task =
                new SymbolicTask(Task.of(model), layouts.build(0, meter, (_, _) -> {}), new Forest(meter, 0));
        Reachability reachability = new Reachability(task);
        reachability.run();
        meter.spend(WORK_BEFORE);
        return new ComposedSets(task, reachability, tuning);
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
