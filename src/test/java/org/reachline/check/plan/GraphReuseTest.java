package org.reachline.check.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.FakeExploration;
import org.reachline.check.RunRole;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskSpaces;
import org.reachline.explore.Exploration;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Fingerprints;
import org.reachline.platform.store.FolderStore;
import org.reachline.platform.store.Store;
import org.reachline.property.PlainVerdicts;
import org.reachline.testing.Draft;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomClaims;
import org.reachline.testing.RandomModels;

/** For a long run, or to replay one chain, set {@code -Dreachline.seed=FIRST -Dreachline.seeds=COUNT}. */
final class GraphReuseTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final long SEEDS = Long.getLong("reachline.seeds", 75);
    private static final int EDITS_PER_CHAIN = 6;
    private static final CheckOptions ON_THREE_OWNERS =
            new CheckOptions(true, CheckOptions.Method.AUTO, 1, Long.MAX_VALUE, false, 5_000);

    private static final Task WITH_NEW_VIOLATION =
            Task.of(Models.parse(Models.PUSHER.replace("not ctl.holding or cyl.extended", "not ctl.worn")));

    /** It has too many markings, for its time, to be kept unasked. */
    private static final String COUNTERS = """
                module Counter {
                  place left = 59, done
                  transition count : left -> done
                }
                module Timer {
                  place running = 1
                  transition restart : running%s -> running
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

    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final MemoryStore store = new MemoryStore();
    private final AtomicInteger queried = new AtomicInteger();
    private final AtomicInteger standstills = new AtomicInteger();
    private final AtomicInteger restored = new AtomicInteger();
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
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> checkChain(seed, store, () -> {}));

        assertThat(queried.longValue()).isGreaterThan(SEEDS);
        assertThat(restored).hasPositiveValue();
        assertThat(standstills).hasPositiveValue();
    }

    /** {@code KilledWriterTest} shows that a value is whole or absent, so a killed builder leaves some of its values. */
    @Test
    void killedBuildersFlippedBytesAndFingerprintsOfEightBitsChangeNoAnswer(@TempDir Path folder) {
        Store files = new FolderStore(
                folder, 1 << 30, key -> Fingerprints.of(key).toString().substring(0, 2));
        Random faults = new Random(FIRST_SEED);
        // A look-up of stages may outlast the check that did not need it, and deletes a damaged file that it meets.
        ReadWriteLock flipping = new ReentrantReadWriteLock();
        Store killing = new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                return holding(flipping.readLock(), () -> files.get(key));
            }

            @Override
            public boolean put(byte[] key, byte[] value) {
                return faults.nextInt(4) > 0 && holding(flipping.readLock(), () -> files.put(key, value));
            }
        };

        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 5)
                .forEach(seed -> checkChain(
                        seed,
                        killing,
                        () -> holding(flipping.writeLock(), () -> flipABitOfOneOfTheNewest(folder, faults))));

        assertThat(queried).hasPositiveValue();
    }

    @Test
    void claimsAboutMarkingsAreJudgedFromTheGraphOfATaskWithoutThem() {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 3; seed++) {
            Task all = RandomClaims.task(seed);
            plan(new Task(all.model(), all.entries(), all.seeksStandstill()), memory);
            for (Claim claim : all.claims()) {
                CanonicalTask one =
                        CanonicalTask.of(new Task(all.model(), all.entries(), all.seeksStandstill(), List.of(claim)));
                Task task = CanonicalTask.decode(one.bytes());
                try (StoredResults results = new StoredResults(store)) {
                    new GraphReuse(results, memory, 0)
                            .answer(task, Plans.idleRun())
                            .ifPresent(answer -> {
                                queried.incrementAndGet();
                                PlainVerdicts.assertRight(task, answer.outcome().verdicts());
                            });
                }
            }
        }

        assertThat(queried.longValue()).isGreaterThan(SEEDS / 3);
    }

    @Test
    void theVerdictsOfNewClaimsAreShownBeforeTheirPathsAreSought() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module M { place left = 100000  transition take : left -> }
                configuration C { instance m : M }
                property some : AG m.left
                """));
        keepGraphOf(Task.of(parsed.model()));
        Task asking = new Task(
                parsed.model(),
                List.of(parsed.model().initial()),
                false,
                List.of(parsed.properties().getFirst().claim()));
        PlannedRun run = Plans.idleRun();
        // The search for a path is the first to notice.
        run.cancel();
        try (StoredResults results = new StoredResults(store)) {
            assertThatExceptionOfType(NoVerdictException.class)
                    .isThrownBy(() -> new GraphReuse(results, memory, 0)
                            .answer(
                                    CanonicalTask.decode(
                                            CanonicalTask.of(asking).bytes()),
                                    run));
        }

        assertThat(run.interim())
                .hasValueSatisfying(known -> assertThat(known.outcome().verdicts())
                        .containsExactly(new Verdict(false, null, Verdict.Trace.leftOut(Witness.Path.NOT_FOUND))));
    }

    @Test
    void aPathThatTheKeptGraphDoesNotGiveIsLeftToANewSearch() {
        // With no memory of their own, these planners can neither compose nor seek paths.
        plan(Task.of(Models.parse(Models.PUSHER)), new MemoryPool(0));

        Answer answer = plan(WITH_NEW_VIOLATION, new MemoryPool(0));

        assertThat(answer.source()).isEqualTo(Source.EXPLORED);
        assertThat(answer.outcome().definitive()).isTrue();
    }

    @Test
    void thatSearchAsksForMoreMemoryAndTheKeptGraphsVerdictStandsMeanwhile() {
        plan(Task.of(Models.parse(Models.PUSHER)), new MemoryPool(0));
        FakeExploration search = new FakeExploration(1);
        search.outcome().completeExceptionally(new NoVerdictException(NoVerdictException.Reason.OUT_OF_MEMORY, "full"));
        try (Planner planner = new Planner(store, new MemoryPool(0), 0, 0)) {
            TaskRun run = planner.start(
                    CanonicalTask.of(WITH_NEW_VIOLATION).bytes(),
                    CheckOptions.DEFAULT,
                    RunRole.SEARCH,
                    LocalExplorer.group(1),
                    _ -> search);
            Throwable failure = run.answer().handle((_, thrown) -> thrown).join();

            assertThat(failure).as("the call for more memory").isNotNull().matches(Failures::isOutOfMemory);
            Answer answer = run.answerDespite(failure).orElseThrow();
            assertThat(answer.outcome().witnesses())
                    .anyMatch(witness -> witness.goal().kind() == Goal.Kind.INVARIANT && witness.traceLeftOut());
        }
    }

    @Test
    void pathsThatTheKeptSearchLackedAreSoughtInEveryWay() {
        byte[] original = CanonicalTask.of(Task.of(Models.parse(Models.PUSHER))).bytes();
        Exploration search = explorer.start(original, CheckOptions.DEFAULT, 1);
        Answer untraced =
                new Answer(withoutPaths(search.outcome().join(), Witness.Path.NOT_FOUND), Source.EXPLORED, List.of());
        try (StoredResults results = new StoredResults(store)) {
            new GraphReuse(results, memory, 0).keep(original, untraced, 0, search.markings());
        }

        Answer answer = plan(WITH_NEW_VIOLATION, new MemoryPool(0));

        assertThat(answer.source()).isEqualTo(Source.EXPLORED);
        assertThat(answer.outcome().witnesses()).isNotEmpty().noneMatch(Witness::traceLeftOut);
        Outcomes.assertRight(
                WITH_NEW_VIOLATION, CanonicalTask.of(WITH_NEW_VIOLATION).restore(answer.outcome()));
    }

    @Test
    void aPathThatIsTooLongByItselfDoesNotKeepTheGraphFromAnswering() {
        keepGraphOf(countdown(""));

        assertThat(plan(countdown("invariant calm : m.idle == 0"), memory).source())
                .isEqualTo(Source.STORED);
    }

    @Test
    void aPathThatGaveWayIsSoughtAgainOnlyOnceItsRivalIsGone() {
        String near = "invariant near : m.left > 140000 ";
        String far = "invariant far : m.left > 120000 ";
        keepGraphOf(countdown(near + far));

        Answer beside = plan(countdown(near + far + "invariant calm : m.idle == 0"), memory);
        Answer alone = plan(countdown(far), memory);

        assertThat(beside.source()).isEqualTo(Source.STORED);
        assertThat(beside.outcome().witnesses())
                .extracting(witness -> witness.moves().size())
                .containsExactlyInAnyOrder(120_000, 0, 0);
        assertThat(alone.outcome().witnesses())
                .extracting(witness -> witness.moves().size())
                .containsExactlyInAnyOrder(140_000, 0);
    }

    private static Task countdown(String invariants) {
        return Task.of(Models.parse(
                "module M { place left = 260000, idle  transition take : left -> } configuration C { instance m : M %s }"
                        .formatted(invariants)));
    }

    private void keepGraphOf(Task task) {
        plan(CanonicalTask.of(task).bytes(), keeping(CheckOptions.Method.EXPLORE), store, memory);
    }

    @ParameterizedTest
    @CsvSource({"TOO_LONG, true", "NOT_FOUND, false"})
    void anOutcomeIsStoredOnlyIfMoreMemoryWouldGiveNoMoreTraces(Witness.Path path, boolean stored) {
        Task task = Task.of(Models.parse(Models.PUSHER));
        byte[] bytes = CanonicalTask.of(task).bytes();
        FakeExploration search = new FakeExploration(1);
        search.outcome().complete(withoutPaths(PlainExplorer.explore(CanonicalTask.decode(bytes)), path));
        try (Planner planner = new Planner(store, memory)) {
            planner.start(bytes, ON_THREE_OWNERS, RunRole.SEARCH, LocalExplorer.group(1), _ -> search)
                    .answer()
                    .join();

            assertThat(planner.stored(bytes, CheckOptions.DEFAULT).isPresent()).isEqualTo(stored);
        }
    }

    @ParameterizedTest
    @CsvSource({"true, true, true", "true, false, false", "false, false, true"})
    void anOutcomeIsStoredOnlyIfNoTimeLockIsLeftToSeek(boolean seeks, boolean knows, boolean stored) {
        Model model = Models.parse("""
                module Loop { place a = 1, b, rest
                  transition there : a -> b  transition back : b -> a
                  transition leave : b -> rest  transition enter : rest[9, inf] -> a }
                configuration Cell { instance loop : Loop }""");
        byte[] bytes = CanonicalTask.of(new Task(model, List.of(0), false, seeks, List.of()))
                .bytes();
        FakeExploration search = new FakeExploration(1);
        Outcome whole = PlainExplorer.explore(CanonicalTask.decode(bytes));
        search.outcome().complete(new Outcome(true, whole.shares(), List.of(), whole.work(), List.of(), knows));
        try (Planner planner = new Planner(store, memory)) {
            planner.start(bytes, ON_THREE_OWNERS, RunRole.SEARCH, LocalExplorer.group(1), _ -> search)
                    .answer()
                    .join();

            assertThat(planner.stored(bytes, CheckOptions.DEFAULT).isPresent()).isEqualTo(stored);
        }
    }

    @ParameterizedTest
    @CsvSource({"COMPOSE, '[1, 2]'", "COMPOSE, ''", "EXPLORE, '[1, 2]'", "EXPLORE, ''"})
    void aGraphOfEitherMethodGivesADeepCounterexample(CheckOptions.Method method, String window) {
        Task holding = Task.of(Models.parse(COUNTERS.formatted(window, 178)));
        Task failing = Task.of(Models.parse(COUNTERS.formatted(window, 177)));
        Outcome whole = plan(CanonicalTask.of(holding).bytes(), keeping(method), store, memory)
                .outcome();
        Answer found = plan(failing, memory);

        assertThat(found.outcome().work().configurationsReused()).isEqualTo(1);
        assertThat(found.outcome().shares())
                .extracting(Share::states)
                .containsExactly(whole.shares().getFirst().states());
        assertThat(whole.witnesses()).isEmpty();
        assertThat(found.outcome().witnesses())
                .singleElement()
                .satisfies(witness -> assertThat(witness.moves()).hasSizeGreaterThanOrEqualTo(177));
    }

    @Test
    void aGraphThatWasTooCostlyToKeepIsKeptOnceItsQuestionsHaveChanged() {
        byte[] first = CanonicalTask.of(Task.of(Models.parse(COUNTERS.formatted("", 178))))
                .bytes();
        FakeExploration unlisted = new FakeExploration(1);
        unlisted.outcome()
                .complete(plan(first, CheckOptions.DEFAULT, Store.NONE, memory).outcome());
        try (Planner planner = new Planner(store, memory, 0, 0)) {
            planner.start(
                            first,
                            forcing(CheckOptions.Method.EXPLORE),
                            RunRole.SEARCH,
                            LocalExplorer.group(1),
                            _ -> unlisted)
                    .answer()
                    .join();
        }

        // With no memory of their own, these planners cannot compose.
        assertThat(IntStream.of(179, 180)
                        .mapToObj(limit -> plan(Task.of(Models.parse(COUNTERS.formatted("", limit))), new MemoryPool(0))
                                .source()))
                .containsExactly(Source.EXPLORED, Source.STORED);
    }

    @Test
    void aTaskWithoutItsGraphReplacesNoneThatItCouldNotRead() {
        Task task = CanonicalTask.decode(
                CanonicalTask.of(Task.of(Models.parse(Models.PUSHER))).bytes());
        byte[] bytes = CanonicalTask.of(task).bytes();
        Answer answer = plan(bytes, keeping(CheckOptions.Method.EXPLORE), store, memory);
        Store slowToRead = new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                return Optional.empty();
            }

            @Override
            public boolean put(byte[] key, byte[] value) {
                return store.put(key, value);
            }
        };
        try (StoredResults results = new StoredResults(slowToRead)) {
            new GraphReuse(results, memory, 0).keep(bytes, answer, 0, List.of());
        }

        try (StoredResults results = new StoredResults(store)) {
            assertThat(results.graph(TaskDynamics.of(task)).orElseThrow().diagrams())
                    .isNotEmpty();
        }
    }

    @Test
    void aStoredResultDoesNotStandInForAGraphThatIsToBeKept() {
        byte[] task = CanonicalTask.of(Task.of(Models.parse(Models.PUSHER))).bytes();
        CheckOptions keeping = keeping(CheckOptions.Method.AUTO);
        try (Planner planner = new Planner(store, memory, Long.MAX_VALUE, 0)) {
            Function<CheckOptions, Source> source =
                    options -> Plans.answer(planner, task, options, 1, () -> explorer.start(task, options, 1))
                            .source();

            assertThat(Stream.of(CheckOptions.DEFAULT, CheckOptions.DEFAULT, keeping, keeping)
                            .map(source)
                            .map(Source.STORED::equals))
                    .containsExactly(false, true, false, true);
        }
    }

    @Test
    void aComposedGraphStaysKeptWhenAnotherCheckSearchesItsTask() {
        byte[] task = CanonicalTask.of(Task.of(Models.parse(Models.PUSHER))).bytes();
        plan(task, keeping(CheckOptions.Method.COMPOSE), store, memory);

        for (CheckOptions search : List.of(forcing(CheckOptions.Method.EXPLORE), ON_THREE_OWNERS)) {
            plan(task, search, store, memory);

            try (Planner planner = new Planner(store, memory)) {
                assertThat(planner.hasKeptGraph(task)).isTrue();
            }
        }
    }

    @Test
    void anEditDownstreamOfOneWaySwitchesComputesNothingUpstreamAgain() {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 3; seed++) {
            Random random = new Random(seed);
            String line = Models.PUSHER + """
                    configuration Slower extends Slow { instance cyl : Cylinder(%d) }
                    switch slow_down : Slow -> Slower when ctl.holding keep ctl
                    switch early : Fast -> Slow when ctl.waiting keep ctl
                    """;
            MemoryStore own = new MemoryStore();
            for (int travel : List.of(7, 8 + random.nextInt(40))) {
                Task task = Task.of(Models.parse(line.formatted(travel)));
                CanonicalTask canonical = CanonicalTask.of(task);
                Answer answer = plan(canonical.bytes(), CheckOptions.DEFAULT, own, memory);

                Outcomes.assertRight(task, canonical.restore(answer.outcome()));
                assertThat(answer.restored()).hasSize(travel == 7 ? 0 : 2);
            }
        }
    }

    private Answer plan(Task task, MemoryPool plannersMemory) {
        return plan(CanonicalTask.of(task).bytes(), CheckOptions.DEFAULT, store, plannersMemory);
    }

    private Answer plan(byte[] task, CheckOptions options, Store kept, MemoryPool plannersMemory) {
        int threads = options.spread() > 0 ? 3 : 1;
        try (Planner planner = new Planner(kept, plannersMemory, 0, 0)) {
            return Plans.answer(planner, task, options, threads, () -> explorer.start(task, options, threads));
        }
    }

    private static Outcome withoutPaths(Outcome whole, Witness.Path why) {
        List<Witness> untraced = whole.witnesses().stream()
                .map(witness -> Witness.untraced(witness.goal(), why))
                .toList();
        return new Outcome(true, whole.shares(), untraced, whole.work());
    }

    private static CheckOptions forcing(CheckOptions.Method method) {
        return new CheckOptions(true, method, 0, Long.MAX_VALUE, false, 5_000);
    }

    private static CheckOptions keeping(CheckOptions.Method method) {
        return new CheckOptions(true, method, 0, Long.MAX_VALUE, false, 5_000, 0, true);
    }

    private static <T> T holding(Lock lock, Supplier<T> work) {
        lock.lock();
        try {
            return work.get();
        } finally {
            lock.unlock();
        }
    }

    private static Path flipABitOfOneOfTheNewest(Path folder, Random random) {
        File[] files = requireNonNull(folder.toFile().listFiles());
        Arrays.sort(files, Comparator.comparingLong(File::lastModified).reversed());
        try {
            Path file = files[random.nextInt(Math.min(files.length, 6))].toPath();
            byte[] bytes = Files.readAllBytes(file);
            bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            return Files.write(file, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Each edit asks new questions, and may also reorder and rename the model, or change a line of it. */
    private void checkChain(long seed, Store kept, Runnable afterEachCheck) {
        Random random = new Random(seed);
        Draft draft = RandomModels.draft(seed);
        long exitsSeed = random.nextLong();
        for (int edit = 0; edit < EDITS_PER_CHAIN; edit++) {
            exitsSeed = random.nextBoolean() ? exitsSeed : random.nextLong();
            Model model = withOtherQuestions(draft.model(), random, new Random(exitsSeed));
            Task task = new Task(model, List.of(model.initial()), seed % 4 > 0);
            CanonicalTask canonical = CanonicalTask.of(task);
            Outcome outcome = answer(canonical.bytes(), kept, random.nextInt(edit == 0 ? 3 : 12));
            afterEachCheck.run();
            Outcomes.assertAgree(
                    task, PlainExplorer.explore(task), canonical.restore(outcome), "seed " + seed + ", edit " + edit);
            draft = switch (random.nextInt(4)) {
                case 0 -> draft.changed(random.nextLong());
                case 1 -> draft;
                default -> draft.restyled(random.nextLong());
            };
        }
    }

    /** The first few ways force a method. */
    private Outcome answer(byte[] task, Store kept, int way) {
        CheckOptions options = switch (way) {
            case 0 -> forcing(CheckOptions.Method.EXPLORE);
            case 1 -> ON_THREE_OWNERS;
            default -> CheckOptions.DEFAULT;
        };
        boolean repeated;
        try (StoredResults results = new StoredResults(kept)) {
            repeated = results.outcome(task).isPresent();
        }
        Answer answer = plan(task, options, kept, memory);
        if (answer.source() == Source.STORED && !repeated) {
            queried.incrementAndGet();
            standstills.addAndGet(Outcomes.hasStandstill(answer.outcome()) ? 1 : 0);
        }
        restored.addAndGet(answer.restored().size());
        return answer.outcome();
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
