package org.reachline.explore.coordinator;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Spill;
import org.reachline.shard.Sample;
import org.reachline.task.Progress;

/**
 * Decides what follows when a worker runs out of memory, and how spilled states are divided. Used by the coordinator's
 * thread.
 *
 * <p>The search goes back to its checkpoint, with the states on disk. So one that fits pays nothing. Once it has a sample
 * of edges from near the point of failure, it moves to shards that most successors stay in. If one of those is too
 * large, it goes back once more, and keeps the finest shards.
 */
final class SpillPolicy {
    /** Threads with less than this would spend it on their caches. */
    private static final long BYTES_PER_WORKER = 400 << 20;

    /** A search that took long to fill the memory may swap this many times as long, before it has earned anything. */
    private static final int SWAPPING_PER_FILLING = 2;

    private static final double SAMPLED_FROM = 0.4;

    /** With this part of its states unexpanded, a search grows sevenfold in each step, and no disk would be enough. */
    private static final double HOPELESS_FRONTIER = 0.85;

    /** Most searches begin like that. */
    private static final long FEW_STATES = 500_000;

    private final Session session;
    private final BooleanSupplier allowed;
    private Stage stage = Stage.IN_MEMORY;
    private long statesAtFailure;
    private boolean divided;

    private enum Stage {
        IN_MEMORY,
        LOCAL_SHARDS,
        FINEST_SHARDS
    }

    SpillPolicy(Session session, BooleanSupplier allowed) {
        this.session = session;
        this.allowed = allowed;
    }

    boolean spilling() {
        return stage != Stage.IN_MEMORY;
    }

    /** Takes note that memory ran out this far into the search, and returns whether to start again. */
    boolean ranOutOfMemory(Progress progress) {
        long states = progress.states();
        boolean hopeless = states > FEW_STATES && progress.frontier() > HOPELESS_FRONTIER * states;
        if (!allowed.getAsBoolean() || (spilling() ? !divided : hopeless)) {
            return false;
        }
        stage = spilling() ? Stage.FINEST_SHARDS : Stage.LOCAL_SHARDS;
        statesAtFailure = states;
        divided = false;
        return true;
    }

    /** Begins with new workers, after this much work on each of the old. Returns their order, if they are to spill. */
    @Nullable
    Spill begin(List<Assignment.Member> members, long busyNanos) {
        divided = false;
        if (!spilling()) {
            return null;
        }
        int threads =
                members.stream().mapToInt(Assignment.Member::threads).max().orElseThrow();
        int workers = Math.clamp(session.environment().memory().surelyGrantedBytes() / BYTES_PER_WORKER, 1, threads);
        long earlierNanos = busyNanos / ((long) workers * members.size());
        return new Spill(workers, session.environment().limits().swappingNanos() + SWAPPING_PER_FILLING * earlierNanos);
    }

    /** Whether a sample should be taken now, for {@link #divide}. */
    boolean wantsSample(long states) {
        return stage == Stage.LOCAL_SHARDS && !divided && states >= SAMPLED_FROM * statesAtFailure;
    }

    /** Returns the function of the shards to move to, unless the sample is too thin. */
    Optional<byte[]> divide(List<Note.Surveyed> surveys, int owners) {
        List<Sample> samples = surveys.stream()
                .map(Note.Surveyed::sample)
                .filter(sample -> sample.work() > 0)
                .toList();
        divided = !samples.isEmpty();
        return divided ? Optional.of(session.space().divideCoarsely(samples, owners)) : Optional.empty();
    }
}
