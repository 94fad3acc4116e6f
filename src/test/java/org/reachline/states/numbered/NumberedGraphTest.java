package org.reachline.states.numbered;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ListMultimap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.plan.WholeGraphs;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.Task;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.PartStore;
import org.reachline.testing.DenseModels;
import org.reachline.testing.KeptGraphs;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;
import org.reachline.testing.WholeGraph;

class NumberedGraphTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 200);

    /** Clocks that start together and stop at different times, with others between them. */
    private static final String STAGGERED = """
            module Cell(wait) {
              place idle = 1, quick, slow, other = 1, far, near
              transition start : idle[0, 2] -> quick + slow + near
              transition end : quick[1, inf] + slow[wait, wait + 1] + near[2, inf] -> idle
              transition turn : other[1, 3] -> far
              transition back : far[2, 4] -> other
            }
            configuration C { instance a : Cell(4)  instance b : Cell(5) }
            """;

    /** One marking has more states than a block holds, and one step of a block more edges. */
    private static final String LONG_WINDOWS = """
            module Cell(most) {
              place busy = 1
              transition again : busy[3, most] -> busy
            }
            configuration C { instance a : Cell(11)  instance b : Cell(13)  instance c : Cell(17) }
            """;

    @TempDir
    Path folder;

    @Test
    void seededGraphsAreTheInterpretersEdgeForEdge() {
        int compared = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            String text = DenseModels.sampleOfWholeLanguage(seed).text();
            if (PlainExplorer.tryExplore(Task.of(Models.parse(text)), DenseModels.STATE_LIMIT)
                    .isPresent()) {
                assertIsTheInterpreters(text);
                compared++;
            }
        }
        assertThat(compared).isGreaterThan(SEEDS / 2);
    }

    @Test
    void soAreThoseOfLargerSeededModels() {
        for (int seed = 0; seed < 60; seed++) {
            assertIsTheInterpreters(RandomModels.draft(seed).text());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {Models.PUSHER, STAGGERED, LONG_WINDOWS})
    void plantsAreTheInterpretersEdgeForEdge(String text) {
        assertIsTheInterpreters(text);
    }

    @Test
    void anyStretchesGiveWhatOneWalkGives() {
        try (NumberedGraph graph = KeptGraphs.of(STAGGERED, folder)) {
            Recording pieces = new Recording();
            GraphWalker walker = new GraphWalker(graph, pieces);
            new IdRange(0, graph.states()).split(7).reversed().forEach(walker::walk);

            Recording whole = Recording.of(graph);
            assertThat(pieces.states).isEqualTo(whole.states);
            assertThat(pieces.edges).isEqualTo(whole.edges);
        }
    }

    /** So they depend neither on how the states were cut into parts, nor on which clocks share a level. */
    @Test
    void idsFollowTheTokensAndThenTheClocks() {
        Model model = Models.parse(STAGGERED);
        MemoryStore store = new MemoryStore();
        KeptGraphs.of(STAGGERED, store, folder).close();
        PartStore parts = new PartStore(store);
        GraphManifest manifest = parts.manifest(WholeGraphs.subjectOf(model)).orElseThrow();

        try (NumberedGraph graph = KeptGraphs.load(model, manifest, parts, folder)) {
            List<State> byIds = List.copyOf(Recording.of(graph).states.values());
            List<State> sorted = new ArrayList<>(byIds);
            sorted.sort(Comparator.comparing(State::marking, Arrays::compare)
                    .thenComparing(
                            state -> Arrays.stream(ClockOrders.of(model)[0])
                                    .mapToLong(place -> state.clocks()[place])
                                    .toArray(),
                            Arrays::compare));
            Collections.rotate(sorted, -sorted.indexOf(State.declared(model, 0)));

            assertThat(byIds).isEqualTo(sorted);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"x", "y", "z"})
    void idsDoNotDependOnWhichRevisionWasExploredFirst(String station) {
        String text = """
                module M(p, q) { place a = 1, b  transition go : a[1, p] -> b  transition back : b[2, q] -> a }
                configuration C { instance x : M(3, 4)  instance y : M(2, 5)  instance z : M(4, 3)  %s }
                """;

        MemoryStore store = new MemoryStore();
        KeptGraphs.of(text.formatted("invariant i : %1$s.a or %1$s.b".formatted(station)), store, folder)
                .close();
        PartStore parts = new PartStore(store);
        Model model = Models.parse(text.formatted(""));

        try (NumberedGraph plain = KeptGraphs.of(text.formatted(""), folder);
                NumberedGraph revised = KeptGraphs.load(
                        model, parts.manifest(WholeGraphs.subjectOf(model)).orElseThrow(), parts, folder)) {
            assertThat(ImmutableMultiset.copyOf(Recording.of(revised).edges.entries()))
                    .isEqualTo(
                            ImmutableMultiset.copyOf(Recording.of(plain).edges.entries()));
            assertThat(Recording.of(revised).states).isEqualTo(Recording.of(plain).states);
            assertThat(revised.numbering()).isEqualTo(plain.numbering());
        }
    }

    private void assertIsTheInterpreters(String text) {
        try (NumberedGraph graph = KeptGraphs.of(text, folder)) {
            Model model = graph.model();
            Interpreter interpreter = new Interpreter(model);
            Recording seen = Recording.of(graph);
            Map<State, Long> ids = HashBiMap.create(seen.states).inverse();

            assertThat(ids.get(interpreter.initial())).as(text).isZero();
            assertThat(seen.states.keySet()).as(text).isEqualTo(ContiguousSet.closedOpen(0, graph.states()));
            assertThat(ids.keySet())
                    .as(text)
                    .isEqualTo(new WholeGraph(ModelReader.parse(Models.sources(text))).states());
            seen.states.forEach((id, state) -> assertThat(ImmutableMultiset.copyOf(seen.edges.get(id)))
                    .as(text)
                    .isEqualTo(interpreter.edges(state).stream()
                            .map(edge -> edge.move().delay() + " " + labelOf(model, state, edge.move()) + " "
                                    + ids.get(edge.target()))
                            .collect(ImmutableMultiset.toImmutableMultiset())));
        }
    }

    private static String labelOf(Model model, State source, Move move) {
        return switch (move) {
            case Move.Reconfigure change ->
                "switch " + model.switches().get(change.switchIndex()).name();
            case Move.Fire fire ->
                fire.transitions().stream()
                        .map(model.configurations().get(source.configuration()).transitions()::get)
                        .map(Transition::name)
                        .sorted()
                        .collect(Collectors.joining(" ", "fire ", ""));
        };
    }

    private static final class Recording implements GraphVisitor {
        final SortedMap<Long, State> states = new TreeMap<>();
        final ListMultimap<Long, String> edges = ArrayListMultimap.create();

        static Recording of(NumberedGraph graph) {
            Recording recording = new Recording();
            new GraphWalker(graph, recording).walk(new IdRange(0, graph.states()));
            return recording;
        }

        @Override
        public void states(NumberedStates block, boolean anyEdges) {
            for (int index = 0; index < block.size(); index++) {
                assertThat(states.put(block.firstId() + index, block.state(index)))
                        .isNull();
            }
        }

        @Override
        public void edges(EdgeAction action, NumberedEdges block) {
            for (int edge = 0; edge < block.size(); edge++) {
                edges.put(block.source(edge), block.waitBefore(edge) + " " + action.label() + " " + block.target(edge));
            }
        }
    }
}
