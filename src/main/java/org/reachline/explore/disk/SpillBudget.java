package org.reachline.explore.disk;

import com.google.common.base.Suppliers;
import com.google.common.math.LongMath;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.reachline.explore.message.Spill;
import org.reachline.model.State;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.Ceilings;

/**
 * What one owner may spend before its search ends without a verdict. It reads no clock, so a pause or a slow disk costs
 * nothing but time. One thread uses it.
 *
 * <p>An unbounded search that mostly leaves its slice after a few steps would never reach the limit on disk. So each turn
 * pays for the tables that it held, and earns by what it expanded, as far as that found states. A debt is forgiven while
 * the states are under their {@link Ceilings}, which cannot last for ever.
 */
public final class SpillBudget {
    /** A limit that an unbounded model reaches within about thirty times the time that it took to fill the memory. */
    private static final int DISK_PER_MEMORY = 8;

    private static final long LEAST_DISK_BYTES = 4L << 30;

    /** Loading and saving this much takes some thirty times as long as a portion of work. */
    private static final long BYTES_PER_EXPANSION = 8 << 20;

    /** And this much about a millisecond. */
    private static final long BYTES_PER_STATE = 64 << 10;

    /** Stands for new tables and their files. */
    private static final long BYTES_PER_TURN = 1 << 20;

    /** With less memory, a search is still as welcome to swap for some seconds. */
    private static final long LEAST_SWAP_BYTES = 160 << 20;

    /** However little others leave, a slice may take this part of the owner's memory. */
    private static final int LEAST_SLICE_FRACTION = 16;

    /** A search backwards takes up to so many times the memory of the count's tables. */
    private static final int JUDGING_PER_COUNT = 12;

    /** States that fit the memory are on disk because a search backwards did not. */
    private static final int FEWEST_PIECES = 8;

    private final MemoryPool pool;
    private final int fineness;
    private final long memoryBytes;
    private final long diskBytes;
    private final double freeSwappingBytes;
    private final Supplier<Ceilings> ceilings;
    private final LongUnaryOperator withNeighbours;
    private double swappingBytesLeft;
    private long fileBytes;
    private long slicesBytes;

    /**
     * Is for one of some owners that share a pool.
     *
     * @param freeSwaps how many times its memory may be loaded before anything is earned
     * @param withNeighbours hears what this owner has on disk, and adds what the others on its node have. They share one limit, since any of them may get most states.
     */
    public SpillBudget(Task task, MemoryPool pool, Spill spill, int freeSwaps, LongUnaryOperator withNeighbours) {
        int owners = spill.workersPerNode();
        fineness = spill.fineness();
        this.pool = pool;
        memoryBytes = pool.surelyGrantedBytes() / owners;
        diskBytes = Math.max(LongMath.saturatedMultiply(DISK_PER_MEMORY, pool.surelyGrantedBytes()), LEAST_DISK_BYTES);
        this.withNeighbours = withNeighbours;
        freeSwappingBytes = (double) freeSwaps * Math.max(memoryBytes, LEAST_SWAP_BYTES);
        swappingBytesLeft = freeSwappingBytes;
        ceilings = Suppliers.memoize(() -> new Ceilings(new Nets(task)));
    }

    long memoryBytes() {
        return memoryBytes;
    }

    /** Returns into how many pieces a counted slice should be divided for the searches backwards, given its tables and those of all. */
    int piecesToJudge(long tableBytes, long allTableBytes) {
        long pieceBytes = Math.min(memoryBytes / JUDGING_PER_COUNT, allTableBytes / FEWEST_PIECES) + 1;
        return (int) (tableBytes / pieceBytes + 1) * fineness;
    }

    /** Returns the size at which a slice should be split now. Tables grow by copying, so they need as much again. */
    long sliceBytes() {
        return Math.clamp(freeBytes(), memoryBytes / LEAST_SLICE_FRACTION, memoryBytes / 2);
    }

    /** Throws {@link NoVerdictException} unless the files may take this much. */
    void requireRoomForFiles(long bytes) {
        fileBytes = bytes;
        requireRoom();
    }

    /** Does the same for the tables of all slices. */
    void requireRoomForTables(long bytes) {
        slicesBytes = bytes;
        requireRoom();
    }

    private void requireRoom() {
        if (withNeighbours.applyAsLong(Math.max(fileBytes, slicesBytes)) > diskBytes) {
            throw spent("the limit of " + (diskBytes >> 20) + " MiB of states on disk is reached too");
        }
    }

    /** Throws {@link NoVerdictException} if the turns so far have earned too little, and the task may be unbounded. */
    void payForTurn(long tableBytes, int expansions, long newStates, Supplier<Stream<State>> sample) {
        // The last portion may have been next to nothing.
        int portions = Math.max(0, expansions - 1);
        swappingBytesLeft += Math.min((double) BYTES_PER_EXPANSION * portions, (double) BYTES_PER_STATE * newStates)
                - Math.max(BYTES_PER_TURN, tableBytes);
        if (swappingBytesLeft < 0) {
            if (!sample.get().allMatch(ceilings.get()::explain)) {
                throw spent("far too slow with its states on disk, for a model that may be unbounded");
            }
            swappingBytesLeft = freeSwappingBytes;
        }
    }

    /**
     * Returns whether a turn that ran out of memory, and is closed, may be taken again. It may while others hold most of
     * this owner's memory, since they mostly do so only for a turn of their own.
     */
    boolean payForRetry(long tableBytes) {
        swappingBytesLeft -= Math.max(BYTES_PER_TURN, tableBytes);
        // A slow search is often about to be in debt.
        return freeBytes() < memoryBytes / 2 && swappingBytesLeft >= -freeSwappingBytes;
    }

    private long freeBytes() {
        return pool.surelyGrantedBytes() - pool.usedBytes();
    }

    private static NoVerdictException spent(String what) {
        return new NoVerdictException(NoVerdictException.Reason.OVER_BUDGET, "out of memory, and " + what);
    }
}
