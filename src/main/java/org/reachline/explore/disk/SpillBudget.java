package org.reachline.explore.disk;

import com.google.common.math.LongMath;
import java.util.function.LongUnaryOperator;
import org.reachline.explore.message.Spill;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;

/**
 * What one owner may spend before its search ends without a verdict. It reads no clock, so a pause or a slow disk costs
 * nothing but time. One thread uses it.
 *
 * <p>No search is ended for being slow, since a finite one can look like an unbounded one for any length of time.
 */
public final class SpillBudget {
    /** A limit that an unbounded model reaches within about thirty times the time that it took to fill the memory. */
    private static final int DISK_PER_MEMORY = 8;

    private static final long LEAST_DISK_BYTES = 4L << 30;

    /** Stands for new tables and their files. */
    private static final long BYTES_PER_TURN = 1 << 20;

    /** With less memory, a search is still as welcome to retry for some seconds. */
    private static final long LEAST_SWAP_BYTES = 160 << 20;

    /** However little others leave, a slice may take this part of the owner's memory. */
    private static final int LEAST_SLICE_FRACTION = 16;

    /** A search backwards takes up to so many times the memory of the count's tables. */
    private static final int JUDGING_PER_COUNT = 12;

    /** States that fit the memory are on disk because a search backwards did not. */
    private static final int FEWEST_PIECES = 8;

    /** If pieces this small lack room, it has gone to the tables that all share. More pieces would only multiply the turns. */
    private static final int FEWEST_STATES_OF_A_FINER_PIECE = 1 << 10;

    private final MemoryPool pool;
    private final int fineness;
    private final long memoryBytes;
    private final long diskBytes;
    private final double freeSwappingBytes;
    private final LongUnaryOperator withNeighbours;
    private double retriedBytes;
    private long fileBytes;
    private long slicesBytes;

    /**
     * Is for one of some owners that share a pool.
     *
     * @param freeSwaps how many times its memory may be loaded in vain, while others hold that memory
     * @param withNeighbours hears what this owner has on disk, and adds what the others on its node have. They share one limit, since any of them may get most states.
     */
    public SpillBudget(MemoryPool pool, Spill spill, int freeSwaps, LongUnaryOperator withNeighbours) {
        int owners = spill.workersPerNode();
        fineness = spill.fineness();
        this.pool = pool;
        memoryBytes = pool.surelyGrantedBytes() / owners;
        diskBytes = Math.max(LongMath.saturatedMultiply(DISK_PER_MEMORY, pool.surelyGrantedBytes()), LEAST_DISK_BYTES);
        this.withNeighbours = withNeighbours;
        freeSwappingBytes = (double) freeSwaps * Math.max(memoryBytes, LEAST_SWAP_BYTES);
    }

    long memoryBytes() {
        return memoryBytes;
    }

    /** Returns into how many pieces a counted slice should be divided for the searches backwards, given its states, its tables and those of all. */
    int piecesToJudge(long states, long tableBytes, long allTableBytes) {
        long pieceBytes = Math.min(memoryBytes / JUDGING_PER_COUNT, allTableBytes / FEWEST_PIECES) + 1;
        int pieces = (int) (tableBytes / pieceBytes + 1);
        return Math.clamp(states / FEWEST_STATES_OF_A_FINER_PIECE, pieces, pieces * fineness);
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

    /** Notes that the search has got further. */
    void forgiveRetries() {
        retriedBytes = 0;
    }

    /**
     * Returns whether a turn that ran out of memory, and is closed, may be taken again. It may while others hold most of
     * this owner's memory, since they mostly do so only for a turn of their own.
     */
    boolean payForRetry(long tableBytes) {
        retriedBytes += Math.max(BYTES_PER_TURN, tableBytes);
        return freeBytes() < memoryBytes / 2 && retriedBytes <= freeSwappingBytes;
    }

    private long freeBytes() {
        return pool.surelyGrantedBytes() - pool.usedBytes();
    }

    private static NoVerdictException spent(String what) {
        return new NoVerdictException(NoVerdictException.Reason.OVER_BUDGET, "out of memory, and " + what);
    }
}
