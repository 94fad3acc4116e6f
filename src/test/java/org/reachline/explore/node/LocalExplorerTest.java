package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.Exploration;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.StateSpace;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.property.ClaimJudge;
import org.reachline.property.InterpretedSets;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.states.graph.OutgrownException;
import org.reachline.testing.LongResponses;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.RandomClaims;
import org.reachline.testing.RandomModels;

@Execution(ExecutionMode.CONCURRENT)
class LocalExplorerTest {
    private static final CheckOptions OPTIONS = Grids.options(0, Long.MAX_VALUE, 5_000);

    @TempDir
    Path folder;

    private final MemoryPool memory = new MemoryPool(1 << 28);

    private LocalExplorer explorer(MemoryPool pool) {
        return new LocalExplorer(folder, pool, Grids.TASKS);
    }

    @Test
    void agreesWithTheInterpreter() {
        try (LocalExplorer explorer = explorer(memory)) {
            for (long seed = 0; seed < 100; seed++) {
                byte[] task = CanonicalTask.of(RandomModels.task(seed)).bytes();
                Outcomes.assertRight(
                        CanonicalTask.decode(task),
                        explorer.start(task, OPTIONS, 2).outcome().join());
            }
        }
    }

    @Test
    void judgesClaimsAsTheirDefinitionsDo() {
        try (LocalExplorer explorer = explorer(memory)) {
            for (long seed = 0; seed < Integer.getInteger("claims.seeds", 60); seed++) {
                byte[] task = CanonicalTask.of(RandomClaims.task(seed)).bytes();
                Outcomes.assertRight(
                        CanonicalTask.decode(task),
                        explorer.start(task, OPTIONS, 2).outcome().join());
            }
        }
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void judgesLongResponsesBesideIdleSwitchesAsTheirDefinitionDoes() {
        try (LocalExplorer explorer = explorer(memory)) {
            for (long seed = 0; seed < Integer.getInteger("claims.seeds", 20); seed++) {
                byte[] task = CanonicalTask.of(LongResponses.task(seed)).bytes();
                Outcomes.assertRight(
                        CanonicalTask.decode(task),
                        explorer.start(task, OPTIONS, 2).outcome().join());
            }
        }
    }

    /** The first limits that suffice have the sets collected again and again, also while batches are on their way. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void tooLittleMemoryGivesNoVerdictOnClaimsAndJustEnoughGivesTheRightOnes(int threads) {
        byte[] bytes = CanonicalTask.of(RandomClaims.plainTask(Models.parse(Models.PALLET_LOOP), threads))
                .bytes();
        Task task = CanonicalTask.decode(bytes);
        Interpreter interpreter = new Interpreter(task.model());
        List<Verdict> expected = ClaimJudge.judge(task, new InterpretedSets(interpreter, interpreter.initial()));
        int refusals = 0;
        for (long limit = 1 << 20, answers = 0; answers < 2; limit = limit + limit / 4) {
            try (LocalExplorer explorer = explorer(new MemoryPool(limit))) {
                Outcome outcome = explorer.start(bytes, Grids.options(threads, Long.MAX_VALUE, 5_000), threads)
                        .outcome()
                        .join();
                assertThat(outcome.verdicts())
                        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("trace")
                        .isEqualTo(expected);
                answers++;
            } catch (CompletionException refusal) {
                assertThat(refusal).hasMessageContaining("out of memory");
                refusals++;
            }
        }
        assertThat(refusals).isPositive();
    }

    @Test
    void aFewMegabytesAreEnoughToJudgeOnDisk() {
        ParsedModel parsed = ModelReader.parse(Models.sources(Models.PALLET_LOOP + " property back : AG EF s0.good"));
        byte[] task = CanonicalTask.of(Task.of(parsed.model())
                        .withClaims(List.of(parsed.properties().getFirst().claim())))
                .bytes();
        try (LocalExplorer explorer = explorer(new MemoryPool(4 << 20))) {
            Outcome outcome = explorer.start(task, OPTIONS, 1).outcome().join();

            assertThat(outcome.shares().getFirst().states()).isEqualTo(334_385);
            assertThat(outcome.verdicts()).extracting(Verdict::holds).containsExactly(true);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 50000, 4", "5, 16, 1", "5, 16, 4", "20, 2, 3"})
    void exploresDeepAndWideGraphsAndCleansUp(int counters, int side, int threads) {
        try (LocalExplorer explorer = explorer(memory)) {
            Grids.assertExplored(
                    explorer.start(Grids.grid(counters, side), OPTIONS, threads)
                            .outcome()
                            .join(),
                    counters,
                    side);
            assertThat(new RunFolders(folder).runs()).isEmpty();
            assertThat(memory.usedBytes()).isZero();
        }
    }

    @Test
    void anInterruptedCheckResumesOnOtherThreads() {
        byte[] task = Grids.grid(6, 14);
        stopAfterACheckpoint(task);
        try (LocalExplorer second = explorer(memory)) {
            Outcome outcome = second.start(task, OPTIONS, 3).outcome().join();
            Grids.assertExplored(outcome, 6, 14);
            assertThat(outcome.work().resumedStates()).isPositive();
        }
    }

    @Test
    void aCheckThatAsksForAnotherFormOfStatesLeavesTheCheckpointToOneThatDoesNot() {
        byte[] task = Grids.grid(6, 14);
        stopAfterACheckpoint(task);
        CheckOptions diagrams = new CheckOptions(true, CheckOptions.Method.DIAGRAMS, 0, Long.MAX_VALUE, false, 5_000);
        try (LocalExplorer second = explorer(memory)) {
            Outcome forced = second.start(task, diagrams, 2).outcome().join();
            Grids.assertExplored(forced, 6, 14);
            assertThat(forced.work().resumedStates()).isZero();
            assertThat(second.start(task, OPTIONS, 2).outcome().join().work().resumedStates())
                    .isPositive();
        }
    }

    @Test
    void aCheckpointIsNotResumedFromSoundFilesThatHoldOtherStates() throws IOException {
        byte[] task = Grids.grid(6, 14);
        stopAfterACheckpoint(task);
        RunFolders folders = new RunFolders(folder);
        String run = Iterables.getOnlyElement(folders.runs());
        int changed = 0;
        for (Path file : MoreFiles.listFiles(folders.folderOf(run))) {
            String name = file.getFileName().toString();
            Optional<byte[]> content = folders.read(run, name);
            if (content.isPresent() && !name.startsWith("manifest-") && !name.equals("checkpoints")) {
                Arrays.fill(content.get(), content.get().length / 2, content.get().length, (byte) 0);
                folders.write(run, name, content.get());
                changed++;
            }
        }
        assertThat(changed).isPositive();

        try (LocalExplorer second = explorer(memory)) {
            Grids.assertExplored(second.start(task, OPTIONS, 2).outcome().join(), 6, 14);
        }
    }

    @Test
    void theStatesThatKilledChecksLeftOnDiskAreDeletedButNoCheckpointAndNothingInUse() throws IOException {
        RunFolders folders = new RunFolders(folder);
        String states = CheckpointId.spillPrefix(1, 0) + 0;
        String manifest = new CheckpointId(1, 1).manifest();
        try (LocalRunLocks others = LocalRunLocks.open(folder, folder);
                LocalExplorer explorer = explorer(memory)) {
            LocalRunLocks.Held killed = others.holdRunOf(new byte[] {1});
            LocalRunLocks.Held live = others.holdRunOf(new byte[] {2});
            for (String run : List.of(killed.run(), live.run())) {
                folders.write(run, states, new byte[1]);
                folders.write(run, manifest, new byte[1]);
            }
            killed.release(() -> {});

            explorer.start(Grids.grid(2, 3), OPTIONS, 1).outcome().join();

            assertThat(folders.names(killed.run())).containsExactly(manifest);
            assertThat(folders.names(live.run())).containsExactlyInAnyOrder(manifest, states);
        }
    }

    private void stopAfterACheckpoint(byte[] task) {
        try (LocalExplorer first = explorer(memory)) {
            Exploration exploration = first.start(task, Grids.options(0, Long.MAX_VALUE, 0), 2);
            RunFolders folders = new RunFolders(folder);
            while (!exploration.outcome().isDone()
                    && folders.runs().stream()
                            .noneMatch(run -> Files.exists(folders.folderOf(run).resolve("checkpoints")))) {
                Thread.onSpinWait();
            }
        }
    }

    /** The walks that guess the widths are short, and the last counter fills only after thousands of steps. */
    @Test
    void anOutgrownEncodingStillGivesTheCounts() {
        Task late = Task.of(Models.parse("""
                module Late {
                  place left = 300000, done, spare = 1, full
                  transition count : left -> done
                  transition fill : 300000 * done + spare -> 1000 * full
                  transition never : 2000 * full -> 3000 * full
                  transition empty : full ->
                }
                configuration C { instance late : Late }"""));
        byte[] task = CanonicalTask.of(late).bytes();
        StateSpace space = Grids.TASKS.open(task);
        try (Shards shards = space.newShards(space.chooseEncoding(), memory, 0);
                LocalExplorer explorer = explorer(memory)) {
            shards.assign(ShardMap.even(new byte[0], 1), 0);
            shards.addEntries();
            assertThatThrownBy(() -> Stream.generate(shards::expand).allMatch(any -> any))
                    .isInstanceOf(OutgrownException.class);
            Outcome outcome = explorer.start(task, Grids.options(2, Long.MAX_VALUE, 0), 2)
                    .outcome()
                    .join();
            assertThat(outcome.shares().getFirst().states()).isEqualTo(301_002);
            assertThat(outcome.shares().getFirst().edges()).isEqualTo(301_001);
        }
    }

    @Test
    void theSameTaskCanRunTwiceAtOnce() {
        byte[] task = Grids.grid(5, 14);
        try (LocalExplorer explorer = explorer(memory)) {
            List<Exploration> both = List.of(explorer.start(task, OPTIONS, 1), explorer.start(task, OPTIONS, 1));
            both.forEach(
                    exploration -> Grids.assertExplored(exploration.outcome().join(), 5, 14));
        }
    }

    @Test
    void givesNoCountPastTheStateLimit() {
        try (LocalExplorer explorer = explorer(memory)) {
            Grids.assertExplored(
                    explorer.start(Grids.grid(2, 10), Grids.options(0, 100, 5_000), 1)
                            .outcome()
                            .join(),
                    2,
                    10);
            assertThatThrownBy(explorer.start(Grids.grid(2, 10), Grids.options(0, 99, 5_000), 1)
                            .outcome()::join)
                    .hasCauseInstanceOf(NoVerdictException.class)
                    .hasMessageContaining("more than 99 states");
        }
    }

    @Test
    void aTaskThatIsFarLargerThanTheMemoryGoesToDisk() {
        MemoryPool small = new MemoryPool(1 << 20);
        try (LocalExplorer explorer = explorer(small)) {
            Outcome outcome =
                    explorer.start(Grids.grid(5, 18), OPTIONS, 2).outcome().join();
            Grids.assertCounted(outcome, 5, 18);
            assertThat(outcome.witnesses())
                    .extracting(witness -> witness.goal().kind())
                    .containsExactly(Goal.Kind.DEADLOCK);
            assertThat(small.usedBytes()).isZero();
            assertThat(folder.toFile().list()).containsExactly("locks");
        }
    }

    @Test
    void aFolderThatCannotBeWrittenCostsNotEvenTheVerdictOfATaskThatNeedsTheDisk() throws IOException {
        try (LocalExplorer explorer = new LocalExplorer(unwritable(), new MemoryPool(1 << 20), Grids.TASKS)) {
            Grids.assertCounted(
                    explorer.start(Grids.grid(5, 18), OPTIONS, 2).outcome().join(), 5, 18);
        }
    }

    @Test
    void aTemporaryFolderThatStandsInIsDeletedAndOneCanDoWithout() throws IOException {
        Path unwritable = unwritable();
        try (LocalRunLocks locks = LocalRunLocks.open(unwritable, folder)) {
            assertThat(locks.folder()).hasParent(folder).isDirectory();
        }
        assertThat(folder.toFile().list()).containsExactly("file");

        try (LocalRunLocks none = LocalRunLocks.open(unwritable, unwritable)) {
            assertThat(none.holdRunOf(new byte[0])).isNotEqualTo(none.holdRunOf(new byte[0]));
        }
    }

    /** Not even root can make a folder below a file. */
    private Path unwritable() throws IOException {
        return Files.createFile(folder.resolve("file")).resolve("checkpoints");
    }

    @Test
    void aLongChainIsCountedOnDisk() {
        try (LocalExplorer explorer = explorer(new MemoryPool(4 << 20))) {
            Exploration chain = explorer.start(Grids.grid(1, 1_500_000), OPTIONS, 1);
            Grids.assertCounted(chain.outcome().join(), 1, 1_500_000);
        }
    }

    @Test
    void givesNoCountWhenNotEvenOneShardFitsAndSaysWhatIsLarge() {
        MemoryPool tiny = new MemoryPool(1 << 10);
        try (LocalExplorer explorer = explorer(tiny)) {
            assertThatThrownBy(explorer.start(Grids.grid(8, 16), OPTIONS, 2).outcome()::join)
                    .hasCauseInstanceOf(NoVerdictException.class)
                    .hasMessageContaining("out of memory")
                    .hasMessageContaining("buffers with the most values")
                    .hasMessageContaining("(16)");
            assertThat(tiny.usedBytes()).isZero();
        }
    }
}
