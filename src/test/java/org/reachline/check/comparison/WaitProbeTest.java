package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.check.Result;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Fairness;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.property.WaitCarrying;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;
import org.reachline.testing.RandomModels;
import org.reachline.testing.WholeGraph;

/** On random models, the probe says that a wait meets a switch exactly if a walk of the plain interpreter's graph does. */
final class WaitProbeTest extends WithGate {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 40);

    @Test
    void aWaitMeetsTheSwitchesThatAreOpenInItsStates() {
        int[] answers = new int[2];
        for (int seed = 0; seed < SEEDS; seed++) {
            ParsedModel parsed =
                    ModelReader.parse(Models.sources(RandomModels.draft(seed).text()));
            Model model = parsed.model();
            for (Switch change : model.switches()) {
                Claim.LeadsTo claim = claim(model, change.source(), new SplittableRandom(seed));
                if (!holds(parsed, claim, change)) {
                    continue;
                }
                WaitProbe probe = new WaitProbe(model, List.of(change));
                boolean meets = !holds(probe.model(), probe.neverMeets(claim, List.of(change)), change);

                assertThat(meets)
                        .as("seed %s, switch %s", seed, change.name())
                        .isEqualTo(walkMeets(parsed, claim, change));
                answers[meets ? 1 : 0]++;
            }
        }
        assertThat(answers).as("how often each answer came").doesNotContain(0);
    }

    /** One place leads to another, in one configuration alone. */
    private static Claim.LeadsTo claim(Model model, int site, SplittableRandom random) {
        int count = model.configurations().size();
        Supplier<StateFormula> side = () -> {
            Formula marked = Formula.having(
                    new int[] {
                        random.nextInt(model.configurations().get(site).places().size())
                    },
                    new int[] {random.nextInt(2)});
            return new StateFormula.Marking(IntStream.range(0, count)
                    .mapToObj(index -> index == site ? marked : new Formula.Not(Formula.always()))
                    .toList());
        };
        ClaimScope scope =
                new ClaimScope(Collections.nCopies(count, ClaimScope.Presence.ABSENT), Fairness.NONE).judging(site);
        return new Claim.LeadsTo(side.get(), side.get(), Claim.LeadsTo.NO_LEAST, Claim.LeadsTo.NO_LIMIT, scope);
    }

    /** It also holds if its configuration is never entered. */
    private boolean holds(ParsedModel parsed, Claim claim, Switch from) {
        String site = parsed.model().configurations().get(from.source()).name();
        ParsedModel asked =
                parsed.asking(parsed.findingRules(), List.of(new Property("asked", claim, from.location(), "", site)));
        Result.Complete result =
                (Result.Complete) gate.check(() -> asked, CheckOptions.DEFAULT).join();
        assertThat(result.undecided()).isEmpty();
        return result.failedProperties().stream().noneMatch(one -> one.name().equals("asked"));
    }

    private static boolean walkMeets(ParsedModel parsed, Claim.LeadsTo claim, Switch change) {
        Model model = parsed.model();
        Interpreter interpreter = new Interpreter(model);
        Predicate<State> waits = state -> state.configuration() == change.source() && !holdsIn(claim.response(), state);
        List<State> starts = new WholeGraph(parsed)
                .states().stream()
                        .filter(state -> waits.test(state) && holdsIn(claim.trigger(), state))
                        .toList();
        Iterable<State> waiting = Traverser.<State>forGraph(state -> interpreter.edges(state).stream()
                        .filter(edge -> !(edge.move() instanceof Move.Reconfigure taken)
                                || WaitCarrying.carries(model, model.switches().get(taken.switchIndex()), claim))
                        .map(Edge::target)
                        .filter(waits)
                        .toList())
                .breadthFirst(starts);
        return Streams.stream(waiting).anyMatch(state -> change.guard().holds(state.marking()));
    }

    private static boolean holdsIn(StateFormula side, State state) {
        return ((StateFormula.Marking) side)
                .formulas()
                .get(state.configuration())
                .holds(state.marking());
    }
}
