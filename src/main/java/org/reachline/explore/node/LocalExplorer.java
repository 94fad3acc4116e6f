package org.reachline.explore.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.GraphShelf;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.PastFaults;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.StateSpaces;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.transport.Peer;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.part.GraphManifest;
import org.slf4j.LoggerFactory;

/**
 * Explores on this machine's threads. A run is named after its task, so a check that was killed resumes when the same
 * task is started again. Thread-safe.
 */
public final class LocalExplorer implements AutoCloseable {
    /** The methods that say in which form states are held. */
    private static final Set<CheckOptions.Method> FORCING =
            EnumSet.of(CheckOptions.Method.WORDS, CheckOptions.Method.ZONES, CheckOptions.Method.DIAGRAMS);

    /** This machine, as a member of a group. */
    public static final Peer SELF = NoLinks.SELF;

    private static final Duration ABANDONED_AFTER = Duration.ofDays(3);

    /** There is no other disk to try. */
    private static final PastFaults ONLY_TRY = new PastFaults(false, true, Map.of());

    private final Path folder;
    private final MemoryPool memory;
    private final StateSpaces spaces;
    private final GraphShelf shelf;
    private final int mostThreads;
    private @Nullable Workplace workplace;
    private boolean closed;
    private long lastAttempt;

    public LocalExplorer(Path folder, MemoryPool memory, StateSpaces spaces) {
        this(folder, memory, spaces, GraphShelf.NONE, Integer.MAX_VALUE);
    }

    /** Its owners keep and find graphs on a shelf. No search gets more than so many threads. */
    public LocalExplorer(Path folder, MemoryPool memory, StateSpaces spaces, GraphShelf shelf, int mostThreads) {
        this.mostThreads = mostThreads;
        this.folder = folder;
        this.memory = memory;
        this.spaces = spaces;
        this.shelf = shelf;
    }

    /** Returns the group of this many threads of this machine. */
    public static List<Assignment.Member> group(int threads) {
        return List.of(new Assignment.Member(NoLinks.SELF, threads));
    }

    /** Starts or resumes exploring a task. Its files are deleted when it ends, unless it is suspended. */
    public Exploration start(byte[] task, CheckOptions options, int threads) {
        return start(new Assignment("", 0, task, options, group(threads), List.of(), () -> true), true, _ -> {});
    }

    /**
     * Does the same for a scheduler's attempt, whose run and number it replaces by ones that hold across processes.
     *
     * @param first whether any states that it resumes are the work of an earlier check
     * @param saved is told the entry of each checkpoint that has become durable
     */
    public synchronized Exploration start(Assignment given, boolean first, Consumer<byte[]> saved) {
        byte[] task = given.task();
        if (closed) {
            throw new NoVerdictException(NoVerdictException.Reason.CANCELLED, "cancelled");
        }
        Workplace place = workplace();
        LocalRunLocks.Held held =
                place.locks().holdRunOf(runKey(task, given.options().method()));
        String run = held.run();
        lastAttempt = Math.max(lastAttempt + 1, System.currentTimeMillis());
        Assignment assignment = new Assignment(
                run, lastAttempt, task, given.options(), given.members(), List.of(), given.maySpill(), ONLY_TRY);
        Exploration exploration = place.node()
                .start(assignment, new FileCheckpointLog(place.folders().folderOf(run), task, saved));
        return new Local(
                exploration,
                exploration
                        .outcome()
                        .thenApply(outcome -> first ? withOwnWork(outcome) : outcome)
                        .whenComplete((_, error) -> place.release(
                                held, error != null && error.getCause() instanceof InterruptedAttemptException)));
    }

    /** Deletes the files that a suspended exploration of this task has left. */
    public synchronized void discard(byte[] task) {
        if (workplace != null && !closed) {
            for (CheckOptions.Method method : Sets.union(Set.of(CheckOptions.Method.EXPLORE), FORCING)) {
                workplace.release(workplace.locks().holdRunOf(runKey(task, method)), false);
            }
        }
    }

    /** A checkpoint holds its states in one form, so a check that asks for another must not resume it. */
    private static byte[] runKey(byte[] task, CheckOptions.Method method) {
        return FORCING.contains(method) ? Bytes.concat(task, method.name().getBytes(US_ASCII)) : task;
    }

    /** Leaves out of the work the states that an earlier check explored. */
    private static Outcome withOwnWork(Outcome outcome) {
        Work work = outcome.work();
        Work earlier = new Work(-Math.min(work.resumedStates(), work.exploredStates()), 0, 0, 0, 0, 0);
        return outcome.withWork(work.plus(earlier));
    }

    /** The folder is not touched until a task is explored. */
    private Workplace workplace() {
        if (workplace == null) {
            LocalRunLocks locks = LocalRunLocks.open(folder, Path.of(System.getProperty("java.io.tmpdir")));
            RunFolders folders = new RunFolders(locks.folder());
            workplace = new Workplace(
                    locks, folders, new NodeExplorer(new NoLinks(), folders, memory, spaces, shelf, mostThreads));
            workplace.discardAbandoned();
        }
        return workplace;
    }

    /** Ends the runs under way, and leaves their checkpoints for another check to resume. */
    @Override
    public synchronized void close() {
        closed = true;
        if (workplace != null) {
            try (LocalRunLocks locks = workplace.locks();
                    var _ = workplace.node()) {
                locks.unlockAll();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private record Workplace(LocalRunLocks locks, RunFolders folders, NodeExplorer node) {
        /** Deletes the old runs that no process holds, and the states that killed checks have left on disk in newer ones. */
        void discardAbandoned() {
            Predicate<String> spilled = name -> CheckpointId.isSpilledBefore(Long.MAX_VALUE, name);
            Instant oldest = Instant.now().minus(ABANDONED_AFTER);
            try {
                for (String run : folders.runs()) {
                    if (Instant.ofEpochMilli(folders.folderOf(run).toFile().lastModified())
                            .isBefore(oldest)) {
                        locks.hold(run).ifPresent(held -> release(held, false));
                    } else if (folders.names(run).stream().anyMatch(spilled)) {
                        locks.hold(run).ifPresent(held -> held.release(() -> folders.deleteAll(run, spilled)));
                    }
                }
            } catch (IOException | UncheckedIOException e) {
                LoggerFactory.getLogger(LocalExplorer.class).debug("cannot delete old checkpoints", e);
            }
        }

        void release(LocalRunLocks.Held held, boolean keepFiles) {
            held.release(() -> {
                if (!keepFiles) {
                    node.awaitDisk(held.run());
                    folders.discard(held.run());
                }
            });
        }
    }

    private record Local(Exploration exploration, CompletableFuture<Outcome> outcome) implements Exploration {
        @Override
        public Progress progress() {
            return exploration.progress();
        }

        @Override
        public long workClockNanos() {
            return exploration.workClockNanos();
        }

        @Override
        public List<Sighting> sightings() {
            return exploration.sightings();
        }

        @Override
        public Optional<Outcome> interim() {
            return exploration.interim();
        }

        @Override
        public List<MarkingDiagram> markings() {
            return exploration.markings();
        }

        @Override
        public Optional<GraphManifest> keptGraph() {
            return exploration.keptGraph();
        }

        @Override
        public CompletableFuture<?> counted() {
            return exploration.counted();
        }

        @Override
        public void wantMarkings() {
            exploration.wantMarkings();
        }

        @Override
        public void resize(List<Assignment.Member> members) {
            exploration.resize(members);
        }

        @Override
        public void shareClaims(ClaimSharing sharing) {
            exploration.shareClaims(sharing);
        }

        @Override
        public void offerSpareCore(boolean offered) {
            exploration.offerSpareCore(offered);
        }

        @Override
        public void checkpointEvery(long millis) {
            exploration.checkpointEvery(millis);
        }

        @Override
        public void suspend() {
            exploration.suspend();
        }

        @Override
        public void cancel() {
            exploration.cancel();
        }
    }
}
