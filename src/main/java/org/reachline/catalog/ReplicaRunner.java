package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.Notebook;
import org.reachline.catalog.disk.ReadFailure;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.leftover.RemotePagedTable;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.SoleRun;
import org.reachline.catalog.raft.Admission;
import org.reachline.catalog.raft.DiskPace;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.catalog.raft.Replica;
import org.reachline.platform.transport.Transport;

/** Starts and stops the runs on this node's current copy. For one thread, but any may ask. */
final class ReplicaRunner {
    private interface Preparation {
        Copy copy() throws IOException;
    }

    private final Transport transport;
    private final LocalCopyManager copies;
    private final Notebook notebook;
    private final MemberTuning tuning;
    private final DiskPace disk;
    private final Stopwatch sinceReadsFail = Stopwatch.createUnstarted();
    private volatile @Nullable Replica replica;

    /** Is set for as long as the current copy may change: from before a run's start until it has stopped. */
    private volatile boolean inUse;

    private volatile long changingSinceNanos;
    private volatile CatalogRequest.@Nullable Start founding;

    ReplicaRunner(Transport transport, LocalCopyManager copies, Notebook notebook, DiskPace disk, MemberTuning tuning) {
        this.disk = disk;
        this.transport = transport;
        this.copies = copies;
        this.notebook = notebook;
        this.tuning = tuning;
    }

    /** Returns the run unless it has ended. */
    Optional<Replica> replica() {
        return Optional.ofNullable(replica).filter(run -> run.failure().isEmpty());
    }

    /** Returns the time to add to the timeout of a call that waits for syncs. */
    Duration slack() {
        return replica()
                .map(Replica::slack)
                .orElseGet(() -> disk.isLong(timeOfChange()) ? DiskPace.slackFor(disk.lastingSync()) : Duration.ZERO);
    }

    Optional<SoleRun> soleRun() {
        CatalogRequest.Start start = founding;
        if (start == null) {
            return Optional.empty();
        }
        CopySummary source = start.source();
        return replica()
                .filter(run -> run.group().equals(start.group())
                        && run.members().members().size() == 1)
                .map(run ->
                        new SoleRun(new Reach(source.group(), source.last(), source.changedAtMillis()), run.reach()));
    }

    /** Tells whether a run is starting, or has ended and not yet let go of the files. */
    boolean isChanging() {
        return inUse && replica().isEmpty();
    }

    /** The same, unless its disk is taken to hang. */
    boolean isAtWork() {
        return isChanging() && !disk.hangsAfter(timeOfChange());
    }

    private Duration timeOfChange() {
        return isChanging() ? Duration.ofNanos(System.nanoTime() - changingSinceNanos) : Duration.ZERO;
    }

    /** Seeds the group that a founder has started, and runs in it. */
    void start(Seat.Order order) throws IOException {
        CatalogRequest.Start start = order.start();
        founding = start;
        PagedTable loan = RemotePagedTable.ofCopy(
                transport, start.holder(), start.source().digest());
        order.guard().admit(new Floor(start.term(), start.position()));
        start(
                new Admission(
                        CopyLabel.ofRun(start.group(), start.roster()),
                        start.roster().group(),
                        order.guard()),
                () -> copies.seed(start, loan));
    }

    /** Runs in a group that exists. A copy that is of another group or damaged is set aside, and the leader sends one.
     *
     * @param isNewcomer whether this node is being added, so that no write relies on what it held before
     */
    void rejoin(Admission admission, boolean isNewcomer) throws IOException {
        boolean resumes = copies.currentOf(admission.group()).isPresent();
        try {
            start(admission, () -> {
                if (!resumes) {
                    return copies.createEmpty(admission.label(), isNewcomer);
                }
                Copy copy = copies.currentOf(admission.group()).orElseThrow().copy();
                copy.writeLabel(admission.label());
                return copy;
            });
        } catch (DamageException | ReadFailure e) {
            if (!sinceReadsFail.isRunning()) {
                sinceReadsFail.start();
            }
            if (e instanceof ReadFailure && sinceReadsFail.elapsed().compareTo(tuning.checkEvery()) < 0) {
                throw e;
            }
            copies.setAside(String.valueOf(e.getMessage()));
        }
    }

    /** Stops a run that has ended, and returns why it has, unless it was only closed. Is to be called in each step. */
    Optional<String> stopIfEnded() {
        changingSinceNanos = System.nanoTime();
        Replica run = replica;
        if (run == null || run.failure().isEmpty()) {
            return Optional.empty();
        }
        Optional<String> fault = run.failure().filter(cause -> !cause.equals(Replica.CLOSED));
        stop();
        return fault;
    }

    void stop() {
        Replica run = replica;
        replica = null;
        if (run != null) {
            run.close();
            copies.doubtCurrent();
            inUse = false;
        }
    }

    private void start(Admission admission, Preparation preparation) throws IOException {
        stop();
        inUse = true;
        try {
            Copy copy = preparation.copy();
            if (!admission.guard().isClosed()) {
                replica = run(copy, admission);
                sinceReadsFail.reset();
            }
        } catch (DamageException | ReadFailure e) {
            copies.doubtAll();
            throw e;
        } finally {
            if (replica == null) {
                admission.guard().close();
                inUse = false;
            }
        }
    }

    private Replica run(Copy copy, Admission admission) throws IOException {
        copies.doubtCurrent();
        try {
            return new Replica(transport, copy, admission, notebook, tuning);
        } finally {
            copies.doubtCurrent();
        }
    }
}
