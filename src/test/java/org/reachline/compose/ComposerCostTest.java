package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.tools.generate.family.Family;
import org.reachline.tools.generate.line.LineText;

/** Holds composition to its costs. Work is counted in polls of the budget, which no load on the machine changes. */
class ComposerCostTest {
    private static final long PLENTY_BYTES = 1 << 30;
    private static final int READABLE_MOVES = 400;

    @ParameterizedTest
    @CsvSource({
        "SAFETY, 1e8, 600",
        "PLC, 1e7, 3000",
        "TRANSFER, 1e7, 500",
        "CHANGEOVER, 1e7, 2500",
        "SUPERVISOR, 1e6, 600"
    })
    void answersPlantsWithShortCounterexamples(Family family, double states, long maxPolls) {
        Model model = plant(family, states);
        assertThat(compose(model, CompositionTuning.DEFAULT, PLENTY_BYTES, maxPolls)
                        .witnesses())
                .isNotEmpty()
                .allMatch(witness -> witness.moves().size() <= READABLE_MOVES);
    }

    /** Ticking whole sets takes twice as many polls. */
    @Test
    void ticksOnlyWhatIsNewOnAPalletLoop() {
        compose(plant(Family.PALLETS, 1e7), CompositionTuning.DEFAULT, PLENTY_BYTES, 1_100);
    }

    /** The usual order takes over 4,600 polls. */
    @Test
    void putsTheMachinesAboveTheVehiclesThatServeThem() {
        CompositionTuning usual = CompositionTuning.DEFAULT;
        CompositionTuning earlyTrials = new CompositionTuning(
                usual.grain(), usual.tidyBytes(), 12_000_000, usual.nearWitnessWork(), usual.guidedWitnessWork());
        compose(plant(Family.AGV, 1e8), earlyTrials, PLENTY_BYTES, 4_400);
    }

    /** The usual order takes 2,100 polls. */
    @Test
    void putsTheRelayOfASafetyCircuitOnTop() {
        CompositionTuning usual = CompositionTuning.DEFAULT;
        CompositionTuning earlyTrials = new CompositionTuning(
                usual.grain(), usual.tidyBytes(), 6_000_000, usual.nearWitnessWork(), usual.guidedWitnessWork());
        compose(plant(Family.SAFETY, 1e9), earlyTrials, PLENTY_BYTES, 1_600);
    }

    /** Ticking only new parts takes seven times as many polls. */
    @Test
    void ticksWholeSetsWherePhasesMixFreely() {
        compose(Models.parse(Lines.endless(7, 20, "")), CompositionTuning.DEFAULT, PLENTY_BYTES, 250);
    }

    @Test
    void findsTheDeadlockThatEveryPhilosopherMustAgreeOn() {
        String table = repeat(1_000, """
                place fork%1$d = 1, think%1$d = 1, left%1$d, right%1$d, eat%1$d
                transition a%1$d : think%1$d + fork%1$d -> left%1$d  transition b%1$d : left%1$d + fork%2$d -> eat%1$d
                transition c%1$d : think%1$d + fork%2$d -> right%1$d  transition d%1$d : right%1$d + fork%1$d -> eat%1$d
                transition e%1$d : eat%1$d -> think%1$d + fork%1$d + fork%2$d
                """);
        Model model = Models.parse("module Table {" + table + "} configuration C { instance t : Table }");
        assertThat(compose(model, CompositionTuning.DEFAULT, PLENTY_BYTES, 600).witnesses())
                .singleElement()
                .matches(witness -> witness.moves().size() == 1_000);
    }

    @Test
    void findsAGoalThatLooksLikeTheStartBehindThreeCounters() {
        String counters = repeat(3, """
                place a%1$d = 250, b%1$d
                transition t%1$d : a%1$d -> b%1$d when ok  transition u%1$d : b%1$d -> a%1$d when ok
                """);
        Model model = Models.parse("module M {" + counters + """
                place ok = 1
                transition boom : ok + 175 * b0 + 200 * b1 + 225 * b2 -> 175 * a0 + 200 * a1 + 225 * a2
                  when b0 < 176 and b1 < 201 and b2 < 226 }
                configuration C { instance m : M }""");
        assertThat(compose(model, CompositionTuning.DEFAULT, PLENTY_BYTES, 600).witnesses())
                .singleElement()
                .matches(witness -> witness.moves().size() < 1_000);
    }

    @Test
    void aSearchOnSetsThatIsGivenUpHalfwayLeavesTheDiagramsSound() {
        CompositionTuning shortTurns =
                new CompositionTuning(CompositionTuning.DEFAULT.grain(), 0, Long.MAX_VALUE, 0, 0);
        assertThat(compose(plant(Family.SAFETY, 1e7), shortTurns, PLENTY_BYTES, Long.MAX_VALUE)
                        .witnesses())
                .isNotEmpty();
    }

    @Test
    void keepsMillionsOfConcurrentStepsInLittleMemory() {
        String idling = repeat(10, "transition idle%1$d : ->\n");
        Model model = Models.parse("module M { place left = 2999 transition use : left ->\n" + idling
                + "} configuration C { instance m : M } firing concurrent");
        Outcome outcome = compose(model, CompositionTuning.DEFAULT, 150 << 20, Long.MAX_VALUE);
        assertThat(outcome.shares().getFirst().states()).isEqualTo(3_000);
        assertThat(outcome.shares().getFirst().edges()).isEqualTo(2_999 * 2_047 + 1_023);
    }

    @Test
    void pollsWhileItBuildsASpace() {
        Model model = Models.parse(
                "module M { place p = 1 transition t : p[2999, 3000] -> p } configuration C { instance m : M }");
        AtomicLong polls = new AtomicLong();
        List<Long> pollsBeforeSpace = new ArrayList<>();
        Store spaces = new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                return Optional.empty();
            }

            @Override
            public boolean put(byte[] key, byte[] space) {
                pollsBeforeSpace.add(polls.get());
                return true;
            }
        };
        new Composer(spaces, new MemoryPool(PLENTY_BYTES)).compose(Task.of(model), _ -> polls.incrementAndGet());
        assertThat(pollsBeforeSpace.getFirst()).isGreaterThan(10);
    }

    @Test
    void aResponseBesideIdleSwitchesCostsInProportionToItsLength() {
        assertThat(pollsForResponse(400)).as("polls for four times the length").isLessThan(8 * pollsForResponse(100));
    }

    @Test
    @KnownIssue(because = "each value of the sum so far is a case of its own", failsWith = "300L to be less than: 300L")
    void aSumOfLoadsOfDifferentSizesCostsLittle() {
        List<Integer> sizes = new Random(1).ints(40, 1, 10_000_000).boxed().toList();
        Model model = Models.parse("""
                module Bay(size) { place idle = 1, load
                  transition fill : idle -> size * load  transition clear : size * load -> idle }
                configuration Yard { %s invariant bears : %s 0 <= %d }""".formatted(
                        IntStream.range(0, sizes.size())
                                .mapToObj(bay -> "instance b%d : Bay(%d) ".formatted(bay, sizes.get(bay)))
                                .collect(Collectors.joining()),
                        repeat(sizes.size(), "b%1$d.load + "),
                        sizes.stream().mapToInt(size -> size).sum()));

        compose(model, CompositionTuning.DEFAULT, PLENTY_BYTES, 300);
    }

    /** All that a composition has built hangs on what polls its budget. The pool has had that memory back. */
    @Test
    void aGraphThatWaitsToBeKeptDoesNotHoldOnToItsComposition() {
        List<AtomicLong> polls = new ArrayList<>(List.of(new AtomicLong()));
        WeakReference<AtomicLong> heldByBudget = new WeakReference<>(polls.getFirst());
        ComposedGraph graph = graphCounting(polls.removeFirst());

        System.gc();

        assertThat(heldByBudget.get()).as("what the budget holds").isNull();
        assertThat(graph.markings()).isNotEmpty();
    }

    private static ComposedGraph graphCounting(AtomicLong polls) {
        Model model = Models.parse("""
                module M { place a = 1, b  transition go : a[1, inf] -> b  transition back : b[1, inf] -> a }
                configuration Main { instance one : M  instance two : M }""");
        return new Composer(Store.NONE, new MemoryPool(PLENTY_BYTES))
                .compose(Task.of(model), _ -> polls.incrementAndGet())
                .graph();
    }

    private static long pollsForResponse(int steps) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Order { place todo = %d, done  transition make : todo[1, inf] -> done }
                configuration A { instance o : Order }  configuration B extends A {}
                initial A  switch over : A -> B keep all  switch back : B -> A keep all
                property ends : o.todo leads to not o.todo""".formatted(steps)));
        Task task = new Task(
                parsed.model(),
                List.of(0),
                false,
                List.of(parsed.properties().getFirst().claim()));
        AtomicLong polls = new AtomicLong();
        new Composer(Store.NONE, new MemoryPool(PLENTY_BYTES)).compose(task, _ -> polls.incrementAndGet());
        return polls.get();
    }

    private static Model plant(Family family, double states) {
        return Models.parse(LineText.alone(family.design("Line", states, Family.COUNTED_SEED)));
    }

    /** Fills the text with each number, and the next one round the ring. */
    private static String repeat(int count, String text) {
        return IntStream.range(0, count)
                .mapToObj(index -> text.replace("%1$d", "" + index).replace("%2$d", "" + (index + 1) % count))
                .collect(Collectors.joining());
    }

    /** Also asserts that every witness replays, and that all memory is given back. */
    private static Outcome compose(Model model, CompositionTuning tuning, long bytes, long maxPolls) {
        MemoryPool memory = new MemoryPool(bytes);
        AtomicLong polls = new AtomicLong();
        Outcome outcome = new Composer(Store.NONE, memory, tuning)
                .compose(
                        Task.of(model), _ -> assertThat(polls.incrementAndGet()).isLessThan(maxPolls))
                .outcome();
        assertThat(outcome.witnesses()).allMatch(witness -> PlainExplorer.confirms(model, witness));
        assertThat(memory.usedBytes()).isZero();
        return outcome;
    }
}
