package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Model;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.Dice;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomClaims;

/** Composes {@code anytime} transitions whose windows close. Set {@code -Dreachline.seeds=10000} for a long run. */
final class MissedStepsTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 100);
    private static final int MOST_STATES = 300;
    private static final List<String> PLACES = List.of("a", "b", "c");
    private static final List<String> WINDOWS =
            List.of("[0, 0]", "[0, 1]", "[1, 1]", "[1, 3]", "[2, 2]", "[2, inf]", "");

    private final Compositions compositions = new Compositions(new MemoryPool(1 << 30));

    /** The lamp could wait until it can no longer dim, but no edge leads to that moment. */
    @Test
    void aStateThatCanMissItsOnlyStepIsNoDeadlock() {
        Task task = withAllGoals(Models.parse("""
                module Lamp { place lit = 1, dark
                  anytime transition dim : lit[1, 3] -> dark  transition light : dark[2, 2] -> lit }
                configuration C { instance lamp : Lamp }
                """));

        assertThat(assertRight(task)).isEmpty();
    }

    @Test
    void aStateThatHasMissedItIsOne() {
        Task task = withAllGoals(Models.parse("""
                module Lamp { place lit = 1, dark
                  anytime transition dim : lit[1, 3] -> dark  transition light : dark[2, 2] -> lit }
                module Fuse { place whole = 1, blown  anytime transition blow : whole -> blown }
                configuration C { instance lamp : Lamp  instance fuse : Fuse }
                """));

        assertThat(assertRight(task)).contains(Goal.Kind.DEADLOCK);
    }

    @Test
    void randomModelsHaveTheCountsGoalsAndVerdictsOfTheDefinitions() {
        Map<Goal.Kind, Long> met = LongStream.range(0, SEEDS)
                .parallel()
                .boxed()
                .flatMap(seed -> {
                    Model model = Models.parse(model(new Dice(seed)));
                    if (PlainExplorer.tryExplore(Task.of(model), MOST_STATES).isEmpty()) {
                        return List.<Goal.Kind>of().stream();
                    }
                    assertRight(RandomClaims.task(model, seed));
                    return assertRight(withAllGoals(model)).stream().distinct();
                })
                .collect(Collectors.groupingBy(kind -> kind, Collectors.counting()));

        assertThat(List.of(Goal.Kind.DEADLOCK, Goal.Kind.STANDSTILL))
                .allMatch(kind -> met.getOrDefault(kind, 0L) > SEEDS / 20);
    }

    /** Returns the kinds of the goals that are met. */
    private List<Goal.Kind> assertRight(Task task) {
        Map<String, Outcome> outcomes = compositions.of(task);
        outcomes.values().forEach(outcome -> Outcomes.assertRight(task, outcome));
        return outcomes.get("composed").witnesses().stream()
                .map(witness -> witness.goal().kind())
                .toList();
    }

    private static Task withAllGoals(Model model) {
        return new Task(model, List.of(model.initial()), true, true, List.of());
    }

    private static String model(Dice dice) {
        String second = dice.chance(0.5)
                ? ""
                : "configuration D { instance x : X }  initial C\n%s switch away : C -> D when y.%s %s\n"
                                .formatted(
                                        dice.chance(0.3) ? "urgent" : "",
                                        dice.of(PLACES),
                                        dice.chance(0.7) ? "keep x" : "")
                        + (dice.chance(0.6)
                                ? "switch back : D -> C when x.%s keep x\n".formatted(dice.of(PLACES))
                                : "");
        return (dice.chance(0.25) ? "firing concurrent\n" : "")
                + (dice.chance(0.3) ? "timing earliest\n" : "")
                + module("X", dice)
                + module("Y", dice)
                + """
                configuration C { instance x : X  instance y : Y
                  connect x.fired -> y.told  connect x.ready -> y.may  connect y.ready -> x.may }
                allow unconnected_input
                """
                + second;
    }

    /** Its first transition can be missed. */
    private static String module(String name, Dice dice) {
        String others = IntStream.range(0, dice.between(1, 3))
                .mapToObj(index -> {
                    boolean forced = name.equals("Y") && dice.chance(0.2);
                    return "%s transition u%d : %s%s -> %s %s %s\n"
                            .formatted(
                                    !forced && dice.chance(0.4) ? "anytime" : "",
                                    index,
                                    dice.chance(0.6) ? PLACES.get((index + 1) % PLACES.size()) : dice.of(PLACES),
                                    dice.of(WINDOWS),
                                    dice.of(PLACES),
                                    dice.chance(0.3) ? dice.of("when may", "when not may") : "",
                                    forced ? "on told" : "");
                })
                .collect(Collectors.joining());
        return """
                module %s { input event told  input condition may  output event fired = t  output condition ready = %s
                  place a = 1, b, c
                  anytime transition t : a%s -> %s
                  %s }
                """.formatted(name, dice.of(PLACES), dice.of(WINDOWS.subList(0, 5)), dice.of(PLACES), others);
    }
}
