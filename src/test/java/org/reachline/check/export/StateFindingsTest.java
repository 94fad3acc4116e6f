package org.reachline.check.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSetMultimap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.language.text.Allowance;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.TimeLockSearch;
import org.reachline.states.numbered.EdgeAction;
import org.reachline.states.numbered.GraphVisitor;
import org.reachline.states.numbered.GraphWalker;
import org.reachline.states.numbered.IdRange;
import org.reachline.states.numbered.NumberedEdges;
import org.reachline.states.numbered.NumberedGraph;
import org.reachline.states.numbered.NumberedStates;
import org.reachline.testing.KeptGraphs;
import org.reachline.testing.Models;
import org.reachline.testing.RandomModels;

final class StateFindingsTest {
    private static final String COUNTER = """
            module L { place w = 1, k = %d, j, up = 1, down
              transition x : w[5, inf] ->
              transition u : k -> j when up
              transition f : up -> down when not k
              %s }
            configuration C { instance l : L }
            """;
    private static final String WAY_BACK = "transition v : j -> k when down  transition g : down -> up when not j";

    @TempDir
    private Path folder;

    @Test
    void everyStateOfALongTimeLockIsMarked() {
        assertThat(marksOf(COUNTER.formatted(20_000, WAY_BACK), Allowance.NO_TIME_LOCK, 40_002))
                .containsExactly(List.of("property no_time_lock"));
    }

    @Test
    void noStateOfALongInstantThatEndsIsMarked() {
        assertThat(marksOf(COUNTER.formatted(20_000, ""), Allowance.NO_TIME_LOCK, 20_000))
                .containsExactly(List.of());
    }

    @Test
    void theTimeLocksOfSeededModelsAreThoseOfTheInterpreter() {
        List<Boolean> answers = new ArrayList<>();
        for (int seed = 0; seed < 60; seed++) {
            String name = "seed " + seed;
            try (NumberedGraph graph = KeptGraphs.of(RandomModels.draft(seed).text(), folder)) {
                LongPredicate locked = TimeLockedStates.in(graph);
                Interpreter interpreter = new Interpreter(graph.model());
                visit(graph, 500, (state, id) -> {
                    answers.add(new TimeLockSearch(graph.model(), interpreter).isTimeLock(state));
                    assertThat(locked.test(id)).as(name).isEqualTo(answers.getLast());
                });
            }
        }
        assertThat(Set.copyOf(answers)).contains(true, false);
    }

    @Test
    void aStateOfATimeLockIsMarkedHoweverLongItsLoopIs() {
        assertThat(marksOf(COUNTER.formatted(400_000, WAY_BACK), Allowance.NO_TIME_LOCK, 1))
                .containsExactly(List.of("property no_time_lock"));
    }

    @Test
    void aStandstillThatIsTooLongToSearchIsUndecided() {
        String text = """
                module M { place k = 2000000, j  anytime transition u : k -> j  transition go : j -> when not k }
                configuration C { instance m : M }
                """;

        assertThat(alongAPath(text, Allowance.NO_STANDSTILL, 2_000))
                .containsExactly(List.of("undecided no_standstill"));
    }

    /** Returns the different marks of the first states of a model's graph. */
    private List<List<String>> marksOf(String text, Allowance failed, int states) {
        try (NumberedGraph graph = KeptGraphs.of(text, folder)) {
            StateFindings findings = new StateFindings(
                    graph.model(),
                    new Marks(ImmutableSetMultimap.of(0, failed), Set.of(), List.of(), List.of()),
                    TimeLockedStates.in(graph));
            Set<List<String>> marks = new LinkedHashSet<>();
            visit(graph, states, (state, id) -> marks.add(findings.in(id, state)));
            return List.copyOf(marks);
        }
    }

    /** Returns the different marks of the first states of a model that has only one path, and no time lock. */
    private static List<List<String>> alongAPath(String text, Allowance failed, int states) {
        Model model = Models.parse(text);
        Interpreter interpreter = new Interpreter(model);
        StateFindings findings = new StateFindings(
                model, new Marks(ImmutableSetMultimap.of(0, failed), Set.of(), List.of(), List.of()), _ -> false);
        return Stream.iterate(
                        interpreter.initial(),
                        state -> interpreter.edges(state).getFirst().target())
                .limit(states)
                .map(state -> findings.in(0, state))
                .distinct()
                .toList();
    }

    private static void visit(NumberedGraph graph, int mostStates, ObjLongConsumer<State> action) {
        GraphVisitor visitor = new GraphVisitor() {
            @Override
            public void states(NumberedStates block, boolean anyEdges) {
                for (int index = 0; index < block.size(); index++) {
                    action.accept(block.state(index), block.firstId() + index);
                }
            }

            @Override
            public void edges(EdgeAction step, NumberedEdges edges) {}
        };
        new GraphWalker(graph, visitor).walk(new IdRange(0, Math.min(mostStates, graph.states())));
    }
}
