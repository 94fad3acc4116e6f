package org.reachline.property;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.TaskSpaces;
import org.reachline.compose.Composer;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.Property;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.CheckOptions.Method;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Dice;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

/** Batches with a retry for each piece, and loops with a long period. For a long run, set {@code -Dreachline.seeds=COUNT}. */
final class LongCyclesTest {
    private static final String FILLER = """
            module Filler(batch) { output event made = good
              place idle = 1, ready, filling, checked, bottles, draining, pouring
              transition begin : idle[5, inf] -> ready
              transition fill : ready[1, inf] -> filling when bottles < batch
              transition reject : filling[2, inf] -> ready  fair good
              %s }
            configuration Line { instance f : Filler(%d) }
            property ends : f.begin leads to f.pack  property rests : AG AF f.idle
            """;
    private static final List<String> BATCHES = List.of(
            "transition good : filling[2, inf] -> ready + bottles  transition pack : ready + batch * bottles -> idle",
            """
            transition good : filling[2, inf] -> checked  transition count : checked -> ready + bottles
            transition pack : ready + batch * bottles -> idle""",
            """
            transition good : filling[2, inf] -> ready + bottles  transition turn : ready -> draining when bottles >= batch
            transition tilt : draining[1, inf] -> pouring when bottles  transition slip : pouring[1, inf] -> draining
            transition pour : pouring[1, inf] + bottles -> draining  fair pour
            transition pack : draining -> idle when not bottles""");

    private static final String POLLED_OVEN = """
            module Oven { place baking = 1, done, ready = 1, reading
              transition finish : baking[%d, inf] -> done  transition poll : ready[1, inf] -> reading
              transition retry : reading -> reading  transition good : reading -> ready  fair good }
            configuration Line { instance o : Oven }  property ends : o.baking leads to o.done""";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aBatchTakesNoRoundForEachPiece(int kind) {
        assertHoldsAfterFewCalls(task(FILLER.formatted(BATCHES.get(kind), 1_000)));
    }

    @Test
    @KnownIssue(
            because = "each piece leads to a loop that changes the count both ways",
            failsWith = "calls of the sets")
    void aBatchWhoseEveryPieceCanLeadToAFaultTakesNoRoundForEach() {
        String fault = """
                transition jam : filling[2, inf] -> checked
                transition spill : checked[1, inf] + bottles -> pouring
                transition refill : pouring[1, inf] -> checked + bottles""";

        assertThat(verdictsAfterFewCalls(task(FILLER.formatted(BATCHES.getFirst() + "\n" + fault, 300))))
                .isNotEmpty()
                .noneMatch(Verdict::holds);
    }

    @Test
    void aLongTimerTakesNoRoundForEachTick() {
        assertHoldsAfterFewCalls(task("""
                module Oven { place baking = 1, done, ready = 1, reading
                  transition finish : baking[1000, inf] -> done  transition poll : ready[1, inf] -> reading
                  transition retry : reading -> reading  transition good : reading -> ready  fair good }
                configuration Line { instance o : Oven }  property ends : AF o.done"""));
    }

    /** A switch may be taken after any wait, so each tick has a cycle of switches in no time. */
    @Test
    void norDoesItWhereModesChangeMeanwhile() {
        assertHoldsAfterFewCalls(task("""
                module Oven { place baking = 1, done  transition finish : baking[400, inf] -> done  fair finish }
                configuration A { instance o : Oven }  configuration B extends A {}  initial A
                switch there : A -> B keep all  switch back : B -> A keep all
                property ends : o.baking leads to o.done"""));
    }

    private static void assertHoldsAfterFewCalls(Task task) {
        assertThat(verdictsAfterFewCalls(task)).isNotEmpty().allMatch(Verdict::holds);
    }

    private static List<Verdict> verdictsAfterFewCalls(Task task) {
        AtomicInteger calls = new AtomicInteger();
        ReachableSets real = listed(task);
        ReachableSets counted = Reflection.newProxy(ReachableSets.class, (_, method, arguments) -> {
            assertThat(calls.incrementAndGet()).as("calls of the sets").isLessThan(3_000);
            return method.invoke(real, arguments);
        });

        return ClaimJudge.judge(task, counted);
    }

    @Test
    void aComposedBatchTakesNoSearchThroughAllItsTimeForEachPiece() {
        LongFunction<String> line = batch -> FILLER.formatted(BATCHES.getFirst(), batch);

        assertThat(pollsToCompose(line.apply(600))).isLessThan(10 * pollsToCompose(line.apply(150)));
    }

    @Test
    @KnownIssue(
            because = "each unit of the wait has a set that names most values of the clock",
            failsWith = "polls for four times the wait")
    void aComposedWaitThatCanBeginAtAnyTimeCostsInProportionToItsLength() {
        assertThat(pollsToCompose(POLLED_OVEN.formatted(2_000)))
                .as("polls for four times the wait")
                .isLessThan(8 * pollsToCompose(POLLED_OVEN.formatted(500)));
    }

    /** The line has 6,004 states. */
    @Test
    void aLongWaitIsComposedInLittleMemory() {
        Task task = task(POLLED_OVEN.formatted(3_000));
        Composer composer = new Composer(Store.NONE, new MemoryPool(32 << 20));

        assertThat(composer.compose(task, _ -> {}).outcome().verdicts()).allMatch(Verdict::holds);
    }

    /** Without a retry, no steps go round in no time. */
    @Test
    void soIsOneThatIsFollowedForwardsWithTheTracesThatBreakItsBounds() {
        Task task = task("""
                module Oven { place cold = 1, baking, done, ready = 1, reading
                  transition light : cold[1, inf] -> baking  transition finish : baking[3000, inf] -> done
                  transition poll : ready[1, inf] -> reading  transition good : reading -> ready }
                configuration Line { instance o : Oven }
                property late : o.baking leads to o.done within 2999  property early : o.light leads to o.done after 3001
                """);
        Composer composer = new Composer(Store.NONE, new MemoryPool(32 << 20));

        List<Verdict> verdicts = composer.compose(task, _ -> {}).outcome().verdicts();

        assertThat(verdicts).noneMatch(Verdict::holds);
        assertThat(verdicts)
                .allSatisfy(
                        verdict -> assertThat(verdict.trace().moves().size()).isGreaterThan(3000));
        assertThat(verdicts.getFirst().value()).isEqualTo(3000);
        assertThat(verdicts.getLast().least()).isEqualTo(3000);
    }

    @Test
    void waitsOfHundredsOfUnitsHaveTheVerdictsOfTheDefinitions() {
        for (int seed = 0; seed < Integer.getInteger("reachline.seeds", 20); seed++) {
            Dice dice = new Dice(seed);
            assertRightByAllMethods(task("""
                    module Oven { place cold = 1, baking, done, ready = 1, reading
                      transition light : cold[1, inf] -> baking  transition finish : baking[%d, inf] -> done
                      transition poll : ready[%d, inf] -> reading  transition good : reading -> ready  %s }
                    configuration Line { instance o : Oven }  %s
                    property late : o.baking leads to o.done within %d  property early : o.light leads to o.done after %d
                    """.formatted(
                            dice.between(130, 500),
                            dice.between(1, 3),
                            dice.of(List.of(
                                    "",
                                    "transition retry : reading -> reading  fair good",
                                    "transition again : done[3, inf] -> cold",
                                    "transition anew : baking[129, inf] + reading -> baking + ready")),
                            dice.of(
                                    List.of(
                                            "",
                                            "configuration Other extends Line {} initial Line switch there : Line -> Other when o.reading keep all")),
                            dice.between(100, 500),
                            dice.between(100, 500))));
        }
    }

    private static long pollsToCompose(String line) {
        AtomicLong polls = new AtomicLong();
        assertThat(new Composer(Store.NONE, new MemoryPool(1 << 28))
                        .compose(task(line), _ -> polls.incrementAndGet())
                        .outcome()
                        .verdicts())
                .allMatch(Verdict::holds);
        return polls.get();
    }

    @Test
    void batchesWithFaultsAndModesHaveTheVerdictsOfTheDefinitions() {
        List<String> phases = List.of("idle", "ready", "filling", "checked", "draining", "pouring");
        for (int seed = 0; seed < Integer.getInteger("reachline.seeds", 60); seed++) {
            Dice dice = new Dice(seed);
            StringBuilder body = new StringBuilder(dice.of(BATCHES));
            for (int fault = dice.between(0, 3); fault > 0; fault--) {
                body.append(" transition x%d : %s%s -> %s%s when bottles >= %6$d and bottles < %7$d %8$s"
                        .formatted(
                                fault,
                                dice.of(phases) + dice.of(List.of("[1, inf]", "[2, inf]")),
                                dice.of(List.of("", " + bottles")),
                                dice.of(phases),
                                dice.of(List.of("", "", " + bottles")),
                                dice.between(0, 8),
                                dice.between(2, 12),
                                dice.of(List.of("", "", "fair x" + fault, "rare x" + fault))));
            }
            String modes = dice.chance(0.5)
                    ? ""
                    : "configuration Other extends Line {} initial Line switch there : Line -> Other when f.bottles == %d keep all switch back : Other -> Line when f.bottles == %d %s"
                            .formatted(dice.between(0, 6), dice.between(0, 9), dice.of(List.of("", "keep all")));
            assertRightByAllMethods(task(FILLER.formatted(body, 16) + modes));
        }
    }

    @Test
    void timersWithRetriesAndModesHaveTheVerdictsOfTheDefinitions() {
        List<String> extras = List.of(
                "transition x# : baking[%d, inf] -> baking",
                "transition x# : baking[0, %d] + reading -> baking + reading",
                "transition x# : cooling[%d, inf] -> baking",
                "transition x# : cooling[%d, inf] + reading -> cooling + ready",
                "anytime transition x# : open[%d, inf] -> shut",
                "transition x# : ready[0, %d] + cooling -> reading + cooling",
                "anytime transition x# : reading[%d, inf] -> ready");
        for (int seed = 0; seed < Integer.getInteger("reachline.seeds", 60); seed++) {
            Dice dice = new Dice(seed);
            StringBuilder body = new StringBuilder();
            for (int extra = dice.between(0, 3); extra > 0; extra--) {
                String line = dice.of(extras).formatted(dice.between(1, 20))
                        + dice.of(List.of("", "", " fair x#", " rare x#"));
                body.append(line.replace("#", Integer.toString(extra))).append('\n');
            }
            String modes = dice.chance(0.5)
                    ? ""
                    : "configuration Other { instance o : Oven(%d) } initial Line switch there : Line -> Other when o.ready keep o switch back : Other -> Line when o.%s %s"
                            .formatted(
                                    dice.of(List.of(24, 24, 17)),
                                    dice.of(List.of("ready", "reading")),
                                    dice.of(List.of("", "keep o", "keep o")));

            assertRightByAllMethods(task("""
                    module Oven(time) { place baking = 1, cooling, done, open = 1, shut, ready = 1, reading
                      transition bake : baking[time, inf] -> cooling when open
                      transition cool : cooling[18, inf] -> done
                      transition poll : ready[%d, inf] -> reading
                      transition retry : reading -> reading  transition good : reading -> ready  fair good
                      %s }
                    configuration Line { instance o : Oven(24) } %s
                    property ends : AG AF o.done  property cools : o.baking leads to o.cooling
                    property stays : EF EG not o.done
                    """.formatted(dice.of(List.of(1, 1, 12)), body, modes)));
        }
    }

    /** The least times have a common period of 65,231. */
    @Test
    void aLoopDoesNotGoRoundTheCommonPeriodOfAllStations() {
        Task task = task("""
                module Station(least) { place busy = 1  transition t : busy[least, 44] -> busy }
                module Gripper { place open, closed = 1, jammed
                  transition release : closed[2, inf] -> open  transition jam : closed[2, inf] -> jammed }
                configuration Line { instance g : Gripper
                  instance a : Station(37)  instance b : Station(41)  instance c : Station(43) }
                property lets_go : g.closed leads to g.open  property opens : AF g.open
                """);

        assertThat(assertRightByAllMethods(task))
                .filteredOn(verdict -> !verdict.holds())
                .hasSize(8)
                .allSatisfy(verdict -> assertThat(verdict.trace().moves()).hasSizeBetween(1, 100));
    }

    /** All stations can come round in 1,525 units. */
    @Test
    void aLoopBesideAScanCycleHasATrace() {
        UnaryOperator<String> line = scan -> """
                module Station(d) { place a = 1, b, never  transition x : a[1, 2] -> b  transition y : b[d, d] -> a }
                module Scan { place a = 1  transition tick : a[1, inf] -> a }
                configuration A { instance r0 : Station(60)  instance r1 : Station(100)  instance r2 : Station(126) %s }
                property p : AF r0.never
                """.formatted(scan);
        Composer composer = new Composer(Store.NONE, new MemoryPool(1 << 28));
        for (String scan : List.of("", "instance scan : Scan")) {
            List<Verdict> verdicts =
                    composer.compose(task(line.apply(scan)), _ -> {}).outcome().verdicts();

            assertThat(verdicts)
                    .filteredOn(verdict -> !verdict.holds())
                    .singleElement()
                    .satisfies(verdict -> assertThat(verdict.trace().moves())
                            .as(scan.isEmpty() ? "the plain trace" : "the trace beside a scan cycle")
                            .isNotEmpty());
        }
    }

    private List<Verdict> assertRightByAllMethods(Task original) {
        byte[] bytes = CanonicalTask.of(original).bytes();
        Task task = CanonicalTask.decode(bytes);
        MemoryPool memory = new MemoryPool(1 << 28);
        try (LocalExplorer explorer = new LocalExplorer(folder, memory, new TaskSpaces())) {
            List<List<Verdict>> all = List.of(
                    ClaimJudge.judge(task, listed(task)),
                    new Composer(Store.NONE, memory)
                            .compose(task, _ -> {})
                            .outcome()
                            .verdicts(),
                    explore(explorer, bytes, Method.DIAGRAMS),
                    explore(explorer, bytes, Method.ZONES));
            all.forEach(verdicts -> PlainVerdicts.assertRight(task, verdicts));
            return all.stream().flatMap(List::stream).toList();
        }
    }

    private static List<Verdict> explore(LocalExplorer explorer, byte[] task, Method method) {
        CheckOptions options = new CheckOptions(true, method, 0, Long.MAX_VALUE, false, 5_000);
        return explorer.start(task, options, 2).outcome().join().verdicts();
    }

    private static ReachableSets listed(Task task) {
        Interpreter interpreter = new Interpreter(task.model());
        return new InterpretedSets(interpreter, interpreter.initial());
    }

    private static Task task(String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        return Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
    }
}
