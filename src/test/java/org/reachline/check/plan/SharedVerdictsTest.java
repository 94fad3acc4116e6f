package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Equivalence;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.RunRole;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskSpaces;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.property.ClaimJudge;
import org.reachline.property.InterpretedSets;
import org.reachline.property.PlainVerdicts;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;
import org.reachline.testing.RandomClaims;

/** A run takes over the verdicts that another run of its task has given. */
class SharedVerdictsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void everyLaneTakesThoseThatAreSettledAndJudgesTheRest(int lane, @TempDir Path folder) {
        int taken = 0;
        for (long seed = 0; seed < Integer.getInteger("reachline.seeds", 12); seed++) {
            byte[] task = CanonicalTask.of(RandomClaims.task(Models.parse(Models.PUSHER), seed))
                    .bytes();
            Random random = new Random(seed);
            List<Verdict> told = judge(task, 0, List.of(), folder).stream()
                    .map(verdict -> switch (random.nextInt(3)) {
                        case 0 -> Verdict.UNDECIDED;
                        case 1 -> verdict.trace() == null ? verdict : verdict.withoutMoves();
                        default -> verdict;
                    })
                    .toList();

            List<Verdict> verdicts = judge(task, lane, told, folder);

            PlainVerdicts.assertRight(CanonicalTask.decode(task), verdicts);
            for (int claim = 0; claim < told.size(); claim++) {
                taken += Equivalence.identity().equivalent(told.get(claim), verdicts.get(claim)) ? 1 : 0;
            }
        }
        assertThat(taken).isGreaterThan(50);
    }

    @Test
    void aVerdictWhoseTraceDoesNotReplayIsJudgedAgain(@TempDir Path folder) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module M { place a = 1, b  transition t : a -> b }
                configuration C { instance m : M }
                property stays : AG m.a"""));
        byte[] task = CanonicalTask.of(Task.of(parsed.model())
                        .withClaims(List.of(parsed.properties().getFirst().claim())))
                .bytes();
        Verdict wrong =
                new Verdict(false, null, new Verdict.Trace(0, List.of(), Verdict.Trace.NO_LOOP, Witness.Path.WHOLE));

        assertThat(judge(task, 1, List.of(wrong), folder).getFirst().trace().moves())
                .hasSize(1);
        assertThat(Defects.drain()).isNotEmpty();
    }

    /** Faults that come sooner than all verdicts would otherwise keep every attempt from the traces. */
    @Test
    void aFailureThatIsKnownIsJudgedOnlyForItsTrace() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module M { place a = 1, b  transition t : a -> b }
                configuration C { instance m : M }
                property stays : AG m.a  property never : AG not m.b  property returns : AG EF m.a"""));
        Task task = Task.of(parsed.model())
                .withClaims(parsed.properties().stream()
                        .map(property -> property.claim())
                        .toList());
        Interpreter interpreter = new Interpreter(task.model());
        SharedVerdicts shared = new SharedVerdicts(RunRole.SEARCH, () -> task);
        shared.offer(Collections.nCopies(3, new Verdict(false, null, Verdict.Trace.leftOut(Witness.Path.NOT_FOUND))));
        List<ClaimAtHand> judged = new ArrayList<>();

        List<Verdict> verdicts = ClaimJudge.judge(
                task,
                new InterpretedSets(interpreter, interpreter.initial()),
                new ClaimJudge.Observer() {
                    @Override
                    public ClaimSharing sharing() {
                        return shared;
                    }

                    @Override
                    public void judging(ClaimAtHand claim, List<Verdict> soFar) {
                        judged.add(claim);
                    }
                },
                false);

        PlainVerdicts.assertRight(task, verdicts);
        assertThat(verdicts).noneMatch(Verdict::lacksTrace);
        assertThat(judged).hasSize(3);
    }

    /** The store answers only once the run has been told, so that it judges nothing sooner. */
    private static List<Verdict> judge(byte[] task, int lane, List<Verdict> told, Path folder) {
        CompletableFuture<Optional<byte[]>> miss = new CompletableFuture<>();
        Store store = new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                return miss.join();
            }

            @Override
            public boolean put(byte[] key, byte[] value) {
                return false;
            }
        };
        MemoryPool memory = new MemoryPool(1 << 28);
        try (Planner planner = new Planner(store, memory);
                LocalExplorer explorer = new LocalExplorer(folder, memory, new TaskSpaces())) {
            TaskRun run = planner.start(
                    task,
                    CheckOptions.DEFAULT,
                    new RunRole(lane, false, false),
                    LocalExplorer.group(1),
                    _ -> explorer.start(task, CheckOptions.DEFAULT, 1));
            run.takeVerdicts(told);
            miss.complete(Optional.empty());
            return run.answer().join().outcome().verdicts();
        }
    }
}
