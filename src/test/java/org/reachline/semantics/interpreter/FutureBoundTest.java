package org.reachline.semantics.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.WholeGraph;

final class FutureBoundTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 300);

    @Test
    void whatItRulesOutNeverComes() {
        int ruledOut = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            ParsedModel parsed = ModelReader.parse(
                    Models.sources(DenseModels.sampleOfWholeLanguage(seed).text()));
            Model model = parsed.model();
            if (PlainExplorer.tryExplore(Task.of(model), 300).isEmpty()) {
                continue;
            }
            Interpreter interpreter = new Interpreter(model);
            for (State start : Iterables.limit(new WholeGraph(parsed).states(), 20)) {
                FutureBound future = new FutureBound(model, start, new SearchBudget(Long.MAX_VALUE));
                for (State later : Traverser.<State>forGraph(
                                state -> Lists.transform(interpreter.edges(state), Edge::target))
                        .breadthFirst(start)) {
                    assertThat(future.mayCome(markingOf(later, model)))
                            .as("seed %d", seed)
                            .isTrue();
                    for (Edge edge : interpreter.edges(later)) {
                        if (edge.move() instanceof Move.Fire fire) {
                            assertThat(fire.transitions())
                                    .as("seed %d", seed)
                                    .allMatch(fired -> future.mayCome(firing(fired, later, model)));
                        }
                    }
                }
                ruledOut += future.mayCome(firing(0, start, model)) ? 0 : 1;
            }
        }
        assertThat(ruledOut).isGreaterThan(SEEDS / 10);
    }

    private static StateFormula markingOf(State state, Model model) {
        Formula same = new Formula.And(IntStream.range(0, state.marking().length)
                .<Formula>mapToObj(place -> new Formula.Comparison(
                        new Formula.Sum(List.of(place), 0),
                        Formula.Relation.EQUAL,
                        new Formula.Sum(List.of(), state.marking()[place])))
                .toList());
        return new StateFormula.Marking(onlyIn(state, model, same, new Formula.Or(List.of())));
    }

    private static StateFormula firing(int transition, State state, Model model) {
        return new StateFormula.Fires(onlyIn(state, model, List.of(transition), List.of()));
    }

    private static <T> List<T> onlyIn(State state, Model model, T there, T elsewhere) {
        return IntStream.range(0, model.configurations().size())
                .mapToObj(index -> index == state.configuration() ? there : elsewhere)
                .toList();
    }
}
