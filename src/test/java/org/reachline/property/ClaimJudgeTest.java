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
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.compose.Budget;
import org.reachline.compose.Composer;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Work;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;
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
    void whatTheMarkingsTellIsJudgedBeforeAnyMoveIsListed() {
        assertThat(orderOfJudging("property second : EF deadlock  property first : EF m.b"))
                .containsExactly("first", "second");
    }

    @Test
    void aQuickClaimDoesNotWaitForASlowOneOfItsKind() {
        assertThat(orderOfJudging("property slow : AG EF AG EF AG EF m.a  property quick : EX m.b")
                        .getFirst())
                .as("the first to be judged")
                .isEqualTo("quick");
    }

    /** The first response takes a round for each piece on listed states, and a layer for each unit of time in a composition. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClaimThatProvesSlowGivesWayToOneOfTheSameForm(boolean composed) {
        int pieces = composed ? 5_000 : 200;
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module M { place todo = %d, idle = 1, a, b  transition start : idle -> a
                  transition go : a[1, inf] + todo -> b  transition back : b[1, inf] -> a }
                configuration C { instance m : M }  switch again : C -> C keep all
                property slow : m.start leads to not m.todo  property quick : m.b leads to m.a
                """.formatted(pieces)));
        Task task = Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
        List<Integer> turns = new ArrayList<>();

        List<Verdict> verdicts = composed ? compose(task, turns) : judgeListed(task, turns);

        assertThat(turns).containsSubsequence(1, 2, 1);
        assertThat(verdicts).extracting(verdict -> verdict.value().intValue()).containsExactly(2 * pieces - 1, 1);
    }

    /** One search goes back through all 20,000 pieces, and the other through one. */
    @Test
    @KnownIssue(because = "a claim cannot give way within a search", failsWith = "[the claims that are decided first]")
    void aClaimThatIsSlowInOneSearchGivesWayToo() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module M { place todo = 20000, made  transition make : todo -> made }
                configuration C { instance m : M }
                property slow : E[m.todo U m.made == 20000]  property quick : E[m.todo U m.made == 1]
                """));
        Task task = Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
        Interpreter interpreter = new Interpreter(task.model());
        List<List<Boolean>> decided = new ArrayList<>();
        ClaimJudge.Observer noting = new ClaimJudge.Observer() {
            @Override
            public void judging(ClaimAtHand claim, List<Verdict> soFar) {
                decided.add(List.copyOf(Lists.transform(soFar, verdict -> !verdict.equals(Verdict.UNDECIDED))));
            }
        };

        assertThat(ClaimJudge.judge(task, new InterpretedSets(interpreter, interpreter.initial()), noting, false))
                .allMatch(Verdict::holds);

        assertThat(decided).as("the claims that are decided first").contains(List.of(false, true));
    }

    private static List<Verdict> compose(Task task, List<Integer> turns) {
        ClaimSharing noting = new ClaimSharing() {
            @Override
            public boolean isSettled(int claim) {
                turns.add(claim + 1);
                return false;
            }
        };
        Budget budget = new Budget() {
            @Override
            public void poll(long statesKnown) {}

            @Override
            public ClaimSharing sharing() {
                return noting;
            }
        };
        return new Composer(Store.NONE, new MemoryPool(1 << 28))
                .compose(task, budget)
                .outcome()
                .verdicts();
    }

    private static List<String> orderOfJudging(String properties) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module M { place a = 1, b  transition go : a[1, 2] -> b  transition back : b[1, 2] -> a }
                configuration C { instance m : M }
                """ + properties));
        Task task = Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
        List<Integer> turns = new ArrayList<>();
        var _ = judgeListed(task, turns);
        return Lists.transform(
                turns, number -> parsed.properties().get(number - 1).name());
    }

    private static List<Verdict> judgeListed(Task task, List<Integer> turns) {
        Interpreter interpreter = new Interpreter(task.model());
        return ClaimJudge.judge(
                task,
                new InterpretedSets(interpreter, interpreter.initial()),
                new ClaimJudge.Observer() {
                    @Override
                    public void judging(ClaimAtHand claim, List<Verdict> soFar) {
                        turns.add(claim.number());
                    }
                },
                false);
    }
}
