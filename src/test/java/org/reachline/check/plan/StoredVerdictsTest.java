package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.model.Claim;
import org.reachline.model.Property;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.property.ClaimJudge;
import org.reachline.property.InterpretedSets;
import org.reachline.property.PlainVerdicts;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Allocations;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomClaims;
import org.reachline.testing.RandomModels;

/** An edit to a model's properties costs only the claims that it touches. */
final class StoredVerdictsTest {
    private static final String LINE = """
            module Station {
              place idle = 1, busy
              transition start : idle[1, 2] -> busy
              transition finish : busy[2, 4] -> idle
            }
            configuration Line { instance a : Station  instance b : Station }
            """;
    private static final String LIVE = "property works : live a.start\n";
    private static final String QUICK = "property quick : b.busy leads to b.idle within 4\n";

    @ParameterizedTest
    @ValueSource(
            strings = {
                LIVE,
                QUICK,
                "",
                QUICK + "property renamed : live a.start",
                LIVE + "property quick : b.busy leads to b.idle within 9",
                LIVE + "property quick : b.busy leads to b.idle"
            })
    void deletingRenamingOrRelaxingLeavesNothingToDo(String properties) {
        assertThat(remainder(LIVE + QUICK, properties).stored()).isPresent();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                LIVE + QUICK + "property home : AG EF (a.idle and b.idle)",
                LIVE + "property quick : b.busy leads to b.idle within 3"
            })
    void onlyANewClaimOrABoundThatNeedsATraceIsLeft(String properties) {
        Remainder left = remainder(LIVE + QUICK, properties);

        assertThat(left.stored()).isEmpty();
        assertThat(CanonicalTask.decode(left.task()).claims()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"property works : live b.start", "property quick : a.busy leads to a.idle within 7"})
    void aClaimAboutOneOfTwoEqualStationsServesTheOther(String property) {
        assertThat(remainder(LIVE + QUICK, property).stored()).isPresent();
    }

    @Test
    void storedVerdictsAndTracesServeOtherSetsOfClaimsUnderOtherBounds() {
        int served = 0;
        for (long seed = 0; seed < Integer.getInteger("reachline.seeds", 40); seed++) {
            Task first = seed % 4 == 0 ? RandomClaims.task(Models.parse(LINE), seed) : RandomClaims.task(seed);
            Task second = edited(first, new Random(seed));
            Remainder left = remainder(first, second);
            Task rest = CanonicalTask.decode(left.task());
            Outcome whole = left.completed(new Answer(judged(rest), Source.EXPLORED, List.of()))
                    .outcome();

            PlainVerdicts.assertRight(
                    second, CanonicalTask.withClaimsApart(second).restore(whole).verdicts());
            served += second.claims().size() - rest.claims().size();
        }
        assertThat(served).isGreaterThan(400);
    }

    /** Returns the task with most of its claims, in another order and with other bounds. */
    static Task edited(Task first, Random random) {
        return first.withClaims(first.claims().reversed().stream()
                .filter(_ -> random.nextInt(8) > 0)
                .map(claim -> claim instanceof Claim.LeadsTo leads
                        ? new Claim.LeadsTo(
                                leads.trigger(),
                                leads.response(),
                                leads.least() < 0 ? leads.least() : random.nextInt(4),
                                random.nextInt(7),
                                leads.scope())
                        : claim)
                .toList());
    }

    private static Remainder remainder(String before, String after) {
        return remainder(task(before), task(after));
    }

    private static Remainder remainder(Task before, Task after) {
        try (StoredResults results = new StoredResults(new MemoryStore())) {
            byte[] first = CanonicalTask.withClaimsApart(before).bytes();
            results.putOutcome(first, judged(CanonicalTask.decode(first)));
            return results.remainder(CanonicalTask.withClaimsApart(after).bytes());
        }
    }

    static Outcome judged(Task task) {
        Interpreter interpreter = new Interpreter(task.model());
        return PlainExplorer.explore(task, RandomModels.STATE_LIMIT)
                .withVerdicts(ClaimJudge.judge(task, new InterpretedSets(interpreter, interpreter.initial())));
    }

    static Task task(String properties) {
        ParsedModel parsed = ModelReader.parse(Models.sources(LINE + properties));
        return Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
    }

    @Test
    void thousandsOfVerdictsOutliveTheNextOne() {
        Task all = task(ExtremeModels.repeat(3_000, "property p# : AG a.busy <= # + 1\n"));
        try (StoredResults results = new StoredResults(new MemoryStore())) {
            for (Task task : List.of(all, task(LIVE))) {
                byte[] bytes = CanonicalTask.withClaimsApart(task).bytes();
                results.putOutcome(bytes, judged(CanonicalTask.decode(bytes)));
            }

            assertThat(results.remainder(CanonicalTask.withClaimsApart(
                                            all.withClaims(all.claims().subList(1, 3_000)))
                                    .bytes())
                            .stored())
                    .isPresent();
        }
    }

    /** Labelling a task allocates in proportion to its work. */
    @Test
    void manyEqualStationsAreNotOrderedAnewForEachOfTheirClaims() {
        ParsedModel parsed =
                ModelReader.parse(Models.sources("""
                module Station { place idle = 1, busy  transition start : idle -> busy  transition finish : busy[2, 3] -> idle
                  property used : EF busy  property few : AG busy <= 1 }
                configuration Line { %s }""".formatted(ExtremeModels.repeat(300, "instance s# : Station"))));
        Task task = Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
        List<Verdict> held = Collections.nCopies(task.claims().size(), new Verdict(true, null, null));
        long once =
                Allocations.of(() -> assertThat(TaskDynamics.of(task).bytes()).hasSizeLessThan(16 << 10));

        try (WriteBehind store = new WriteBehind(new MemoryStore())) {
            StoredVerdicts verdicts = new StoredVerdicts(store);
            assertThat(Allocations.of(() -> verdicts.add(task, held))).isLessThan(200 * once);
            assertThat(Allocations.of(() -> assertThat(verdicts.of(task)).isEqualTo(held)))
                    .isLessThan(10 * once);
        }
    }
}
