package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.proof.LadderRuns.climb;
import static org.reachline.proof.LadderRuns.refuting;
import static org.reachline.proof.LadderRuns.withoutRefuting;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.proof.cover.Logic;
import org.reachline.property.PlainVerdicts;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;
import org.reachline.testing.WholeGraph;

/** Holds every pass, bound and failure of the ladder against the plain definitions. Each claim that is false also climbs every rung, with nothing to refute it. */
final class ProofComparison {
    private static final int RARE_MARKINGS = 4;

    /** The kinds of the questions that hold, and of those that were proved. */
    final Multiset<String> holding = TreeMultiset.create();

    final Multiset<String> proved = TreeMultiset.create();

    /** The same for those that are false. */
    final Multiset<String> failing = TreeMultiset.create();

    final Multiset<String> refuted = TreeMultiset.create();

    private final boolean seeksBottoms;

    ProofComparison() {
        this(false);
    }

    ProofComparison(boolean seeksBottoms) {
        this.seeksBottoms = seeksBottoms;
    }

    enum Outcome {
        PROVED,
        OPEN,
        FALSE
    }

    /** Compares all questions of a model, and tells what has become of the first property with a name. */
    Outcome outcomeOf(String property, String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        if (LadderRuns.proofOf(compare(parsed, text), property).isPresent()) {
            return Outcome.PROVED;
        }
        Claim claim = parsed.properties().stream()
                .filter(one -> one.name().equals(property))
                .findFirst()
                .orElseThrow()
                .claim();
        return PlainVerdicts.of(Task.of(parsed.model()).withClaims(List.of(claim)))
                        .getFirst()
                        .holds()
                ? Outcome.OPEN
                : Outcome.FALSE;
    }

    void compare(String text, String title) {
        compare(ModelReader.parse(Models.sources(text)), title + "\n" + text);
    }

    static ParsedModel withClaims(Model model, List<Claim> claims) {
        return new ParsedModel(
                model,
                claims.stream()
                        .map(claim -> new Property("p", claim, Location.NONE))
                        .toList());
    }

    Board compare(ParsedModel parsed, String title) {
        Board board = climb(parsed, refuting(seeksBottoms));
        List<Claim> claims = parsed.properties().stream().map(Property::claim).toList();
        List<Verdict> verdicts = PlainVerdicts.of(Task.of(parsed.model()).withClaims(claims));
        Truth truth = new Truth(parsed, verdicts);
        for (Question question : board.questions().all()) {
            boolean holds = truth.holds(question);
            String kind = (question instanceof Question.PropertyHolds(int index) ? claims.get(index) : question)
                    .getClass()
                    .getSimpleName();
            holding.add(kind, holds ? 1 : 0);
            if (board.ruling(question).orElse(null) instanceof Ruling.Passed pass) {
                proved.add(kind);
                String subject = question instanceof Question.PropertyHolds(int index)
                        ? parsed.properties().get(index).title()
                        : "";
                assertThat(holds)
                        .as("%s %s by %s, %s", question, subject, pass, title)
                        .isTrue();
                if (question instanceof Question.PropertyHolds(int index)) {
                    compareBounds(pass, verdicts.get(index), subject + ", " + title);
                }
            } else if (board.ruling(question).isPresent()) {
                refuted.add(kind);
                assertThat(holds)
                        .as("%s is refuted by %s, %s", question, board.ruling(question), title)
                        .isFalse();
            }
            failing.add(kind, holds ? 0 : 1);
        }
        List<Claim> tight = justTooTight(claims, verdicts);
        tight.addAll(truth.denialsOfRareMarkings());
        if (board.hasFinding()) {
            Board unrefuted = climb(parsed, withoutRefuting(seeksBottoms));
            board.questions().all().stream()
                    .filter(question -> unrefuted.ruling(question).orElse(null) instanceof Ruling.Passed)
                    .forEach(question -> assertThat(truth.holds(question))
                            .as("%s by %s, %s", question, unrefuted.ruling(question), title)
                            .isTrue());
        }
        Board second = climb(withClaims(parsed.model(), tight), withoutRefuting(seeksBottoms));
        for (int index = 0; index < tight.size(); index++) {
            assertThat(second.ruling(new Question.PropertyHolds(index)).filter(Ruling.Passed.class::isInstance))
                    .as("%s, %s", tight.get(index), title)
                    .isEmpty();
        }
        return board;
    }

    static void compareBounds(Ruling.Passed pass, Verdict verdict, String title) {
        if (pass.atMost() != null) {
            assertThat(verdict.value()).as(title).isLessThanOrEqualTo(BigInteger.valueOf(pass.atMost()));
        }
        if (pass.atLeast() != null && verdict.least() != null) {
            assertThat(verdict.least()).as(title).isGreaterThanOrEqualTo(BigInteger.valueOf(pass.atLeast()));
        }
    }

    /** Returns claims that fail by one unit of time. */
    private static List<Claim> justTooTight(List<Claim> claims, List<Verdict> verdicts) {
        List<Claim> tight = new ArrayList<>();
        for (int index = 0; index < claims.size(); index++) {
            BigInteger longest = verdicts.get(index).exactValue();
            BigInteger least = verdicts.get(index).least();
            if (claims.get(index) instanceof Claim.LeadsTo claim && longest != null && longest.signum() > 0) {
                tight.add(new Claim.LeadsTo(
                        claim.trigger(),
                        claim.response(),
                        least == null ? Claim.LeadsTo.NO_LEAST : least.longValue() + 1,
                        least == null ? longest.longValue() - 1 : Claim.LeadsTo.NO_LIMIT,
                        claim.scope()));
            }
        }
        return tight;
    }

    /** The answers, read off the listed graph. */
    private static final class Truth {
        private final Model model;
        private final List<Verdict> verdicts;
        private final Interpreter interpreter;
        private final WholeGraph graph;
        private final Set<State> standstills;
        private final Set<State> timeLocks;
        private final Set<State> instantCycles;

        Truth(ParsedModel parsed, List<Verdict> verdicts) {
            this.verdicts = verdicts;
            model = parsed.model();
            interpreter = new Interpreter(model);
            graph = new WholeGraph(parsed);
            standstills = graph.unplannedStandstills();
            timeLocks = graph.timeLocks();
            instantCycles = graph.zeroTimeCycles();
        }

        /** Returns false claims, which each deny a marking that few states have. A cover that is a little too small would pass them. */
        List<Claim> denialsOfRareMarkings() {
            Multiset<Claim> denials = LinkedHashMultiset.create();
            graph.states().forEach(state -> denials.add(denialOf(state)));
            return denials.elementSet().stream()
                    .sorted(Comparator.comparingInt(denials::count))
                    .limit(RARE_MARKINGS)
                    .toList();
        }

        private Claim denialOf(State state) {
            int[] marking = state.marking();
            Formula marked = Logic.join(
                    true,
                    IntStream.range(0, marking.length)
                            .filter(place -> marking[place] > 0)
                            .mapToObj(Logic::marked)
                            .toList());
            return new Claim.Holds(StateFormula.allGlobally(new StateFormula.Marking(
                    IntStream.range(0, model.configurations().size())
                            .mapToObj(mode -> mode == state.configuration() ? Logic.not(marked) : Logic.TRUE)
                            .toList())));
        }

        boolean holds(Question question) {
            return switch (question) {
                case Question.PropertyHolds(int index) -> verdicts.get(index).holds();
                case Question.NeverTriggered(int index) -> verdicts.get(index).vacuous();
                case Question.Local local ->
                    graph.states().stream()
                            .filter(state -> state.configuration() == local.configuration())
                            .noneMatch(breaking(local));
            };
        }

        private Predicate<State> breaking(Question.Local question) {
            return switch (question) {
                case Question.InvariantHolds(int where, int index) ->
                    state -> !model.configurations()
                            .get(where)
                            .invariants()
                            .get(index)
                            .formula()
                            .holds(state.marking());
                case Question.NoDeadlock _ -> state -> interpreter.edges(state).isEmpty();
                case Question.NoStandstill _ -> standstills::contains;
                case Question.NoTimeLock _ -> timeLocks::contains;
                case Question.NoZeroTimeCycle(int where) ->
                    state -> instantCycles.contains(state)
                            && LongStream.of(model.configurations().get(where).clockStops())
                                    .anyMatch(stop -> stop > 0);
                case Question.NoLostEvent lost ->
                    state -> interpreter.edges(state).stream()
                            .anyMatch(edge -> lost.event().isLostBy(state.configuration(), edge.move()));
                case Question.NoKeepLoss loss -> loss.loss()::occursIn;
                case Question.NothingToKeep unkept ->
                    state -> !unkept.harmless().holds(state.marking());
                case Question.NeverEntered _ -> _ -> true;
                case Question.NoSwitchOnlyState _ -> this::onlySwitches;
            };
        }

        private boolean onlySwitches(State state) {
            List<Move> moves =
                    interpreter.edges(state).stream().map(edge -> edge.move()).toList();
            return !moves.isEmpty()
                    && moves.stream()
                            .allMatch(move -> move instanceof Move.Reconfigure change
                                    && !model.switches()
                                            .get(change.switchIndex())
                                            .urgent());
        }
    }
}
