package org.reachline.explore.coordinator;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.group.Session;
import org.reachline.shard.Scout;
import org.reachline.task.MemoryPool;
import org.reachline.task.Progress;

/** Runs a {@link Scout} beside a search that stays narrow, once after each start. Used by the coordinator's thread. */
final class Scouting {
    /** Most searches are over or wide by then. */
    private static final long AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int WIDEST_FRONTIER = 10_000;

    /** The search has the first claim on the memory. */
    private static final long LEAST_FREE_BYTES = 128 << 20;

    private final Session session;
    private final Ledger ledger;
    private final Handle handle;
    private boolean allowed;
    private @Nullable Scout scout;
    private Optional<byte[]> better = Optional.empty();

    Scouting(Session session, Ledger ledger, Handle handle) {
        this.session = session;
        this.ledger = ledger;
        this.handle = handle;
    }

    /** The search starts. */
    void allow(boolean mayScout) {
        allowed = mayScout;
    }

    /** Does a bounded amount of work, and returns whether more can be done now. */
    boolean advance() {
        Progress progress = handle.progress();
        if (progress.phase() == Progress.Phase.COUNTING) {
            stop();
        }
        if (!allowed
                || progress.phase() != Progress.Phase.SEARCHING
                || handle.paused()
                || ledger.busyNanos() < AFTER_NANOS) {
            return false;
        }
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
            stop();
            better = encoding;
            better.flatMap(session.space()::stretches).ifPresent(found -> ledger.expectCores(found.usefulOwners()));
        }
        return true;
    }

    /** Returns the encoding to start again with, once the search has the cores to gain by it. */
    Optional<byte[]> betterEncoding() {
        return better.filter(_ ->
                handle.members().stream().mapToInt(Assignment.Member::threads).sum() > 1);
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
