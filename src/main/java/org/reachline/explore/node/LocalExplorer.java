package org.reachline.explore.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.StateSpaces;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Checksum;
import org.reachline.platform.store.Folders;
import org.reachline.states.markings.MarkingDiagram;
import org.slf4j.LoggerFactory;

/**
 * Explores on this machine's threads. A run is named after its task, so a check that was killed resumes when the same
 * task is started again. A lock on one byte of a shared file keeps two processes out of the same run. Thread-safe.
 */
public final class LocalExplorer implements AutoCloseable {
    private static final Duration ABANDONED_AFTER = Duration.ofDays(3);

    private final Path folder;
    private final RunFolders folders;
    private final NodeExplorer node;
    private @Nullable FileChannel locks;
    private long lastAttempt;

    public LocalExplorer(Path folder, MemoryPool memory, StateSpaces spaces) {
        this.folder = folder;
        folders = new RunFolders(folder);
        node = new NodeExplorer(new NoLinks(), folders, memory, spaces);
    }

    /** Returns the group of this many threads of this machine. */
    public static List<Assignment.Member> group(int threads) {
        return List.of(new Assignment.Member(NoLinks.SELF, threads));
    }

    /** Starts or resumes exploring a task. Its files are deleted when it ends, unless it is suspended. */
    public Exploration start(byte[] task, CheckOptions options, int threads) {
        return start(task, options, threads, () -> true);
    }

    /** Does the same for a caller that may be able to make room. {@code maySpill} is as in {@link Assignment}. */
    public synchronized Exploration start(byte[] task, CheckOptions options, int threads, BooleanSupplier maySpill) {
        FileLock lock = lockRunOf(task);
        String run = HexFormat.of().toHexDigits(lock.position());
        lastAttempt = Math.max(lastAttempt + 1, System.currentTimeMillis());
        Assignment assignment = new Assignment(run, lastAttempt, task, options, group(threads), List.of(), maySpill);
        Exploration exploration = node.start(assignment, new FileCheckpointLog(folders.folderOf(run), task));
        return new Local(
                exploration,
                exploration
                        .outcome()
                        .thenApply(LocalExplorer::withOwnWork)
                        .whenComplete((_, error) -> release(
                                run, lock, error != null && error.getCause() instanceof InterruptedAttemptException)));
    }

    /** Deletes the files that a suspended exploration of this task has left. */
    public synchronized void discard(byte[] task) {
        if (locks != null && locks.isOpen()) {
            FileLock lock = lockRunOf(task);
            release(HexFormat.of().toHexDigits(lock.position()), lock, false);
        }
    }

    /** Leaves out of the work the states that an earlier check explored. */
    private static Outcome withOwnWork(Outcome outcome) {
        Work work = outcome.work();
        Work earlier = new Work(-Math.min(work.resumedStates(), work.exploredStates()), 0, 0, 0, 0, 0);
        return outcome.withWork(work.plus(earlier));
    }

    /** Locks the first free run from the task's own onwards. */
    private FileLock lockRunOf(byte[] task) {
        try {
            if (locks == null) {
                Folders.createPrivate(folder);
                locks = FileChannel.open(folder.resolve("locks"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                discardAbandoned();
            }
            for (long position = Integer.toUnsignedLong(Checksum.of(task)); ; position++) {
                FileLock lock = tryLock(position);
                if (lock != null) {
                    return lock;
                }
            }
        } catch (IOException e) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.DISK_FULL, "cannot keep checkpoints in " + folder + ": " + e);
        }
    }

    private @Nullable FileLock tryLock(long position) throws IOException {
        try {
            return requireNonNull(locks).tryLock(position, 1, false);
        } catch (OverlappingFileLockException _) {
            return null;
        }
    }

    private void discardAbandoned() throws IOException {
        Instant oldest = Instant.now().minus(ABANDONED_AFTER);
        for (String run : folders.runs()) {
            if (run.matches("0[0-9a-f]{15}")
                    && Instant.ofEpochMilli(folders.folderOf(run).toFile().lastModified())
                            .isBefore(oldest)) {
                FileLock lock = tryLock(HexFormat.fromHexDigitsToLong(run));
                if (lock != null) {
                    release(run, lock, false);
                }
            }
        }
    }

    private void release(String run, FileLock lock, boolean keepFiles) {
        if (!lock.isValid()) {
            return;
        }
        try (lock) {
            if (!keepFiles) {
                node.awaitDisk(run);
                folders.discard(run);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(LocalExplorer.class).debug("cannot unlock run {}", run, e);
        }
    }

    /** Ends the runs under way, and leaves their checkpoints for another check to resume. */
    @Override
    public synchronized void close() {
        try (node) {
            if (locks != null) {
                locks.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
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
        public void wantMarkings() {
            exploration.wantMarkings();
        }

        @Override
        public void resize(List<Assignment.Member> members) {
            exploration.resize(members);
        }

        @Override
        public void pause(boolean paused) {
            exploration.pause(paused);
        }

        @Override
        public CompletableFuture<Void> borrowMemory(CompletableFuture<Void> returned) {
            return exploration.borrowMemory(returned);
        }

        @Override
        public void offerSpareCore(boolean offered) {
            exploration.offerSpareCore(offered);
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
