package org.reachline.explore.shard;

import java.util.List;
import java.util.Optional;
import org.reachline.model.State;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;

/** One way to hold the states of one task. All owners on a node share it. Thread-safe. */
public interface StateSpace {
    Task task();

    /**
     * Chooses how states are written, where that is a guess. One node chooses, and tells the others. Throws {@link
     * org.reachline.platform.failure.NoVerdictException} if it finds the task to be unbounded.
     */
    default byte[] chooseEncoding() {
        return new byte[0];
    }

    /**
     * Spends a little effort on a proof that the task is unbounded, unless choosing an encoding does. Throws {@link
     * org.reachline.platform.failure.NoVerdictException} if it finds one.
     */
    default void refuseIfUnbounded() {}

    /**
     * Returns the encoding with which the search starts again, after a successor of {@code source} has outgrown one.
     * Throws {@link org.reachline.platform.failure.NoVerdictException} if a place overflows or the task is found to be unbounded.
     */
    default byte[] widen(byte[] encoding, State source) {
        throw new IllegalStateException("every state fits this encoding");
    }

    /**
     * Returns an owner's tables, with no states. They are used and closed by one thread.
     *
     * @param seed differs between all the owners that a run ever has
     */
    MemoryShards newShards(byte[] encoding, MemoryPool memory, long seed);

    /**
     * Chooses how to divide the markings among some owners, so that each has work and most successors stay with the
     * owner that makes them. It keeps the current function unless another is clearly better, since a change moves
     * every state.
     */
    Division divide(List<Sample> samples, int owners, byte[] currentFunction);

    /**
     * Returns the function with which some owners begin, in place of the one that hashes the whole marking. It may take a few tenths of a second.
     */
    default byte[] firstFunction(byte[] encoding, int owners, MemoryPool memory) {
        return new byte[0];
    }

    /** Divides the markings before any work is known, by the {@link ShardSnapshots#weigh weights} of a checkpoint's owners, or by none
     * if there are no states yet. Returns nothing if the shards may as well be dealt out in turn.
     */
    default Optional<Division> divideByWeight(List<Sample> weights) {
        return Optional.empty();
    }

    /** Begins to look for a better encoding than that of a search which has stayed narrow, unless there can be none. */
    default Optional<Scout> scout(byte[] encoding, MemoryPool memory) {
        return Optional.empty();
    }

    /** Returns the encoding that suits some options, in place of one that a search would begin with. Asked again, it changes nothing. */
    default byte[] encodingFor(CheckOptions options, byte[] encoding) {
        return encoding;
    }

    /** Begins a trial of another encoding than that of a search, unless there is none. */
    default Optional<EncodingTrial> trial(byte[] encoding, MemoryPool memory) {
        return Optional.empty();
    }

    /** Begins a trial of zones, if they are not in use, may be faster, and are allowed. It runs beside any other {@link #trial}. */
    default Optional<EncodingTrial> trialOfZones(byte[] encoding, CheckOptions options, MemoryPool memory) {
        return Optional.empty();
    }

    /** Returns the encoding with which a search that has run out of memory starts again, before it turns to the disk. */
    default Optional<byte[]> leanerThan(byte[] encoding) {
        return Optional.empty();
    }

    /** Returns the encoding with which a search starts again, once, if the disk has not helped under this one. */
    default Optional<byte[]> lastResort(byte[] encoding) {
        return Optional.empty();
    }

    /** Returns the space that tells how to spread a search under an encoding: over how many owners or threads, by which division, and whether in rounds. */
    default StateSpace under(byte[] encoding) {
        return this;
    }

    /** Whether the numbers of states that its shards report during a search are those of zones. Ask it {@link #under} an encoding. */
    default boolean countsZones() {
        return false;
    }

    /** Returns how to divide the markings, if the encoding settles that. */
    default Optional<Stretches> stretches(byte[] encoding) {
        return Optional.empty();
    }

    /** Returns what makes its searches fast. None of it affects a result. */
    default Tuning tuning() {
        return Tuning.PLAIN;
    }

    /**
     * Whether its shards can {@link ShardRepair#refire} from their tables alone. Some lost shards can then be restored while others begin empty. If not,
     * they can {@link ShardRepair#beginRollback}.
     */
    default boolean refiresFromTables() {
        return false;
    }

    /** Whether its shards can {@link ShardCounter#turnBackward}. */
    default boolean searchesBackward() {
        return false;
    }

    /** Does as {@link ShardCounter#turnBackward} for an owner whose states are on disk. They were counted under this encoding. */
    default BackwardShards turnBackward(byte[] encoding, StoredSlices stored, MemoryPool memory) {
        throw new UnsupportedOperationException("these shards are searched only forwards");
    }

    /**
     * Returns, unless it {@link #searchesBackward}, a search for paths that is slow, but keeps its states in files and needs little memory. The task has been
     * counted under this encoding. Throws {@link org.reachline.platform.failure.NoVerdictException} if it cannot even begin.
     */
    default PathSearch frugalPaths(byte[] encoding, List<Goal> goals, MemoryPool memory, SpillFiles files) {
        throw new UnsupportedOperationException("these paths are sought backwards");
    }

    /** Returns how many owners this much {@link ShardExchange#pendingWork pending work} can keep busy. */
    int usefulOwners(long pendingWork);

    /** Returns how many threads of such an owner this much pending work can keep busy. */
    default int usefulThreads(long pendingWork) {
        return 1;
    }
}
