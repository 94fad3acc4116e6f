package org.reachline;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.TaskSpaces;
import org.reachline.compose.Compositions;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Transition;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.space.Component;
import org.reachline.semantics.space.Spaces;
import org.reachline.semantics.step.Nets;
import org.reachline.semantics.step.Stepper;
import org.reachline.semantics.step.SuccessorLister;
import org.reachline.states.encoding.probe.Probe;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;

/** Forced transitions that compete for tokens: every method lists their steps, and does not get lost in dead ends. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RivalTransitionsTest {
    private static final int FIRST_SEED = Integer.getInteger("reachline.seed", 0);
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 400);
    private static final int PARTS = 40;
    private static final int MOST_TRIES = 2 * PARTS * PARTS * PARTS;
    private static final String KEEP = "place part# = 1 transition keep# : part# -> part# on scan";
    private static final CheckOptions EXPLORE =
            new CheckOptions(false, CheckOptions.Method.EXPLORE, 0, Long.MAX_VALUE, false, 5_000);

    private final MemoryPool memory = new MemoryPool(1 << 30);

    /** A model of one state, in which each of the {@code parts} is declared once for each number. */
    record Line(String name, int steps, String shared, List<String> parts) {
        List<Model> inSeveralOrders() {
            List<String> byKind = parts.stream()
                    .flatMap(part -> IntStream.range(0, PARTS).mapToObj(index -> part.replace("#", "" + index)))
                    .toList();
            List<String> shuffled = new ArrayList<>(byKind);
            Collections.shuffle(shuffled, new Random(0));
            return Stream.of(byKind, byKind.reversed(), shuffled)
                    .map(order -> scanned(shared + "\n" + String.join("\n", order)))
                    .toList();
        }

        @Override
        public String toString() {
            return name;
        }
    }

    static Stream<Line> lines() {
        String lift = "transition lift# : part# + crane -> part# + crane on scan";
        String heavy = "transition lift# : part# + 2 * crane -> part# + 2 * crane on scan";
        String grab = "transition grab# : crane -> crane on scan";
        String draw = "place own# = 1 transition draw# : own# + pool -> own# + pool on scan";
        return Stream.of(
                new Line("one crane", PARTS + 1, "place crane = 1", List.of(KEEP, lift)),
                new Line("two cranes", 1 + PARTS + PARTS * (PARTS - 1) / 2, "place crane = 2", List.of(KEEP, lift)),
                new Line("weights", PARTS + 1, "place crane = 3", List.of(KEEP, heavy)),
                new Line("one crane too few", PARTS, "place crane = " + (PARTS - 1), List.of(grab)),
                new Line(
                        "chains of events",
                        2 * PARTS,
                        "place crane = 1",
                        List.of(
                                KEEP,
                                grab,
                                "transition left# : -> on grab# transition right# : -> on grab#",
                                "transition lift# : part# -> part# on left# or right#")),
                new Line(
                        "a pool that never runs out",
                        PARTS,
                        "place machine = 1, pool = " + (PARTS + 1),
                        List.of(draw, "transition mode# : machine + pool -> machine + pool on scan")),
                supplied("a supply for each part", PARTS + 1, "power = " + PARTS, "power", "power"),
                supplied("a supply with some to spare", PARTS + 1, "power = " + (PARTS + 4), "power", "power"),
                supplied("a supply with weights", PARTS + 1, "power = " + 3 * PARTS, "3 * power", "2 * power"),
                supplied("a lift that draws more", PARTS + 1, "power = " + (PARTS + 1), "power", "2 * power"),
                supplied(
                        "several supplies",
                        PARTS + 1,
                        "power = %d, air = %d".formatted(PARTS, 2 * PARTS),
                        "power + 2 * air",
                        "2 * air + power"));
    }

    /** One crane, where both keeping and lifting a part also draw on supplies. */
    private static Line supplied(String name, int steps, String supplies, String toKeep, String toLift) {
        return new Line(
                name,
                steps,
                "place crane = 1, " + supplies,
                List.of(
                        "place part# = 1 transition keep# : @ + part# -> @ + part# on scan".replace("@", toKeep),
                        "transition lift# : part# + crane + @ -> part# + crane + @ on scan".replace("@", toLift)));
    }

    /** Whether a part is kept or lifted, one entry is logged for it. The lamp's token is never in danger. */
    @Test
    void followersOfRivalsThatShareASupplyCostFewTries() {
        Line line = new Line(
                "a log",
                PARTS + 1,
                "place crane = 1, log = %d transition lamp : log -> log on scan".formatted(PARTS + 1),
                List.of(
                        KEEP,
                        "transition lift# : part# + crane -> part# + crane on scan",
                        "transition kept# : log -> log on keep# transition lifted# : log -> log on lift#"));

        assertFewTries(line);
    }

    /** A part may also be lifted by a hoist or pushed off, and each kind of entry has two senders. */
    @Test
    void soDoFollowersOfSeveralRivalsEach() {
        assertFewTries(
                new Line(
                        "a log of two kinds",
                        3 * PARTS + 1,
                        "place crane = 1, log = %d transition lamp : log -> log on scan".formatted(PARTS + 1),
                        List.of(
                                KEEP,
                                "transition lift# : part# + crane -> part# + crane on scan",
                                "transition hoist# : part# + crane -> part# + crane on scan",
                                "transition push# : part# + crane -> part# + crane on scan",
                                "transition low# : log -> log on keep# or push# transition high# : log -> log on lift# or hoist#")));
    }

    private static void assertFewTries(Line line) {
        for (Model model : line.inSeveralOrders()) {
            assertThat(withinTries(() -> steps(model)).map(List::size))
                    .as("the steps of the stepper")
                    .contains(line.steps());
            assertThat(withinTries(() -> interpretedSteps(model)).map(List::size))
                    .as("interpreter")
                    .contains(line.steps());
        }
    }

    @Test
    void theRivalsOfOnePlaceShareItsBound() {
        Line line = new Line("a token", PARTS, "place token = 1", List.of("transition take# : token -> token on scan"));
        Model model = line.inSeveralOrders().getFirst();
        int[] polls = {0};

        assertThat(Interruption.call(() -> ++polls[0] < 0, () -> interpretedSteps(model)))
                .hasSize(PARTS);

        assertThat(polls[0]).isLessThan(10 * PARTS);
    }

    /** The searches poll once for each try. */
    private static <T> Optional<T> withinTries(Supplier<T> search) {
        int[] tries = {0};
        return Interruption.unlessInterrupted(() -> Interruption.call(() -> ++tries[0] > MOST_TRIES, search));
    }

    @ParameterizedTest
    @MethodSource("lines")
    void theStepperListsFewStepsAmongVeryManyDeadEnds(Line line) {
        for (Model model : line.inSeveralOrders()) {
            assertThat(steps(model)).hasSize(line.steps()).doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @MethodSource("lines")
    void soDoesTheInterpreter(Line line) {
        for (Model model : line.inSeveralOrders()) {
            assertThat(interpretedSteps(model)).hasSize(line.steps()).doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @MethodSource("lines")
    void soDoesAComponent(Line line) {
        for (Model model : line.inSeveralOrders()) {
            Configuration configuration = model.configurations().getFirst();
            Component component = Component.of(configuration, configuration.instances(), model.rules());
            assertThat(new Spaces(Store.NONE).find(component, 1_000)).isPresent();
        }
    }

    @Test
    void aProbePaysForDeadEnds() {
        Nets nets = new Nets(
                Task.of(lines().findFirst().orElseThrow().inSeveralOrders().getFirst()));
        long workOfTheEdges = (PARTS + 1L) * (PARTS + 100);

        assertThat(new Probe(nets).exhaust(List.of(nets.declared(0)), workOfTheEdges))
                .isFalse();
        assertThat(new Probe(nets).exhaust(List.of(nets.declared(0)), Long.MAX_VALUE / 2))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theStepsOfRandomRivalsAreTheMaximalSets(boolean supplied) {
        int wasteful = 0;
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            Model model = randomRivals(seed, false, supplied);
            List<List<Integer>> steps = steps(model);
            assertThat(Set.copyOf(steps)).as("seed %d", seed).isEqualTo(Set.copyOf(maximalSets(model)));
            assertThat(steps.stream().map(Object::toString).sorted().toList())
                    .as("seed %d", seed)
                    .isEqualTo(interpretedSteps(model).stream()
                            .map(Object::toString)
                            .sorted()
                            .toList());
            Nets nets = new Nets(Task.of(model));
            SuccessorLister successors = new SuccessorLister(nets);
            assertThat(successors.of(nets.declared(0), Integer.MAX_VALUE)).hasSameSizeAs(steps);
            wasteful += successors.wastedTries() > 40 + 4 * steps.size() ? 1 : 0;
        }
        assertThat(wasteful).as("nets that make the stepper look ahead").isGreaterThan(SEEDS / 10);
    }

    /** The tokens move here, so what was learnt of one marking is used for others. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyMethodCountsRandomRivalsLikeTheInterpreter(boolean supplied, @TempDir Path folder) {
        try (LocalExplorer explorer = new LocalExplorer(folder, memory, new TaskSpaces())) {
            for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 10; seed++) {
                Task task = Task.of(randomRivals(seed, true, supplied));
                Outcome expected = PlainExplorer.explore(task.model());
                CanonicalTask canonical = CanonicalTask.of(task);
                Map<String, Outcome> outcomes = new Compositions(memory).of(CanonicalTask.decode(canonical.bytes()));
                outcomes.put(
                        "explored",
                        explorer.start(canonical.bytes(), EXPLORE, 1).outcome().join());
                String where = " with seed " + seed;
                outcomes.forEach((method, outcome) ->
                        Outcomes.assertAgree(task, expected, canonical.restore(outcome), method + where));
            }
        }
    }

    /**
     * Each transition takes a part and some cranes. With {@code moving}, a few put a crane somewhere else. With {@code
     * supplied}, most also draw on up to three supplies, which hold about what a step needs.
     */
    private static Model randomRivals(long seed, boolean moving, boolean supplied) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        int parts = random.nextInt(5, moving ? 8 : 11);
        List<String> lines = new ArrayList<>();
        IntStream.range(0, 2).forEach(crane -> lines.add("place c%d = %d".formatted(crane, random.nextInt(1, 4))));
        IntStream.range(0, parts).forEach(part -> lines.add("place p%d = 1".formatted(part)));
        int[] draws = supplied ? random.ints(random.nextInt(1, 4), 1, 4).toArray() : new int[0];
        for (int supply = 0; supply < draws.length; supply++) {
            lines.add("place s%d = %d".formatted(supply, draws[supply] * parts + random.nextInt(-3, 4)));
        }
        for (int index = 0; index < 2 * parts + 3; index++) {
            String takes = "p" + index % parts;
            String puts = takes;
            if (index >= parts || random.nextInt(6) == 0) {
                int crane = random.nextInt(2);
                String weight = random.nextInt(4) == 0 ? "2 * " : "";
                boolean craneOnly = random.nextInt(6) == 0;
                String part = craneOnly ? "" : takes + " + ";
                takes = part + weight + "c" + crane;
                puts = part + weight + "c" + (moving && random.nextInt(4) == 0 ? 1 - crane : crane);
            }
            for (int supply = 0; supply < draws.length; supply++) {
                int weight = random.nextInt(4) == 0 ? random.nextInt(5) : draws[supply];
                if (weight > 0) {
                    String draw = weight + " * s" + supply;
                    takes = random.nextBoolean() ? takes + " + " + draw : draw + " + " + takes;
                    puts += " + " + draw;
                }
            }
            String event = index < 2 || random.nextInt(4) > 0
                    ? "scan"
                    : "t" + random.nextInt(index - 1)
                            + List.of("", " or t" + (index - 1), " and t" + (index - 1))
                                    .get(random.nextInt(3));
            lines.add("transition t%d : %s -> %s on %s".formatted(index, takes, puts, event));
        }
        Collections.shuffle(lines, random);
        return scanned(String.join("\n", lines));
    }

    /** Grows every feasible set from the scan and prunes nothing, so that it shares no bound with the searches. */
    private static List<List<Integer>> maximalSets(Model model) {
        Configuration net = model.configurations().getFirst();
        List<Transition> transitions = net.transitions();
        BitSet scan = new BitSet();
        IntStream.range(0, transitions.size())
                .filter(index -> transitions.get(index).spontaneous())
                .forEach(scan::set);
        Set<BitSet> seen = new HashSet<>();
        Deque<BitSet> pending = new ArrayDeque<>(List.of(scan));
        List<List<Integer>> maximal = new ArrayList<>();
        while (!pending.isEmpty()) {
            BitSet set = pending.pop();
            int[] left = net.places().stream().mapToInt(place -> place.tokens()).toArray();
            set.stream()
                    .forEach(member ->
                            transitions.get(member).takes().forEach(take -> left[take.place()] -= take.weight()));
            boolean grows = false;
            for (int next = set.nextClearBit(0); next < transitions.size(); next = set.nextClearBit(next + 1)) {
                if (canJoin(transitions.get(next), set, left)) {
                    grows = true;
                    BitSet larger = (BitSet) set.clone();
                    larger.set(next);
                    if (seen.add(larger)) {
                        pending.push(larger);
                    }
                }
            }
            if (!grows) {
                maximal.add(set.stream().boxed().toList());
            }
        }
        return maximal;
    }

    private static boolean canJoin(Transition forced, BitSet set, int[] tokensLeft) {
        for (Transition.Take take : forced.takes()) {
            if (take.weight() > tokensLeft[take.place()]) {
                return false;
            }
        }
        return forced.neededTriggers().stream()
                .allMatch(drivers -> drivers.stream().anyMatch(set::get));
    }

    private static Model scanned(String declarations) {
        return Models.parse("module Line { place clock = 1 transition scan : clock[1, inf] -> clock\n" + declarations
                + "\n} configuration C { instance line : Line }");
    }

    private static List<List<Integer>> steps(Model model) {
        Nets nets = new Nets(Task.of(model));
        List<List<Integer>> steps = new ArrayList<>();
        new Stepper(nets.get(0))
                .visitSteps(
                        nets.declared(0),
                        (_, transitions, count) -> steps.add(Arrays.stream(transitions, 0, count)
                                .sorted()
                                .boxed()
                                .toList()));
        return steps;
    }

    private static List<List<Integer>> interpretedSteps(Model model) {
        Interpreter interpreter = new Interpreter(model);
        return interpreter.edges(interpreter.initial()).stream()
                .map(edge -> ((Move.Fire) edge.move()).transitions())
                .toList();
    }
}
