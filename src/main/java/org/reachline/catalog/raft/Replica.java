package org.reachline.catalog.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.DiskProbe;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.guard.Guard;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * One run of a member: its copy, Ratis and the guard. A run that has failed does nothing more, and is replaced by a new
 * one that starts from the disk. Thread-safe.
 */
public final class Replica implements AutoCloseable {
    /** A look at the table. */
    public interface Reader<T> {
        T read(Table table) throws IOException;
    }

    private final Peer self;
    private final Copy copy;
    private final long generation;
    private final MemberTuning tuning;
    private final Guard guard = new Guard();
    private final Listing listing;
    private final StoredRoster roster;
    private final Membership membership;
    private final TableMachine machine;
    private final RaftServer.Division division;
    private final Scrubber scrubber;
    private final RaftLinks links;
    private final RaftGate gate;
    private final RaftClient client;
    private final HangWatch hangWatch;

    /** Keeps the calls of other members apart, so that no vote falls between a survey's ticket and its standing. */
    private final Object calls = new Object();

    private final AtomicReference<@Nullable Peer> joining = new AtomicReference<>();
    private final AtomicReference<@Nullable Group> news = new AtomicReference<>();
    private volatile @Nullable String failure;
    private volatile boolean diverged;

    /** Starts from a copy. Throws {@link DamageException} if that is damaged. */
    public Replica(Transport transport, Copy copy, Listing listing, MemberTuning tuning) throws IOException {
        roster = new StoredRoster(copy, listing);
        Group group = roster.get().group();
        this.listing = listing;
        this.copy = copy;
        this.tuning = tuning;
        self = transport.self();
        generation = group.generation();
        machine = new TableMachine(self.name(), copy, roster, this::fail);
        hangWatch = new HangWatch(tuning.diskPatience(), new DiskProbe(copy.folder())::start, System.nanoTime());
        links = new RaftLinks(transport, guard, this, machine);
        RaftServer server = RaftServers.build(self, copy, group, tuning, machine, links, this::fail);
        division = server.getDivision(RaftTypes.groupId(generation));
        membership = new Membership(division, roster, guard, this::last);
        gate = new RaftGate(guard, division, machine, membership, this);
        client = new RaftClient(server, RaftTypes.groupId(generation));
        scrubber = new Scrubber(
                copy, RaftServers.files(copy, group), machine, this::lastSettledIndex, tuning.checkEvery());
        RaftServers.start(division, membership);
    }

    public Guard guard() {
        return guard;
    }

    /**
     * Reads the table, with all entries that this member knows to be committed. A failure ends this run, so that the
     * next one checks the whole copy.
     */
    public <T> T read(Reader<T> reader) throws IOException {
        try {
            return reader.read(machine.table());
        } catch (IOException e) {
            fail("it cannot read its copy: " + e.getMessage());
            throw e;
        }
    }

    /** Returns when the table last changed, by its leader's clock, or 0 if it never did. */
    public long changedAtMillis() {
        return machine.table().changedAtMillis();
    }

    /** Returns how much disk space a majority of the members have left, as far as this member has heard. */
    public long freeBytesOfMajority() {
        List<Long> free = group().names().stream()
                .map(name -> name.equals(self.name()) ? copy.freeBytes() : links.freeBytes(name))
                .sorted(Comparator.reverseOrder())
                .toList();
        return free.get(free.size() / 2);
    }

    /** Returns the members. While one is added or removed, that one is among them. */
    public Group group() {
        return membership.group();
    }

    public Roster roster() {
        return roster.get();
    }

    /** Stores more that is known of the catalog. The members must stay as they are. */
    public void updateRoster(UnaryOperator<Roster> change) throws IOException {
        roster.update(change);
    }

    /** Takes over another member's roster if that is newer, and this copy can catch up with it. */
    public void learn(MemberStanding other) throws IOException {
        membership.learn(other, this::glance);
    }

    /** Returns the members of a caller whose roster was newer than this copy's, once. */
    public Optional<Group> takeNews() {
        return Optional.ofNullable(news.getAndSet(null));
    }

    public void admit(Floor floor) throws IOException {
        guard.admit(floor);
        membership.review();
    }

    /** Stops voting, standing and serving until this member is admitted again. */
    public void suspend() throws IOException {
        guard.suspend();
        membership.review();
    }

    /** Tells whether this member is admitted, and holds all that it may have held before it started. */
    public boolean hasCaughtUp() {
        try {
            return isServing()
                    && guard.floor()
                            .filter(floor -> last().compareTo(floor.log()) >= 0)
                            .isPresent();
        } catch (IllegalStateException logHasJustClosed) {
            return false;
        }
    }

    /** Tells whether this is the only copy, and has lost entries that it acknowledged. */
    public boolean hasLostWrites() {
        return machine.watermark().showsLoss() && group().names().equals(List.of(self.name()));
    }

    /** Tells whether this run has failed because a leader has gone on from a backup that is older than its copy. */
    public boolean hasDiverged() {
        return diverged;
    }

    /** Returns why this run cannot go on. */
    public Optional<String> failure() {
        if (!division.getInfo().isAlive() || (division.getRaftLog() instanceof RaftLogBase log && !log.isOpened())) {
            fail("its log has closed");
        }
        return Optional.ofNullable(failure);
    }

    public Optional<Peer> leader() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        return leader == null || !isServing() ? Optional.empty() : group().member(leader.toString());
    }

    /** Returns the term in which this member leads, once it has applied all entries of earlier terms. */
    public OptionalLong leadingTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        return isServing() && info.isLeaderReady() && info.getCurrentTerm() == term
                ? OptionalLong.of(term)
                : OptionalLong.empty();
    }

    public MemberStanding standing() {
        synchronized (division) { // Ratis changes its role and term under this lock.
            checkState(failure().isEmpty(), "this member has stopped: %s", failure);
            return glance();
        }
    }

    /**
     * Leaves out the entries that still wait for the disk. This member has acknowledged none of them. Only a claim to lead
     * waits for Ratis's lock, since a member that stores a term or a vote holds that for as long as its disk hangs.
     */
    public MemberStanding syncedStanding() {
        MemberStanding seen = glance();
        MemberStanding own = seen.leads() ? standing() : seen;
        checkState(failure().isEmpty(), "this member has stopped: %s", failure);
        long synced = gate.lastSyncedIndex();
        if (synced >= own.last().index()) {
            return own;
        }
        return own.endingAt(endAt(division.getRaftLog().getTermIndex(synced)));
    }

    public MemberStanding answer(CatalogRequest.Ask survey) throws IOException {
        synchronized (calls) {
            hearFrom(survey.asker());
            guard.noteSurvey(survey.asker().member().name(), survey.run());
            return standing();
        }
    }

    public CatalogRequest.Raft.Reply answer(CatalogRequest.Raft call) throws IOException {
        synchronized (calls) {
            MemberStanding caller = call.caller();
            hearFrom(caller);
            checkState(caller.group().generation() == generation, "the catalog has been recovered since");
            checkState(
                    !caller.lacks(roster()),
                    "the members are now %s",
                    roster().group().names());
            checkState(!glance().wentOnWithout(caller.roster()), "this member has missed a change of members");
            byte[] reply = gate.answer(call);
            requireNoFence();
            learn(caller);
            return new CatalogRequest.Raft.Reply(guard.ticket(), copy.freeBytes(), reply);
        }
    }

    /** Blocks until {@link Changes} are durable on a majority and applied here. For one thread in each term. */
    public void write(long term, byte[] changes) throws IOException {
        client.write(term, changes);
        if (hasFailed()) {
            throw new IOException("this member has stopped: " + failure);
        }
        requireNoFence();
    }

    /** Makes sure that this member no longer leads in a term. */
    public void resign(long term) {
        try {
            if (leadingTerm().equals(OptionalLong.of(term))) {
                client.stepDown();
            }
        } catch (IOException | RuntimeException e) {
            if (leadingTerm().equals(OptionalLong.of(term))) {
                fail("it cannot step down: " + e);
            }
        }
    }

    /**
     * Adds or removes one member, as the leader. A leader elected in the middle of a change skips Ratis's joint step,
     * which is safe only because any majorities of two groups that differ by one member overlap.
     */
    public CompletableFuture<Void> regroup(Group wanted) throws IOException {
        Group current = group();
        Set<Peer> changed = Sets.symmetricDifference(Set.copyOf(current.members()), Set.copyOf(wanted.members()));
        checkArgument(
                wanted.generation() == generation && changed.size() == 1, "the members are now %s", current.names());
        checkState(joining.compareAndSet(null, changed.iterator().next()), "another change of members is under way");
        Setbacks setbacks = links.setbacksOfNewcomer();
        setbacks.reset();
        try {
            return client.setMembers(current, wanted)
                    .exceptionallyCompose(failure -> CompletableFuture.failedFuture(setbacks.lastFailure()
                            .<Throwable>map(cause -> new IOException("the copy keeps breaking off: " + cause))
                            .orElse(failure)))
                    .whenComplete((_, _) -> joining.set(null));
        } catch (IOException | RuntimeException e) {
            joining.set(null);
            throw e;
        }
    }

    /** Is to be called about ten times a second. */
    public void maintain() throws IOException {
        if (machine.isSnapshotDue(tuning.snapshotAfterBytes())) {
            client.requestSnapshot();
        }
        scrubber.takeTurnIfDue();
        membership.review();
        if (links.hasStoppedCanvassing(
                membership.isEligible() && division.getInfo().isCandidate())) {
            fail("its election has stopped");
        }
    }

    /** Ends this run, and returns the table after all entries of its log, committed or not. */
    public Table stopWithWholeLog() throws IOException {
        synchronized (calls) {
            fail("it starts a new generation");
            return machine.freezeWithWholeLog(division.getRaftLog());
        }
    }

    @Override
    public void close() {
        fail("it is closed");
        machine.freeze();
        RaftServers.close(division);
    }

    /** Returns the standing without waiting for Ratis, so its term and its role may not be of one moment. */
    MemberStanding glance() {
        Optional<Floor> floor = guard.floor();
        DivisionInfo info = division.getInfo();
        long term = Math.max(info.getCurrentTerm(), floor.map(Floor::term).orElse(0L));
        Peer joiner = joining.get();
        // Read in this order, a change that is applied meanwhile cannot make the copy seem to have missed it.
        Position acknowledged = machine.watermark().position();
        Position last = last();
        Group group = group();
        Roster stored = roster();
        return new MemberStanding(
                self,
                stored,
                group,
                joiner,
                stored.strangers(listing),
                term,
                last,
                acknowledged,
                floor.isPresent(),
                info.isLeader() && term == info.getCurrentTerm());
    }

    /** Throws while this member's disk hangs. */
    void requireLiveDisk() throws IOException {
        RaftLog log = division.getRaftLog();
        hangWatch.requireAlive(
                new HangWatch.Progress(
                        log.getNextIndex() - 1,
                        log.getFlushIndex(),
                        log.getLastCommittedIndex(),
                        division.getInfo().getLastAppliedIndex()),
                System.nanoTime());
    }

    void noteDivergence() {
        diverged = true;
        fail("the catalog was restored from a backup that is older than this copy");
    }

    boolean hasFailed() {
        return failure != null;
    }

    void fail(String reason) {
        if (failure == null) {
            failure = reason;
        }
    }

    /** A write may have waited for the disk since before the fence, and then the recovery has not seen it. */
    private void requireNoFence() throws IOException {
        if (guard.isFenced()) {
            throw new IOException("this member waits for a recovery");
        }
    }

    private void hearFrom(MemberStanding caller) throws IOException {
        checkState(failure().isEmpty(), "this member has stopped: %s", failure);
        if (caller.roster().outdates(roster())) {
            news.set(caller.roster().group());
            learn(caller);
        }
    }

    private Position last() {
        return endAt(division.getRaftLog().getLastEntryTermIndex());
    }

    private Position endAt(@Nullable TermIndex entry) {
        return Comparators.max(
                machine.snapshotPosition(), entry == null ? Position.NONE : RaftTypes.position(entry.toProto()));
    }

    private long lastSettledIndex() {
        return Math.min(
                division.getRaftLog().getLastCommittedIndex(),
                division.getRaftLog().getFlushIndex());
    }

    private boolean isServing() {
        return guard.floor().isPresent() && failure().isEmpty();
    }
}
