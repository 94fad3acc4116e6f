package org.reachline.explore.coordinator;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Spill;
import org.reachline.explore.shard.BitCensus;
import org.reachline.explore.shard.ShardMap;
import org.reachline.platform.failure.NoVerdictException;

/**
 * Takes a search that lacks memory to disk if its scheduler allows that, and decides how a group divides its spilled states. Used by the
 * coordinator's thread.
 *
 * <p>The search goes back to its checkpoint, with the states on disk. So one that fits pays nothing. Owners then load for
 * every step that leaves them, so they divide the markings by bits that seldom change, and no longer by a hash.
 */
final class SpillPolicy {

    /** Threads with less than this would spend it on their caches. */
    private static final long BYTES_PER_WORKER = 400 << 20;

    /** A move sorts all that is on disk again. Without any, one owner might come to hold most of the states. */
    private static final int GROWTH_PER_DIVISION = 4;

    /** Slices are made so many times smaller whenever a search backwards has had no room for one. Its sets can be far larger than the count's. */
    private static final int FINER = 6;

    private static final int FINEST = FINER * FINER;

    private final SearchSession session;
    private final BooleanSupplier allowed;
    private final Set<ByteBuffer> resortsTaken = new HashSet<>();
    private boolean spilling;
    private int fineness = 1;
    private long statesAtDivision;
    private Optional<byte[]> lastResort = Optional.empty();

    SpillPolicy(SearchSession session, BooleanSupplier allowed) {
        this.session = session;
        this.allowed = allowed;
    }

    boolean spilling() {
        return spilling;
    }

    private boolean maySpill() {
        return allowed.getAsBoolean();
    }

    /** Takes note that memory ran out in the search, and returns whether to start again. */
    boolean ranOutOfMemory() {
        if (spilling || !maySpill()) {
            return false;
        }
        spilling = true;
        return true;
    }

    /** Does the same once all states are known, from the count or from a kept graph. */
    boolean ranOutOfMemoryAfterCount() {
        if (fineness == FINEST || !(spilling || maySpill())) {
            return false;
        }
        fineness *= spilling ? FINER : 1;
        spilling = true;
        return true;
    }

    /** Notes an encoding that the search has left, or passed over, of its own accord. */
    void fallBackOn(byte[] encoding) {
        lastResort = Optional.of(encoding);
    }

    /** Returns that encoding, once, if the disk has not mended a lack of room. The search then starts again in memory. */
    Optional<byte[]> takeLastResort(NoVerdictException.Reason reason) {
        boolean lacksRoom =
                reason == NoVerdictException.Reason.OUT_OF_MEMORY || reason == NoVerdictException.Reason.OVER_BUDGET;
        if (!spilling
                || !lacksRoom
                || lastResort.isEmpty()
                || !resortsTaken.add(ByteBuffer.wrap(lastResort.orElseThrow()))) {
            return Optional.empty();
        }
        spilling = false;
        return lastResort;
    }

    /** Whether nothing is left that would give the searches backwards more room. */
    boolean isExhausted() {
        return fineness == FINEST && maySpill();
    }

    /** Begins with new workers. Returns their order, if they are to spill. */
    @Nullable
    Spill begin(List<Assignment.Member> members) {
        statesAtDivision = 0;
        int threads =
                members.stream().mapToInt(Assignment.Member::threads).max().orElseThrow();
        int perNode = Math.clamp(
                session.environment().memory().surelyGrantedBytes() / BYTES_PER_WORKER, 1, Math.max(1, threads));
        return spilling ? new Spill(perNode, fineness) : null;
    }

    /** Whether some owners should divide this many states anew. */
    boolean divisionDue(long states, int owners) {
        return owners > 1 && states / GROWTH_PER_DIVISION > statesAtDivision;
    }

    /** Returns a map of this many states for some owners. */
    ShardMap divide(List<Note.Surveyed> surveys, long states, int owners) {
        statesAtDivision = states;
        BitCensus census =
                BitCensus.of(surveys.stream().map(Note.Surveyed::sample).toList());
        return ShardMap.even(census.divide(owners).toBytes(), owners);
    }
}
