package org.reachline.semantics.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;

final class CauseSearchTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 400);

    @Test
    void aTransitionCanFireJustIfAListedEdgeHasIt() {
        int forcedButLeftOut = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            Model model = (seed % 2 == 0 ? DenseModels.sample(seed) : DenseModels.sampleOfWholeLanguage(seed))
                    .task()
                    .model();
            Interpreter interpreter = new Interpreter(model);
            SplittableRandom random = new SplittableRandom(seed);
            State state = interpreter.initial();
            for (int step = 0; step < 12; step++) {
                List<Edge> edges = interpreter.edges(state).stream()
                        .filter(edge -> !edge.leadsOutside())
                        .toList();
                InterpretedNet net = interpreter.net(state);
                for (int next = 0; net.hasTransition(next); next++) {
                    int transition = next;
                    boolean listed = edges.stream()
                            .anyMatch(edge -> edge.move() instanceof Move.Fire fire
                                    && fire.transitions().contains(transition));
                    assertThat(interpreter.canFire(state, List.of(transition)))
                            .as("seed %d, transition %d in %s", seed, transition, state)
                            .isEqualTo(listed);
                    forcedButLeftOut +=
                            !listed && Window.of(net, transition, state).contains(0) ? 1 : 0;
                }
                state = edges.isEmpty()
                        ? state
                        : edges.get(random.nextInt(edges.size())).target();
            }
        }
        assertThat(forcedButLeftOut).isGreaterThan(SEEDS / 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"single", "concurrent"})
    void theCausesOfATransitionAreFoundWithoutTheStepsOfALadderOfRivals(String firing) {
        String ladder = IntStream.rangeClosed(1, 60)
                .mapToObj(rung -> """
                        place p# = 1  transition l# : p# -> on l@ or r@  transition r# : p# -> on l@ or r@
                        """.replace("#", "" + rung).replace("@", "" + (rung - 1)))
                .collect(Collectors.joining());
        Model model = Models.parse("""
                module M { place p0 = 1, free = 1  transition l0 : p0 ->  transition r0 : p0 ->
                  %s
                  transition reached : free -> on l60
                  transition starved : p0 -> on l60 or r60
                  transition torn : free -> on l60 and r60 }
                configuration C { instance m : M }  firing %s
                """.formatted(ladder, firing));
        Interpreter interpreter = new Interpreter(model).within(new SearchBudget(1_000_000));
        List<String> names = Lists.transform(model.configurations().getFirst().transitions(), Transition::name);

        assertThat(Stream.of("m.reached", "m.starved", "m.torn")
                        .filter(name -> interpreter.canFire(interpreter.initial(), List.of(names.indexOf(name)))))
                .containsExactly("m.reached");
    }
}
