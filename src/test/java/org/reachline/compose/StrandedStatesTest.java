package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.layout.TaskLayouts;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.property.InterpretedSets;
import org.reachline.property.MoveFilter;
import org.reachline.property.PathQuestion;
import org.reachline.property.ReachableSets;
import org.reachline.property.SetOperation;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.space.Spaces;
import org.reachline.testing.CyclingLines;
import org.reachline.testing.Models;
import org.reachline.testing.RandomClaims;

/** Set {@code -Dreachline.seeds=10000} for a long run. */
class StrandedStatesTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 300);
    private static final int QUESTIONS = 16;

    /** Walks get a share of the work done before them, which for these small lines would be too little. */
    private static final int WORK_BEFORE = 10_000_000;

    @Test
    void showsOnlyWhatTheListedGraphHasAndShowsItOften() {
        List<Boolean> shown = LongStream.range(0, SEEDS)
                .parallel()
                .boxed()
                .flatMap(seed -> shown(seed).stream())
                .toList();

        assertThat(Collections.frequency(shown, true)).isGreaterThan(SEEDS);
        assertThat(Collections.frequency(shown, false)).isGreaterThan(SEEDS);
    }

    /** The line has far more states than a long can count. */
    @Test
    void findsEveryStationOfALongLineLiveInLittleMemory() {
        int stations = 40;
        String line = IntStream.range(1, stations)
                .mapToObj(index ->
                        "instance s%s : Station connect s%s.put -> s%1$s.fed connect s%1$s.free -> s%2$s.room\n"
                                .formatted(index, index - 1))
                .collect(Collectors.joining());
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Feeder {
                  input condition room  output event put = feed  output condition runs = ready
                  place ready = 1  transition feed : ready[1, inf] -> ready when room
                }
                module Station {
                  input event fed  input condition room  output event put = unload  output condition free = idle
                  place idle = 1, working, done
                  transition load : idle -> working on fed  transition finish : working[1, 9] -> done
                  transition unload : done -> idle when room
                  property works : live finish
                }
                configuration Line { instance s0 : Feeder %s connect s0.runs -> s%s.room }
                """.formatted(line, stations - 1)));
        Task task = new Task(
                parsed.model(),
                List.of(0),
                false,
                parsed.properties().stream().map(Property::claim).toList());

        assertThat(new Composer(Store.NONE, new MemoryPool(128 << 20))
                        .compose(task, _ -> {})
                        .outcome()
                        .verdicts())
                .hasSize(stations - 1)
                .allMatch(Verdict::holds);
    }

    /** Returns, for each question that was answered, whether all starts lead to the goal. */
    private static List<Boolean> shown(long seed) {
        Model model = seed % 3 == 0
                ? RandomClaims.task(seed).model()
                : CyclingLines.model(seed).model();
        Interpreter interpreter = new Interpreter(model);
        InterpretedSets listed = new InterpretedSets(interpreter, interpreter.initial());
        SplittableRandom random = new SplittableRandom(seed);
        List<Formula> any = Collections.nCopies(model.configurations().size(), Formula.always());
        List<Boolean> shown = new ArrayList<>();
        try (Meter meter = new Meter(List.of(new MemoryPool(1 << 28)), () -> {})) {
            ComposedSets composed = composed(model, meter, seed % 2 == 0 ? 0 : WORK_BEFORE);
            for (int first = 1; first < 10 * QUESTIONS; first += 10) {
                int starts = random.nextInt(4) == 0 ? ReachableSets.ALL : first;
                SetOperation some = new SetOperation.Marking(marked(model, random));
                List<Formula> through = random.nextBoolean() ? any : marked(model, random);
                List<Formula> goal = marked(model, random);
                Fires steps = new Fires(Collections.nCopies(any.size(), List.of()));
                if (through.equals(any) && random.nextBoolean()) {
                    steps = new Fires(model.configurations().stream()
                            .map(net -> IntStream.range(0, net.transitions().size())
                                    .filter(_ -> random.nextInt(6) == 0)
                                    .boxed()
                                    .toList())
                            .toList());
                    goal = random.nextBoolean()
                            ? goal
                            : StateFormula.in(any.size(), _ -> false).formulas();
                }
                MoveFilter moves = random.nextInt(4) == 0 ? MoveFilter.stepsOf(model) : MoveFilter.ALL;
                for (ReachableSets sets : List.of(listed, composed)) {
                    sets.compute(first, some);
                    sets.compute(first + 1, new SetOperation.Marking(through));
                    sets.compute(first + 6, new SetOperation.Marking(goal));
                    sets.compute(first + 7, new SetOperation.Fires(steps.transitions()));
                    sets.compute(first + 2, new SetOperation.Union(first + 6, first + 7));
                    sets.compute(first + 3, new SetOperation.SomePath(first + 1, first + 2, moves));
                    sets.compute(first + 4, new SetOperation.Difference(starts, first + 3));
                }
                if (composed.tryStranded(first + 5, starts, new PathQuestion(through, goal, steps, moves))
                        && !composed.isEmpty(starts)) {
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

    private static ComposedSets composed(Model model, Meter meter, int workBefore) {
        TaskLayouts layouts = new TaskLayouts(model, new Spaces(Store.NONE), CompositionTuning.DEFAULT.grain());
        SymbolicTask task =
                new SymbolicTask(Task.of(model), layouts.build(0, meter, (_, _) -> {}), new Forest(meter, 0));
        Reachability reachability = new Reachability(task);
        reachability.run();
        meter.spend(workBefore);
        return new ComposedSets(
                task,
                reachability,
                task.modes.stream()
                        .map(mode -> ConfigurationCounter.of(task, mode, reachability))
                        .toList(),
                new CompositionTuning(CompositionTuning.DEFAULT.grain(), 0, 1, 0, 0));
    }

    /** Returns for each configuration that one of its places is marked, or is not; or else anything, or nothing. */
    private static List<Formula> marked(Model model, SplittableRandom random) {
        return model.configurations().stream()
                .<Formula>map(net -> net.places().isEmpty() || random.nextInt(3) == 0
                        ? (random.nextBoolean() ? Formula.always() : new Formula.Not(Formula.always()))
                        : new Formula.Comparison(
                                new Formula.Sum(
                                        List.of(random.nextInt(net.places().size())), 0),
                                Formula.Relation.EQUAL,
                                new Formula.Sum(List.of(), random.nextInt(2))))
                .toList();
    }
}
