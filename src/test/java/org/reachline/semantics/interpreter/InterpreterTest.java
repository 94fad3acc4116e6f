package org.reachline.semantics.interpreter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

class InterpreterTest {
    @Test
    void thePusherHasItsPublishedCounts() {
        assertThat(PlainExplorer.explore(Models.parse(Models.PUSHER)).shares())
                .map(share -> share.states() + "/" + share.edges())
                .containsExactly("4/5", "4/4");
    }

    @ParameterizedTest
    @CsvSource({
        "p, windows, 0",
        "'p[3, inf]', windows, 3",
        "'p[3, 5]', windows, 3 4 5",
        "'p[3, 5]', earliest, 3",
        "'p[2000000000, inf]', windows, 2000000000",
        "'p[2147483646, 2147483647]', windows, 2147483646 2147483647"
    })
    void timePassesUntilATransitionIsDue(String take, String timing, String delays) {
        Interpreter interpreter = single("place p = 1 transition t : " + take + " ->", "timing " + timing);
        assertThat(interpreter.edges(interpreter.initial()))
                .map(edge -> String.valueOf(edge.move().delay()))
                .containsExactly(delays.split(" "));
    }

    @Test
    void idleTimeCostsNothing() {
        Interpreter interpreter = single("""
                place p = 1, q  transition finish : p[2000000000, inf] -> q  anytime transition fail : p[0, 1] ->
                """, "");
        assertThat(interpreter.within(new SearchBudget(1_000)).edges(interpreter.initial()))
                .map(edge -> edge.move().delay())
                .containsExactly(0L, 1L, 2_000_000_000L);
    }

    @Test
    void aMoveLateInAWideWindowIsFoundWithoutTheEdgesBeforeIt() {
        Interpreter interpreter = single("""
                place p = 1, q = 1  transition finish : p[2000000000, inf] -> q  anytime transition fail : q ->
                """, "");
        State start = interpreter.initial();
        Move late = new Move.Fire(1_999_999_000, List.of(1));
        assertThat(interpreter
                        .within(new SearchBudget(1_000))
                        .moveBetween(start, interpreter.follow(start, late).orElseThrow()))
                .contains(late);
    }

    @Test
    void skippingWaitsLosesNoEdgeAndNoKindOfMove() {
        for (long seed = 0; seed < 150; seed++) {
            Task task = DenseModels.sampleOfWholeLanguage(seed).task();
            Interpreter interpreter = new Interpreter(task.model());
            List<State> states = new ArrayList<>(
                    List.of(State.declared(task.model(), task.entries().getFirst())));
            for (int next = 0; next < states.size(); next++) {
                State state = states.get(next);
                List<Edge> edges = interpreter.edges(state);
                List<Edge> atBounds = new ArrayList<>();
                interpreter.forEachEdgeAtBounds(state, atBounds::add);
                assertThat(edges).containsAll(atBounds);
                assertThat(withoutDelays(atBounds)).isEqualTo(withoutDelays(edges));
                for (Move move : withoutDelays(edges)) {
                    for (long delay = 0; delay < 12; delay++) {
                        Move delayed = move.withDelay(delay);
                        interpreter
                                .follow(state, delayed)
                                .ifPresent(target -> assertThat(edges).contains(new Edge(delayed, target)));
                    }
                }
                Map<State, Move> firstMoves = new LinkedHashMap<>();
                edges.stream()
                        .filter(edge -> !edge.leadsOutside())
                        .forEach(edge -> firstMoves.putIfAbsent(edge.target(), edge.move()));
                firstMoves.forEach((target, move) -> {
                    assertThat(interpreter.moveBetween(state, target)).contains(move);
                    if (!states.contains(target)) {
                        states.add(target);
                    }
                });
            }
        }
    }

    private static Set<Move> withoutDelays(List<Edge> edges) {
        return edges.stream().map(edge -> edge.move().withDelay(0)).collect(Collectors.toSet());
    }

    @Test
    void anyNumberOfTransitionsMayCompete() {
        String rivals = IntStream.range(0, 6_000)
                .mapToObj(index -> "transition t@ : p@ -> on go transition u@ : p@ -> on go place p@ = 1\n"
                        .replace("@", "" + index))
                .collect(Collectors.joining());
        Interpreter interpreter = single("place a = 1 transition go : a -> " + rivals, "");
        assertThat(interpreter.firstEdges(interpreter.initial(), 2))
                .map(edge -> ((Move.Fire) edge.move()).transitions().size())
                .containsExactly(6_001, 6_001);
        assertThatThrownBy(() -> interpreter.within(new SearchBudget(1_000_000)).firstEdges(interpreter.initial(), 1))
                .isInstanceOf(NoVerdictException.class);
    }

    @Test
    void forcedTransitionsThatCompeteGiveSeveralStepsAndOneThatCannotJoinIsLost() {
        Interpreter interpreter = single("""
                place p = 1, q = 1, empty transition start : p ->
                transition left : q -> on start transition right : q -> on start transition lost : empty -> on start
                """, "");
        assertThat(interpreter.edges(interpreter.initial()))
                .map(Edge::move)
                .containsExactlyInAnyOrder(new Move.Fire(0, List.of(0, 1)), new Move.Fire(0, List.of(0, 2)));
    }

    @Test
    void aWideBroadcastIsOneStep() {
        Interpreter interpreter = single(
                "place p = 1 transition start : p -> "
                        + repeat(200, "place q# = 1 transition f# : q# -> on start transition rival# : q# -> on never ")
                        + "place none transition never : none ->",
                "");
        assertThat(interpreter.edges(interpreter.initial()))
                .singleElement()
                .satisfies(edge -> assertThat(edge.target().marking()).containsOnly(0));
    }

    @Test
    void rivalsThatCanNeverWinCauseNoSearch() {
        Interpreter interpreter = single(
                "place p = 1 transition start : p -> "
                        + repeat(60, "place q# = 1 transition f# : q# -> on start transition late# : q# -> on f# "),
                "");
        assertThat(interpreter.edges(interpreter.initial())).hasSize(1);
    }

    @Test
    void oneConcurrentStepIsCheckedWithoutListingTheOthers() {
        Interpreter interpreter = single(repeat(100, "place p# = 1 transition t# : p# -> "), "firing concurrent");
        Move all = new Move.Fire(0, IntStream.range(0, 100).boxed().toList());
        assertThat(interpreter.follow(interpreter.initial(), all).orElseThrow().marking())
                .containsOnly(0);
    }

    @Test
    void aSwitchGivesOneEdgeForEachValueOfTheKeptClocks() {
        Interpreter interpreter = single(
                "place p = 1 transition t : p[2, inf] -> when not p", "switch s : C -> C keep all switch r : C -> C");
        assertThat(interpreter.edges(interpreter.initial()))
                .map(Edge::move)
                .containsExactly(
                        new Move.Reconfigure(0, 0),
                        new Move.Reconfigure(1, 0),
                        new Move.Reconfigure(2, 0),
                        new Move.Reconfigure(0, 1));
    }

    @Test
    void replayStopsAtTheFirstMoveThatIsNoEdge() {
        Interpreter interpreter = single("place p = 5 transition t : p[1, 1] ->", "");
        Move legal = new Move.Fire(1, List.of(0));
        Replay replay =
                interpreter.replay(interpreter.initial(), List.of(legal, legal, new Move.Fire(2, List.of(0)), legal));
        assertThat(replay).isEqualTo(new Replay(new State(0, new int[] {3}, new long[] {0}), 2, false));
    }

    @Test
    void aPlaceNeverWraps() {
        Interpreter interpreter = single("place p = 2147483647 transition t : -> p", "");
        assertThatThrownBy(() -> interpreter.edges(interpreter.initial()))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("m.p");
    }

    @Test
    void followAcceptsExactlyTheListedEdges() {
        for (long seed = 0; seed < 60; seed++) {
            Model model = RandomModels.task(seed).model();
            Interpreter interpreter = new Interpreter(model);
            SplittableRandom random = new SplittableRandom(seed);
            State state = interpreter.initial();
            for (int step = 0; step < 20; step++) {
                List<Edge> edges = interpreter.edges(state);
                assertAgreement(model, interpreter, state, edges);
                List<Edge> inside =
                        edges.stream().filter(edge -> !edge.leadsOutside()).toList();
                state = inside.isEmpty()
                        ? interpreter.initial()
                        : inside.get(random.nextInt(inside.size())).target();
            }
        }
    }

    private static void assertAgreement(Model model, Interpreter interpreter, State state, List<Edge> edges) {
        Map<Move, State> targets = edges.stream().collect(Collectors.toMap(Edge::move, Edge::target));
        assertThat(interpreter.isDeadlock(state)).isEqualTo(edges.isEmpty());
        int transitions =
                model.configurations().get(state.configuration()).transitions().size();
        for (Edge edge : edges) {
            assertThat(interpreter.moveBetween(state, edge.target()).map(targets::get))
                    .contains(edge.target());
            neighbours(edge.move(), transitions)
                    .forEach(move -> assertThat(interpreter.follow(state, move))
                            .isEqualTo(Optional.ofNullable(targets.get(move))));
        }
    }

    /** Returns a move, and those that differ from it by a unit of time or by one transition. */
    private static Stream<Move> neighbours(Move move, int transitions) {
        return switch (move) {
            case Move.Reconfigure(long delay, int index) ->
                Stream.of(move, new Move.Reconfigure(delay + 1, index), new Move.Reconfigure(delay, index + 1));
            case Move.Fire(long delay, List<Integer> step) ->
                Stream.concat(
                        Stream.of(move, new Move.Fire(delay - 1, step), new Move.Fire(delay + 1, step)),
                        IntStream.rangeClosed(0, transitions)
                                .mapToObj(toggled -> new Move.Fire(
                                        delay,
                                        Sets.symmetricDifference(Set.copyOf(step), Set.of(toggled)).stream()
                                                .sorted()
                                                .toList())));
        };
    }

    private static String repeat(int count, String template) {
        return IntStream.range(0, count)
                .mapToObj(index -> template.replace("#", "" + index))
                .collect(Collectors.joining());
    }

    private static Interpreter single(String members, String settings) {
        return new Interpreter(
                Models.parse("module M { " + members + " } configuration C { instance m : M } " + settings));
    }
}
