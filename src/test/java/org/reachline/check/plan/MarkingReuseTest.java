package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.canonical.CanonicalTask;
import org.reachline.check.Answer;
import org.reachline.check.FakeExploration;
import org.reachline.check.Source;
import org.reachline.check.TaskSpaces;
import org.reachline.explore.Exploration;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.task.CheckOptions;
import org.reachline.task.MemoryPool;
import org.reachline.task.Outcome;
import org.reachline.task.Task;
import org.reachline.task.Witness;
import org.reachline.testing.Draft;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

/** For a long run, or to replay one chain, set {@code -Dreachline.seed=FIRST -Dreachline.seeds=COUNT}. */
final class MarkingReuseTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final long SEEDS = Long.getLong("reachline.seeds", 150);
    private static final int EDITS_PER_CHAIN = 6;
    private static final CheckOptions ON_THREE_OWNERS =
            new CheckOptions(true, CheckOptions.Method.AUTO, 1, Long.MAX_VALUE, false, 5_000);

    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final MemoryStore store = new MemoryStore();
    private final AtomicInteger queried = new AtomicInteger();
    private final AtomicInteger standstills = new AtomicInteger();
    private LocalExplorer explorer;

    @BeforeEach
    void start(@TempDir Path folder) {
        explorer = new LocalExplorer(folder, memory, new TaskSpaces());
    }

    @AfterEach
    void stop() {
        explorer.close();
    }

    @Test
    void chainsOfEditsAreAnsweredLikeTheInterpreter() {
        try (StoredResults results = new StoredResults(store)) {
            MarkingReuse reuse = new MarkingReuse(results, memory);
            LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> checkChain(seed, reuse));
        }
        assertThat(queried.longValue()).isGreaterThan(SEEDS);
        assertThat(standstills).hasPositiveValue();
    }

    @Test
    void thePlannerAnswersAnEditedInvariantWithNeitherMethodInAnyMemory() {
        Task edited = Task.of(Models.parse(Models.PUSHER.replace("not ctl.holding or cyl.extended", "not ctl.worn")));
        Task original = Task.of(Models.parse(Models.PUSHER));
        try (TaskHistory history = new TaskHistory(store)) {
            history.record(TaskProfile.of(original), new Forecast(false, 60_000, 1));
        }
        // With no memory of its own, the first planner cannot compose.
        assertThat(plan(original, new MemoryPool(0)).source()).isEqualTo(Source.EXPLORED);

        Outcome starved = plan(edited, new MemoryPool(0)).outcome();
        Answer answer = plan(edited, memory);

        assertThat(starved.shares()).isEqualTo(answer.outcome().shares());
        assertThat(starved.witnesses())
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(answer.outcome().witnesses().stream()
                        .map(witness -> Witness.untraced(witness.goal(), Witness.Path.NOT_FOUND))
                        .toList());
        assertThat(answer.source()).isEqualTo(Source.STORED);
        assertThat(answer.outcome().work().exploredStates()).isZero();
        Outcomes.assertRight(edited, CanonicalTask.of(edited).restore(answer.outcome()));
    }

    @ParameterizedTest
    @CsvSource({"TOO_LONG, true", "NOT_FOUND, false"})
    void anOutcomeIsStoredOnlyIfMoreMemoryWouldGiveNoMoreTraces(Witness.Path path, boolean stored) {
        Task task = Task.of(Models.parse(Models.PUSHER));
        byte[] bytes = CanonicalTask.of(task).bytes();
        FakeExploration search = new FakeExploration(1);
        Outcome whole = PlainExplorer.explore(CanonicalTask.decode(bytes));
        List<Witness> untraced = whole.witnesses().stream()
                .map(witness -> Witness.untraced(witness.goal(), path))
                .toList();
        search.outcome().complete(new Outcome(true, whole.shares(), untraced, whole.work()));
        try (Planner planner = new Planner(store, memory)) {
            planner.start(bytes, ON_THREE_OWNERS, LocalExplorer.group(1), _ -> search)
                    .answer()
                    .join();

            assertThat(planner.stored(bytes, CheckOptions.DEFAULT).isPresent()).isEqualTo(stored);
        }
    }

    @Test
    void aTaskOfManyMarkingsIsKeptInSeveralLists() {
        String counters = """
                module Counter {
                  place left = 59, done
                  transition count : left -> done
                }
                module Timer {
                  place running = 1
                  transition restart : running[1, 2] -> running
                }
                configuration Line {
                  instance a : Counter
                  instance b : Counter
                  instance c : Counter
                  instance t : Timer
                  invariant few : a.done + b.done + c.done < %d
                }
                initial Line
                """;
        Task holding = Task.of(Models.parse(counters.formatted(178)));
        Task failing = Task.of(Models.parse(counters.formatted(177)));
        try (StoredResults results = new StoredResults(store)) {
            MarkingReuse reuse = new MarkingReuse(results, memory);
            Outcome searched = answer(CanonicalTask.of(holding).bytes(), reuse, false);
            Outcome found = answer(CanonicalTask.of(failing).bytes(), reuse, false);

            assertThat(results.markings(Dynamics.of(failing)).orElseThrow().lists())
                    .hasSizeGreaterThan(1);
            assertThat(queried).hasValue(1);
            assertThat(found.shares()).isEqualTo(searched.shares());
            assertThat(searched.witnesses()).isEmpty();
            assertThat(found.witnesses())
                    .singleElement()
                    .satisfies(witness -> assertThat(witness.moves()).hasSizeGreaterThanOrEqualTo(177));
        }
    }

    private Answer plan(Task task, MemoryPool plannersMemory) {
        byte[] bytes = CanonicalTask.of(task).bytes();
        try (Planner planner = new Planner(store, plannersMemory)) {
            return planner.start(
                            bytes,
                            CheckOptions.DEFAULT,
                            LocalExplorer.group(1),
                            _ -> explorer.start(bytes, CheckOptions.DEFAULT, 1))
                    .answer()
                    .join();
        }
    }

    /** Each edit asks new questions, and may also reorder and rename the model, or change a line of it. */
    private void checkChain(long seed, MarkingReuse reuse) {
        Random random = new Random(seed);
        Draft draft = RandomModels.draft(seed);
        long exitsSeed = random.nextLong();
        for (int edit = 0; edit < EDITS_PER_CHAIN; edit++) {
            exitsSeed = random.nextBoolean() ? exitsSeed : random.nextLong();
            Model model = withOtherQuestions(draft.model(), random, new Random(exitsSeed));
            Task task = new Task(model, List.of(model.initial()), seed % 4 > 0);
            CanonicalTask canonical = CanonicalTask.of(task);
            Outcome outcome = answer(canonical.bytes(), reuse, random.nextBoolean());
            Outcomes.assertAgree(
                    task, PlainExplorer.explore(task), canonical.restore(outcome), "seed " + seed + ", edit " + edit);
            draft = switch (random.nextInt(4)) {
                case 0 -> draft.changed(random.nextLong());
                case 1 -> draft;
                default -> draft.restyled(random.nextLong());
            };
        }
    }

    private Outcome answer(byte[] bytes, MarkingReuse reuse, boolean spread) {
        Task task = CanonicalTask.decode(bytes);
        PlannedRun run = new PlannedRun(
                LocalExplorer.group(spread ? 3 : 1),
                _ -> spread
                        ? explorer.start(bytes, ON_THREE_OWNERS, 3)
                        : explorer.start(bytes, CheckOptions.DEFAULT, 1));
        Optional<Answer> found = reuse.answer(task, run);
        if (found.isPresent()) {
            queried.incrementAndGet();
            standstills.addAndGet(Outcomes.hasStandstill(found.orElseThrow().outcome()) ? 1 : 0);
            return found.orElseThrow().outcome();
        }
        Exploration search = run.explore();
        Outcome outcome = search.outcome().join();
        reuse.keep(bytes, outcome, search.markings());
        return outcome;
    }

    private static Model withOtherQuestions(Model model, Random random, Random exits) {
        List<Configuration> nets = new ArrayList<>();
        List<Switch> switches = new ArrayList<>(model.switches());
        for (Configuration net : model.configurations()) {
            List<Invariant> invariants = IntStream.range(0, random.nextInt(3))
                    .mapToObj(index -> new Invariant("holds" + index, formula(net, random), net.location()))
                    .toList();
            for (int exit = exits.nextInt(3); exit > 0; exit--) {
                boolean urgent = exits.nextInt(10) == 0;
                boolean deadEnd = exits.nextBoolean();
                switches.add(new Switch(
                        "exit" + switches.size(),
                        nets.size(),
                        Switch.OUTSIDE,
                        formula(net, exits),
                        List.of(),
                        false,
                        urgent,
                        deadEnd,
                        net.location()));
            }
            nets.add(new Configuration(
                    net.name(), net.places(), net.transitions(), invariants, net.instances(), net.location()));
        }
        return new Model(nets, switches, model.rules(), model.initial());
    }

    private static Formula formula(Configuration net, Random random) {
        List<Integer> places = net.places().isEmpty()
                ? List.of()
                : random.ints(2, 0, net.places().size()).boxed().toList();
        Formula.Relation[] relations = Formula.Relation.values();
        return new Formula.Comparison(
                new Formula.Sum(places, 0),
                relations[random.nextInt(relations.length)],
                new Formula.Sum(List.of(), random.nextInt(3)));
    }
}
