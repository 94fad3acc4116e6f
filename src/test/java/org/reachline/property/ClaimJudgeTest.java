package org.reachline.property;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Work;
import org.reachline.platform.store.Cbor;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.CyclingLines;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;
import org.reachline.testing.RandomClaims;

class ClaimJudgeTest {
    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("reachline.seeds", 120));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theVerdictsOnACanonicalTaskAreThoseOfTheDefinitions(long seed) {
        assertJudgedRight(RandomClaims.task(seed));
        assertJudgedRight(CyclingLines.task(seed));
    }

    private static void assertJudgedRight(Task task) {
        CanonicalTask canonical = CanonicalTask.of(task);
        Task decoded = CanonicalTask.decode(canonical.bytes());
        Interpreter interpreter = new Interpreter(decoded.model());

        List<Verdict> verdicts = ClaimJudge.judge(decoded, new InterpretedSets(interpreter, interpreter.initial()));

        Outcome sent = Cbor.read(
                Cbor.write(new Outcome(true, List.of(), List.of(), Work.NONE, verdicts, false)), Outcome.class);
        PlainVerdicts.assertRight(task, canonical.restore(sent).verdicts());
    }

    /** The seeds are of use only if they reach each case. */
    @Test
    void theSeedsHaveVerdictsThatFairnessDecidesAndTimesWithoutABound() {
        Multiset<String> cases = HashMultiset.create();
        seeds().mapToObj(CyclingLines::task).forEach(task -> {
            List<Claim> claims = task.claims().stream()
                    .filter(Claim.LeadsTo.class::isInstance)
                    .map(Claim.LeadsTo.class::cast)
                    .<Claim>flatMap(leads -> Stream.of(
                            leads,
                            new Claim.LeadsTo(
                                    leads.trigger(),
                                    leads.response(),
                                    leads.least(),
                                    leads.limit(),
                                    leads.scope().withoutFairness())))
                    .toList();
            for (List<Verdict> both :
                    Lists.partition(PlainVerdicts.of(new Task(task.model(), task.entries(), false, claims)), 2)) {
                Verdict fair = both.getFirst();
                if (fair.holds() && !both.getLast().holds()) {
                    cases.add(fair.value() == null ? "no bound" : "cycles in no time");
                }
                if (fair.least() != null && fair.least().signum() > 0) {
                    cases.add("least time");
                }
            }
        });

        assertThat(List.of("no bound", "cycles in no time", "least time"))
                .as("%s", cases)
                .allMatch(one -> cases.count(one) >= 10);
    }

    @Test
    void anOperationCanBeSent() {
        Formula.Sum sum = new Formula.Sum(List.of(1, 2), 3);
        Formula comparison = new Formula.Comparison(sum, Formula.Relation.LESS, sum);
        for (SetOperation operation : List.of(
                new SetOperation.Marking(
                        List.of(Formula.always(), new Formula.Not(new Formula.Or(List.of(comparison))))),
                new SetOperation.Predecessors(
                        1, MoveFilter.SWITCHES.avoiding(new StateFormula.Fires(List.of(List.of(2))))),
                new SetOperation.AtRest())) {
            assertThat(Cbor.read(Cbor.write(operation), SetOperation.class)).isEqualTo(operation);
        }
    }

    @Test
    void claimsAreJudgedFromTheCheapestKindToTheDearest() {
        assertThat(orderOfJudging(
                        "property third : m.a leads to m.b  property second : AG EF m.a  property first : EF m.b"))
                .containsExactly("first", "second", "third");
    }

    @Test
    @KnownIssue(because = "claims of one kind take no turns", failsWith = "the first to be judged")
    void aQuickClaimDoesNotWaitForASlowOneOfItsKind() {
        assertThat(orderOfJudging("property slow : AG EF AG EF AG EF m.a  property quick : EX m.b")
                        .getFirst())
                .as("the first to be judged")
                .isEqualTo("quick");
    }

    private static List<String> orderOfJudging(String properties) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module M { place a = 1, b  transition go : a[1, 2] -> b  transition back : b[1, 2] -> a }
                configuration C { instance m : M }
                """ + properties));
        Task task = Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
        Interpreter interpreter = new Interpreter(task.model());
        List<String> judged = new ArrayList<>();

        var _ = ClaimJudge.judge(
                task,
                new InterpretedSets(interpreter, interpreter.initial()),
                new ClaimJudge.Observer() {
                    @Override
                    public void judging(ClaimAtHand claim, List<Verdict> soFar) {
                        judged.add(parsed.properties().get(claim.number() - 1).name());
                    }
                },
                false);

        return judged;
    }
}
