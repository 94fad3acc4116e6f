package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.ClaimScope.Presence;
import org.reachline.model.Configuration;
import org.reachline.model.Fairness;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.StationLine;
import org.reachline.property.PlainVerdicts;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.WholeGraph;

/** Runs the {@link BottomProofs} with no other rule beside them, and holds each of their passes against the listed graph. */
final class BottomComparison {
    private static final int MARKINGS_OF_A_MODE = 6;

    /** The kinds of the questions that hold, of those that were proved, and of those that are false. */
    final Multiset<String> holding = TreeMultiset.create();

    final Multiset<String> proved = TreeMultiset.create();
    final Multiset<String> failing = TreeMultiset.create();

    /** All models share its store, so a key that lacked something would soon give a wrong answer. */
    private final Resources resources =
            new Resources(() -> 1, new MemoryAccount(new MemoryPool(1 << 28)), new MemoryStore());

    static Board prove(ParsedModel parsed, Lemmas lemmas) {
        return prove(new Board(new ModelQuestions(parsed)), lemmas, false, Resources.of(1, 1 << 28));
    }

    /** Returns a board that knows all that fires, as long walks would. */
    static Board afterWalks(ParsedModel parsed) {
        Board board = new Board(new ModelQuestions(parsed));
        Interpreter interpreter = new Interpreter(parsed.model());
        for (State state : new WholeGraph(parsed).states()) {
            BitSet fired = new BitSet();
            for (Edge edge : interpreter.edges(state)) {
                if (edge.move() instanceof Move.Fire step) {
                    step.transitions().forEach(fired::set);
                }
            }
            board.sawFire(state.configuration(), fired);
        }
        return board;
    }

    /** @param timed whether covers of single stations tell it which transitions never fire */
    static Board prove(Board board, Lemmas lemmas, boolean timed, Resources resources) {
        StationLine line = new StationLine(board.questions().model());
        List<ModeCluster> clusters =
                timed ? List.of(LemmaComparison.clusterOf(new Board(board.questions()), line)) : List.of();
        new BottomProofs(board, line, new TimeProofs(board, line), new IdleLemmas(board, line, clusters))
                .prove(PathGoals.of(board, line), lemmas, Effort.SLICES, resources);
        return board;
    }

    /** Asks of each transition whether it is live, and of some markings whether they can be reached again. */
    void compare(ParsedModel parsed, long seed, String title) {
        Random random = new Random(seed);
        Model model = parsed.model();
        WholeGraph graph = new WholeGraph(parsed);
        Lemmas lemmas = random.nextBoolean() ? Lemmas.NONE : unmarkedPlaces(model, graph.states());
        compareEvents(parsed, graph, lemmas, title);
        List<Claim> claims = new ArrayList<>();
        for (int mode = 0; mode < model.configurations().size(); mode++) {
            addClaims(model, mode, random, claims);
        }
        Board board =
                prove(afterWalks(ProofComparison.withClaims(model, claims)), lemmas, random.nextBoolean(), resources);
        List<Verdict> verdicts = PlainVerdicts.of(Task.of(model).withClaims(claims));
        for (int index = 0; index < claims.size(); index++) {
            note(
                    claims.get(index).scope().isLocal() ? "local" : "whole graph",
                    verdicts.get(index).holds(),
                    board.ruling(new Question.PropertyHolds(index)).isPresent(),
                    claims.get(index) + ", " + title);
        }
    }

    private void compareEvents(ParsedModel parsed, WholeGraph graph, Lemmas lemmas, String title) {
        Board board = prove(parsed, lemmas);
        Interpreter interpreter = new Interpreter(parsed.model());
        for (RequiredEvent event : parsed.requiredEvents()) {
            note(
                    "event",
                    graph.states().stream()
                            .filter(state -> state.configuration() == event.configuration())
                            .flatMap(state -> interpreter.edges(state).stream())
                            .noneMatch(edge -> event.isLostBy(event.configuration(), edge.move())),
                    board.ruling(new Question.NoLostEvent(event)).isPresent(),
                    event + ", " + title);
        }
        Set<State> standstills = graph.standstills();
        for (int index = 0; index < parsed.model().configurations().size(); index++) {
            int mode = index;
            note(
                    "movement",
                    graph.states().stream()
                            .filter(state -> state.configuration() == mode)
                            .noneMatch(state -> standstills.contains(state)
                                    || interpreter.edges(state).isEmpty()),
                    board.ruling(new Question.NoDeadlock(mode)).isPresent()
                            || board.ruling(new Question.NoStandstill(mode)).isPresent(),
                    "mode " + mode + ", " + title);
        }
    }

    private void note(String kind, boolean holds, boolean isProved, String title) {
        assertThat(isProved && !holds).as("a false pass of %s %s", kind, title).isFalse();
        (holds ? holding : failing).add(kind);
        proved.add(kind, isProved ? 1 : 0);
    }

    /** These often rest on timing, as the lemma that a watchdog never trips does. */
    private static Lemmas unmarkedPlaces(Model model, Set<State> states) {
        StationLine line = new StationLine(model);
        Lemmas lemmas = Lemmas.NONE;
        for (int index = 0; index < model.configurations().size(); index++) {
            int mode = index;
            for (int place :
                    IntStream.range(0, line.mode(mode).linePlaces().length).toArray()) {
                if (states.stream().noneMatch(state -> state.configuration() == mode && state.marking()[place] > 0)) {
                    lemmas = lemmas.withInvariant(mode, line.condition(mode, Logic.not(Logic.marked(place))));
                }
            }
        }
        return lemmas;
    }

    private static void addClaims(Model model, int mode, Random random, List<Claim> claims) {
        int modes = model.configurations().size();
        Configuration net = model.configurations().get(mode);
        List<StateFormula> goals = new ArrayList<>();
        net.transitions()
                .forEach(own -> goals.add(
                        StateFormula.Fires.where(model, other -> other.name().equals(own.name()))));
        for (int count = 0; count < MARKINGS_OF_A_MODE && !net.places().isEmpty(); count++) {
            goals.add(markingIn(modes, mode, formulaOf(net, random)));
        }
        List<Presence> presence = new ArrayList<>(Collections.nCopies(modes, Presence.ABSENT));
        presence.set(mode, Presence.JUDGED);
        StateFormula leaving =
                StateFormula.opening(model, index -> model.switches().get(index).urgent());
        for (StateFormula goal : goals) {
            StateFormula excuse = random.nextInt(3) > 0 || net.places().isEmpty()
                    ? leaving
                    : markingIn(modes, mode, formulaOf(net, random));
            StateFormula again = StateFormula.existsFinally(goal);
            StateFormula excused = StateFormula.or(List.of(excuse, again));
            claims.add(new Claim.Holds(
                    StateFormula.allGlobally(random.nextInt(4) > 0 ? excused : again),
                    new ClaimScope(presence, Fairness.NONE)));
            claims.add(new Claim.Holds(
                    StateFormula.allGlobally(random.nextInt(4) > 0 ? again : excused), ClaimScope.WHOLE_GRAPH));
        }
    }

    private static StateFormula markingIn(int modes, int mode, Formula formula) {
        return new StateFormula.Marking(IntStream.range(0, modes)
                .mapToObj(own -> own == mode ? formula : Logic.FALSE)
                .toList());
    }

    private static Formula formulaOf(Configuration net, Random random) {
        List<Formula> parts = new ArrayList<>();
        for (int count = random.nextInt(3); count >= 0; count--) {
            Formula.Relation[] relations = Formula.Relation.values();
            List<Integer> places = random.ints(
                            1 + random.nextInt(2), 0, net.places().size())
                    .boxed()
                    .toList();
            parts.add(
                    random.nextBoolean()
                            ? Logic.marked(places.getFirst())
                            : new Formula.Comparison(
                                    new Formula.Sum(places, 0),
                                    relations[random.nextInt(relations.length)],
                                    new Formula.Sum(List.of(), random.nextInt(3))));
        }
        return Logic.join(random.nextInt(3) > 0, parts);
    }
}
