package org.reachline.explore.coordinator;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.shard.Scout;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.memory.MemoryPool;

/**
 * Runs a {@link Scout} beside a search that stays narrow, once after each start. The search goes on if the scout fails. Used by the coordinator's thread.
 */
final class Scouting {
    /** Most searches are over or wide by then. */
    private static final long AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int WIDEST_FRONTIER = 10_000;

    /** The search has the first claim on the memory. */
    private static final long LEAST_FREE_BYTES = 128 << 20;

    /** The search takes at least about this long for each owner that its stretches could use. */
    private static final long NANOS_PER_USEFUL_OWNER = TimeUnit.SECONDS.toNanos(1);

    private final SearchSession session;
    private final SearchTotals ledger;
    private final SearchControl handle;
    private boolean allowed;
    private boolean restored;
    private boolean suitsCheckpoints;
    private boolean yielded;
    private long mostDroppedNanos;
    private @Nullable Scout scout;
    private Optional<byte[]> better = Optional.empty();

    Scouting(SearchSession session, SearchTotals ledger, SearchControl handle) {
        this.session = session;
        this.ledger = ledger;
        this.handle = handle;
    }

    /** The search starts, perhaps from a checkpoint. */
    void allow(boolean mayScout, boolean fromCheckpoint) {
        restored = fromCheckpoint;
        allowed = mayScout && !yielded;
    }

    /** Does a bounded amount of work, and returns whether more can be done now. */
    boolean advance() {
        Progress progress = handle.progress();
        if (progress.phase() == Progress.Phase.COUNTING
                || progress.phase() == Progress.Phase.JUDGING
                || (better.isPresent() && !mayStartAfresh() && !suitsCheckpoints)) {
            stop();
        }
        if (!allowed || progress.phase() != Progress.Phase.SEARCHING || ledger.busyNanos() < AFTER_NANOS) {
            return false;
        }
        if (!OptionalWork.run("the search for stretches", () -> scoutOn(progress))) {
            stop();
        }
        return true;
    }

    private void scoutOn(Progress progress) {
        MemoryPool memory = session.environment().memory();
        if (scout == null
                && progress.frontier() <= WIDEST_FRONTIER
                && memory.limitBytes() - memory.usedBytes() >= LEAST_FREE_BYTES) {
            scout = session.space().scout(ledger.encoding(), memory).orElse(null);
        }
        if (scout == null) {
            stop();
        } else if (!scout.advance()) {
            Optional<byte[]> encoding = scout.encoding();
            suitsCheckpoints = scout.suitsCheckpoints();
            stop();
            better = encoding;
            better.flatMap(session.space()::stretches).ifPresent(found -> {
                ledger.expectCores(found.usefulOwners());
                mostDroppedNanos = 2 * ledger.busyNanos() + NANOS_PER_USEFUL_OWNER * found.usefulOwners();
            });
        }
    }

    /** The search lacks memory. Returns whether a scout held some, and then scouts no more. */
    boolean yieldMemory() {
        boolean held = scout != null;
        yielded |= held;
        return held;
    }

    /** Returns the encoding to start again with, once the search has the cores to gain by it. */
    Optional<byte[]> betterEncoding() {
        return better.filter(_ ->
                handle.members().stream().mapToInt(Assignment.Member::threads).sum() > 1);
    }

    /** Whether the better encoding may be used from the start, since that drops little, and nothing that was restored. */
    boolean mayStartAfresh() {
        return !restored && ledger.busyNanos() <= mostDroppedNanos;
    }

    boolean suitsCheckpoints() {
        return suitsCheckpoints;
    }

    void stop() {
        allowed = false;
        better = Optional.empty();
        ledger.expectCores(0);
        if (scout != null) {
            scout.close();
            scout = null;
        }
    }
}
