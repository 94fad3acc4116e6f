package org.reachline.proof.bottom;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.decide.Resources;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.model.ordering.StrongParts;
import org.reachline.proof.RandomRaces;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.StationLine;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.warning.TimeLockProof;
import org.reachline.testing.Models;
import org.reachline.testing.WholeGraph;

/**
 * Holds each invariant, the clauses of a step and the rules on components against the listed graph, whether or not a verdict rests on them.
 * The options {@code reachline.firstSeed} and {@code reachline.seeds} choose the random models.
 */
class ListedComponentsTest {
    @Test
    void randomMachinesKeepAllRules() {
        long first = Long.getLong("reachline.firstSeed", 0);
        LongStream.range(first, first + Integer.getInteger("reachline.seeds", 400))
                .forEach(seed -> new Listed(RandomRaces.text(seed)).check());
    }

    /** In turn: a rival of a receiver, a receiver that only such a one drives, two takers and a giver of one counter, and two senders at once. */
    @ParameterizedTest
    @ValueSource(strings = {"""
            place a = 1, b, c = 1, d, e = 1, f  transition send : a[1, inf] -> b
            transition take : c + e -> d + e on send  transition rival : e -> f on send""", """
            place a = 1, b, c = 1, d, e = 1, f, g  transition send : a[1, inf] -> b
            transition take : e -> f on send  transition rival : e -> g on send  transition follow : c -> d on take""", """
            place a = 1, b, stock = 2, x, y  transition send : a[1, inf] -> b
            transition left : stock -> x on send  transition right : stock -> y on send""", """
            place a = 1, b, stock = 1, spare = 1, x  transition send : a[1, inf] -> b
            transition take : stock -> x on send  transition refill : spare -> stock on send""", """
            place a = 1, b, c = 1, d, room = 2, got  transition one : a[1, inf] -> b  transition two : c[1, inf] -> d
            transition take : room -> got on one or two"""})
    void stepsOfSeveralTransitionsKeepAllRules(String body) {
        for (String firing : List.of("single", "concurrent")) {
            new Listed("firing " + firing + "\nmodule M { " + body + " }\nconfiguration C { instance m : M }").check();
        }
    }

    @Test
    void anEventThatOnlyTwoStartersAtOnceLoseIsNotKept() {
        new Listed("""
                firing concurrent
                module Sender { output event sent = send  place a = 1, b  transition send : a[1, inf] -> b }
                module Taker { input required event sent  place room = 1, got
                  transition take : room -> got on sent  anytime transition dust : room -> room }
                configuration C { instance sender : Sender  instance taker : Taker  connect sender.sent -> taker.sent }
                """).check();
    }

    @Test
    void aSwitchThatWaitsForASumMayOpen() {
        new Listed("""
                module M { place a = 1, b = 1, c  transition move : a[1, inf] -> c }
                initial One
                configuration One { instance m : M }
                configuration Two { instance m : M  instance more : M }
                urgent switch forth : One -> Two when m.a + m.b >= 2 keep all
                """).check();
    }

    private static final class Listed {
        private final String text;
        private final ParsedModel parsed;
        private final StationLine line;
        private final FlatLine flat;
        private final ReachProver prover;

        Listed(String text) {
            this.text = text;
            parsed = ModelReader.parse(Models.sources(text));
            line = new StationLine(parsed.model());
            flat = FlatLine.of(
                    line,
                    Lemmas.NONE,
                    parsed.requiredEvents(),
                    _ -> false,
                    _ -> new BitSet(),
                    _ -> true,
                    mode -> TimeLockProof.succeeds(
                            line.mode(mode).net(), parsed.model().rules(), List.of()));
            prover = new ReachProver(
                    flat, List.of(), new SolverMeter(Resources.of(1, 1 << 28).memory(), Long.MAX_VALUE));
        }

        void check() {
            Interpreter interpreter = new Interpreter(parsed.model());
            MutableGraph<State> steps =
                    GraphBuilder.directed().allowsSelfLoops(true).build();
            for (State state : new WholeGraph(parsed).states()) {
                checkInvariants(state);
                steps.addNode(state);
                for (Edge edge : interpreter.edges(state)) {
                    for (RequiredEvent event : parsed.requiredEvents()) {
                        assertThat(prover.kept(flat.modeOf().get(event.configuration()))
                                                .contains(FlatMode.Handshake.of(event))
                                        && event.isLostBy(state.configuration(), edge.move()))
                                .as("a lost event in %s", text)
                                .isFalse();
                    }
                    if (hasOneStarter(state, edge)) {
                        checkStep(state, edge);
                        steps.putEdge(state, edge.target());
                    }
                }
            }
            StrongParts.of(steps).stream()
                    .filter(part -> part.stream().allMatch(state -> part.containsAll(steps.successors(state))))
                    .forEach(bottom -> checkComponent(bottom, interpreter));
        }

        private boolean hasOneStarter(State state, Edge edge) {
            List<Transition> all = line.mode(state.configuration()).net().transitions();
            return edge.move() instanceof Move.Fire step
                    && step.transitions().stream()
                                    .filter(index -> all.get(index).spontaneous())
                                    .count()
                            == 1;
        }

        private int[] tokensOf(State state) {
            int[] tokens = new int[line.placeCount()];
            int[] places = line.mode(state.configuration()).linePlaces();
            IntStream.range(0, places.length).forEach(place -> tokens[places[place]] = state.marking()[place]);
            return tokens;
        }

        private List<Transition.Test> trueTests(State state) {
            Literals literals = prover.invariants.modes.getFirst().pairs().literals;
            int[] tokens = tokensOf(state);
            return IntStream.range(0, literals.size())
                    .mapToObj(literals::test)
                    .filter(test -> test.holds(tokens))
                    .toList();
        }

        private void checkInvariants(State state) {
            int mode = flat.modeOf().get(state.configuration());
            int[] tokens = tokensOf(state);
            Pairs pairs = prover.invariants.modes.get(mode).pairs();
            List<Integer> holding =
                    trueTests(state).stream().map(pairs.literals::of).toList();
            assertThat(holding.stream().allMatch(one -> holding.stream().allMatch(pairs.partnersOf(one)::get)))
                    .as("the pairs of %s in %s", state, text)
                    .isTrue();
            for (Int2LongMap equation : prover.invariants.equations.get(mode)) {
                assertThat(equation.get(AffineSpace.CONSTANT)
                                + IntStream.range(0, tokens.length)
                                        .mapToLong(place -> equation.get(place) * tokens[place])
                                        .sum())
                        .as("%s in %s of %s", equation, state, text)
                        .isZero();
            }
            int[] limits = prover.invariants.limits(mode);
            assertThat(IntStream.range(0, tokens.length).allMatch(place -> tokens[place] <= limits[place]))
                    .as("the limits of %s in %s", state, text)
                    .isTrue();
        }

        private void checkStep(State state, Edge edge) {
            StepClauses steps = prover.invariants.steps.get(flat.modeOf().get(state.configuration()));
            List<Integer> fired = ((Move.Fire) edge.move()).transitions();
            IntList values = new IntArrayList();
            trueTests(state).forEach(test -> values.add(steps.before.of(test)));
            trueTests(edge.target()).forEach(test -> values.add(steps.after.of(test)));
            IntStream.range(0, steps.firing.length)
                    .forEach(index -> values.add((fired.contains(index) ? 1 : -1) * steps.firing[index]));
            assertThat(steps.solver.isSatisfiable(values))
                    .as("%s from %s in %s", edge, state, text)
                    .isTrue();
        }

        /** The goal is all that the component lacks. */
        private void checkComponent(Set<State> bottom, Interpreter interpreter) {
            int mode = bottom.iterator().next().configuration();
            BitSet idle = new BitSet();
            idle.set(0, line.mode(mode).net().transitions().size());
            bottom.forEach(state -> interpreter.edges(state).stream()
                    .filter(edge -> hasOneStarter(state, edge))
                    .forEach(edge -> ((Move.Fire) edge.move()).transitions().forEach(idle::clear)));
            TokenCondition within = TokenConditions.join(
                    false,
                    bottom.stream()
                            .map(state -> TokenConditions.join(true, List.copyOf(trueTests(state))))
                            .toList());
            assertThat(prover.proves(
                            flat.modeOf().get(mode), new ReachClaim(TokenConditions.TRUE, idle, within.negated())))
                    .as("a way out of %s in %s", bottom, text)
                    .isFalse();
        }
    }
}
