package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.task.CheckOptions;
import org.reachline.property.WaitCarrying;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;
import org.reachline.testing.RandomModels;
import org.reachline.testing.WholeGraph;

/** On random models, the gate says that no wait gets its response exactly if a walk of the plain interpreter's graph does. */
final class RandomResponsesTest extends WithGate {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 150);
    private static final List<String> SIDES =
            List.of("i1.p0", "i1.p1", "not i1.p0", "i1.t0", "i1.t1", "i0.t0", "i0.p1");

    @Test
    void aWaitIsAnsweredIfItsResponseCanComeBeforeAnyOtherEnd() {
        int[] answers = new int[2];
        for (int seed = 0; seed < SEEDS; seed++) {
            String text = withWait(RandomModels.draft(seed).text(), new SplittableRandom(seed));
            try {
                var _ = ModelReader.parse(Models.sources(text));
            } catch (ModelException _) {
                // Not every model has the names that were drawn.
                continue;
            }
            CheckedModel side = new CheckedModel(Models.sources(text), gate.check(text));
            List<Easing.Question> questions = side.parsed.properties().stream()
                    .filter(one ->
                            one.name().equals("asked") && side.verdictOn(one).isPresent())
                    .map(one -> new Easing.Question(one, ""))
                    .toList();
            FurtherChecks further = new FurtherChecks(gate::check, CheckOptions.DEFAULT, Runnable::run);

            Answers<Easing.Question> lost = new LostResponses(new CutWaits(side, side, further), further)
                    .ask(side, questions)
                    .join();

            assertThat(lost.open()).isEmpty();
            for (Easing.Question question : questions) {
                boolean answered = walkIsAnswered(side.parsed, question.property);
                assertThat(lost.yes().contains(question))
                        .as("seed %s, %s", seed, question.property.title())
                        .isNotEqualTo(answered);
                answers[answered ? 1 : 0]++;
            }
        }
        assertThat(IntStream.of(answers)).as("how often each answer came").allMatch(count -> count > SEEDS / 20);
    }

    private static String withWait(String model, SplittableRandom random) {
        String property = " property asked : %s leads to %s%s\n"
                .formatted(
                        SIDES.get(random.nextInt(SIDES.size())),
                        SIDES.get(random.nextInt(SIDES.size())),
                        random.nextInt(4) == 0 ? "" : " unless " + SIDES.get(random.nextInt(3)));
        return random.nextInt(3) == 0
                ? model + "\n" + property
                : model.replaceAll("configuration \\w+\\s*\\{", "$0" + property);
    }

    private static boolean walkIsAnswered(ParsedModel parsed, Property property) {
        Model model = parsed.model();
        Interpreter interpreter = new Interpreter(model);
        Claim.LeadsTo claim = (Claim.LeadsTo) property.claim();
        StateFormula response = property.excused() == null
                ? claim.response()
                : property.excused().response();
        Predicate<State> goesOn = state -> !holdsIn(WaitObserver.excuseOf(model, property), state);
        List<State> starts = new ArrayList<>();
        for (State state : new WholeGraph(parsed).states()) {
            int here = state.configuration();
            if (!claim.scope().judges(here)) {
                continue;
            }
            if (holdsIn(claim.trigger(), state)) {
                starts.add(state);
            }
            for (Edge edge : interpreter.edges(state)) {
                if (fires(claim.trigger(), state, edge)) {
                    if (fires(response, state, edge)
                            && !claim.trigger().select(List.of(here)).equals(response.select(List.of(here)))) {
                        return true;
                    }
                    starts.add(edge.target());
                }
            }
        }
        Iterable<State> waiting = Traverser.<State>forGraph(state -> interpreter.edges(state).stream()
                        .filter(edge -> goesOn.test(state))
                        .filter(edge -> !(edge.move() instanceof Move.Reconfigure taken)
                                || !claim.scope().isLocal()
                                || WaitCarrying.carries(model, model.switches().get(taken.switchIndex()), claim))
                        .map(Edge::target)
                        .toList())
                .breadthFirst(starts);
        return Streams.stream(waiting)
                .anyMatch(state -> holdsIn(response, state)
                        || (goesOn.test(state)
                                && interpreter.edges(state).stream().anyMatch(edge -> fires(response, state, edge))));
    }

    private static boolean fires(StateFormula side, State state, Edge edge) {
        return side instanceof StateFormula.Fires steps && steps.isFiredBy(state.configuration(), edge.move());
    }

    private static boolean holdsIn(StateFormula side, State state) {
        return side instanceof StateFormula.Marking(List<Formula> formulas)
                && formulas.get(state.configuration()).holds(state.marking());
    }
}
