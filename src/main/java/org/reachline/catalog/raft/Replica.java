package org.reachline.catalog.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Changes;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.DiskProbe;
import org.reachline.catalog.disk.Notebook;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.guard.Guard;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.RunNote;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * One run of a member: its copy, Ratis and the guard. A run that has failed or was closed acknowledges nothing more. The
 * member then needs a new {@link Admission}. Thread-safe.
 */
public final class Replica implements AutoCloseable {
    /** The {@link #failure} of a run that has had no fault. */
    public static final String CLOSED = "it is closed";

    /** A look at the table. */
    public interface Reader<T> {
        T read(Table table) throws IOException;
    }

    private final Peer self;
    private final Copy copy;
    private final GroupId group;
    private final MemberTuning tuning;
    private final Guard guard;
    private final Notebook.Page notes;
    private final Membership membership;
    private final TableMachine machine;
    private final RaftServer.Division division;
    private final Scrubber scrubber;
    private final RaftLinks links;
    private final LeaderWatch leaderWatch;
    private final RaftGate gate;
    private final RaftClient client;
    private final HangWatch hangWatch;
    private final DiskPace disk;
    private final ElectionPace pace;

    /** Keeps the calls of other members apart, so that no vote falls between a survey's ticket and its standing. */
    private final Object calls = new Object();

    private final AtomicReference<@Nullable Peer> joining = new AtomicReference<>();
    private volatile @Nullable String failure;
    private volatile boolean caughtUp;

    /** How long the last write took, as its leader has measured. */
    private volatile long writeMillis;

    /** Starts from a copy of the group that admits it. Throws {@link DamageException} if that copy is damaged. */
    public Replica(Transport transport, Copy copy, Admission admission, Notebook notebook, MemberTuning tuning)
            throws IOException {
        this.copy = copy;
        this.tuning = tuning;
        self = transport.self();
        group = admission.group();
        guard = admission.guard();
        notes = notebook.begin(
                group, admission.members(), guard.floor().term(), guard.floor().log());
        machine = new TableMachine(copy, admission, this::fail);
        DiskProbe probe = new DiskProbe(copy.folder());
        disk = new DiskPace(probe, tuning);
        hangWatch = new HangWatch(tuning.diskPatience(), disk::hangsAfter, probe::start, System.nanoTime());
        links = new RaftLinks(transport, guard, this, machine, new SyncWait(tuning));
        RaftServer server = RaftServers.build(self, copy, admission, tuning, machine, links, this::fail);
        division = server.getDivision(RaftTypes.groupId(group));
        pace = new ElectionPace(division, tuning, disk);
        membership = new Membership(division, admission, this::last);
        leaderWatch = new LeaderWatch(
                transport,
                links.tickets(),
                this::glance,
                this::standInPlaceOf,
                tuning.electionTimeout(),
                Ticker.systemTicker());
        gate = new RaftGate(guard, division, machine, membership, leaderWatch, this);
        client = new RaftClient(server, RaftTypes.groupId(group));
        scrubber = new Scrubber(
                copy, RaftServers.files(copy, group), machine, this::lastSettledIndex, tuning.checkEvery());
        RaftServers.start(division, membership);
    }

    public GroupId group() {
        return group;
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

    public Reach reach() {
        Table table = machine.table();
        return new Reach(group, table.position(), table.changedAtMillis());
    }

    public CopySummary summary() {
        Table table = machine.table();
        return new CopySummary(
                group,
                CopySummary.Condition.RUNNING,
                false,
                false,
                last(),
                Position.NONE,
                0,
                table.changedAtMillis(),
                table.bytes(),
                Set.of(),
                StoredCopy.appointmentsIn(table));
    }

    /** Returns how much disk space a majority of the members have left, as far as this member has heard. */
    public long freeBytesOfMajority() {
        List<Long> free = members().names().stream()
                .map(name -> name.equals(self.name()) ? copy.freeBytes() : links.freeBytes(name))
                .sorted(Comparator.reverseOrder())
                .toList();
        return free.get(free.size() / 2);
    }

    public boolean hears(String member) {
        return member.equals(self.name()) || links.hasAnsweredLastCall(member);
    }

    public Duration outage(String member) {
        return links.outage(member);
    }

    /** Returns the members. While one is added or removed, that one is among them. */
    public Group members() {
        return membership.group();
    }

    /** Returns the members if this one leads, and no change of them is under way. */
    public Optional<Group> settledMembers() {
        return leadingTerm().isPresent() ? membership.committed() : Optional.empty();
    }

    /** Tells whether this member has had a leader, and has synced all that it may have held before it started. */
    public boolean hasCaughtUp() {
        if (!caughtUp && membership.hasReachedFloor() && leader().isPresent() && hasSyncedFloor()) {
            caughtUp = true;
        }
        return caughtUp && failure().isEmpty();
    }

    /** A later leader may have cut the log below the floor. */
    private boolean hasSyncedFloor() {
        return hasSynced(guard.floor().log().index());
    }

    /** Whether its log is on disk up to an index, or to its end. That end is in memory, and a stop can still take it back. */
    public boolean hasSynced(long index) {
        try {
            long synced = Math.max(
                    machine.snapshotPosition().index(), division.getRaftLog().getFlushIndex());
            return synced >= Math.min(index, last().index());
        } catch (IllegalStateException logHasClosed) {
            return false;
        }
    }

    /** Tells whether this member has no leader, and gives elections more time since its syncs are slow. */
    public boolean electsSlowly() {
        return pace.isStretched();
    }

    /** Returns the time to add to the timeout of a call that waits for syncs. A disk that hangs adds none, since only a write that has ended counts. */
    public Duration slack() {
        return DiskPace.slackFor(electsSlowly() ? disk.lastingSync() : Duration.ofMillis(writeMillis));
    }

    long writeMillis() {
        return writeMillis;
    }

    /** Returns how long a vote may take. */
    Duration voteTimeout() {
        return Comparators.max(RaftLinks.TIMEOUT, pace.timeout());
    }

    /** Returns why this run cannot go on. */
    public Optional<String> failure() {
        if (guard.isClosed()) {
            fail(CLOSED);
        }
        if (!division.getInfo().isAlive() || (division.getRaftLog() instanceof RaftLogBase log && !log.isOpened())) {
            fail("its log has closed");
        }
        return Optional.ofNullable(failure);
    }

    public Optional<Peer> leader() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        return leader == null || failure().isPresent()
                ? Optional.empty()
                : members().member(leader.toString());
    }

    /** Returns the term in which this member leads, once it has applied all entries of earlier terms. */
    public OptionalLong leadingTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        return failure().isEmpty() && info.isLeaderReady() && info.getCurrentTerm() == term
                ? OptionalLong.of(term)
                : OptionalLong.empty();
    }

    public RunStanding answer(CatalogRequest.Ask survey) throws IOException {
        synchronized (calls) {
            guard.noteSurvey(survey.asker(), survey.run());
            synchronized (division) { // Ratis changes its role and term under this lock.
                requireRunning();
                return glance();
            }
        }
    }

    /** Needs neither the disk nor Ratis's lock. */
    public CatalogRequest.Canvass.Reply answer(CatalogRequest.Canvass canvass) {
        return new CatalogRequest.Canvass.Reply(
                leaderWatch.supports(canvass) && division.getInfo().isFollower(), guard.ticket());
    }

    public boolean answer(CatalogRequest.IsAppending question) {
        return question.group().equals(group) && failure == null && gate.isAppendingFor(question.leader(), disk);
    }

    public CatalogRequest.Raft.Reply answer(CatalogRequest.Raft call) throws IOException {
        synchronized (calls) {
            checkState(call.group().equals(group), "this member runs in another group");
            requireRunning();
            if (call.kind() != CatalogRequest.Raft.Kind.VOTE) {
                writeMillis = call.writeMillis();
            }
            byte[] reply = gate.answer(call);
            noteTicket(call.callersTicket());
            noteWord(last());
            return new CatalogRequest.Raft.Reply(guard.ticket(), copy.freeBytes(), reply);
        }
    }

    /** Blocks until {@link Changes} are durable on a majority and applied here. For one thread in each term. */
    public void write(long term, byte[] changes) throws IOException {
        Stopwatch time = Stopwatch.createStarted();
        client.write(term, changes, slack());
        writeMillis = time.elapsed().toMillis();
        noteOwnWord();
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
        Group current = members();
        checkState(
                joining.compareAndSet(null, current.onlyDifferenceTo(wanted)),
                "another change of members is under way");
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
        note(UnaryOperator.identity()); // Dates the note, also while no other member is heard.
        if (machine.isSnapshotDue(tuning.snapshotAfterBytes())) {
            client.requestSnapshot();
        }
        scrubber.takeTurnIfDue();
        membership.review();
        Optional<Peer> leader = leader();
        pace.review(leader.isPresent());
        if (leader.isPresent()
                && membership.hasReachedFloor()
                && division.getInfo().isFollower()) {
            var _ = leaderWatch.review(leader.get());
        }
        if (links.hasStoppedCanvassing(!pace.isStretched()
                && membership.hasReachedFloor()
                && division.getInfo().isCandidate())) {
            fail("its election has stopped");
        }
    }

    @Override
    public void close() {
        guard.close();
        machine.freeze();
        RaftServers.close(division);
    }

    /** Returns the standing without waiting for Ratis, so its term and its role may not be of one moment. */
    public RunStanding glance() {
        DivisionInfo info = division.getInfo();
        long term = Math.max(info.getCurrentTerm(), guard.floor().term());
        boolean leads = info.isLeader() && term == info.getCurrentTerm();
        // Read in this order, a node that is added meanwhile is in at least one of the two.
        Peer joiner = joining.get();
        Group members = members();
        return new RunStanding(group, members, joiner, term, last(), leads, hasCaughtUp(), guard.ticketAmong(members));
    }

    /** Notes another member's ticket, by which that one can bear this run's note out. */
    public void noteTicket(long ticket) {
        note(note -> note.withTicket(ticket));
    }

    /** Must be called before a candidate or a leader tells anybody anything. A leader counts only what it has synced. */
    void noteOwnWord() throws IOException {
        requireRunning();
        try {
            RaftLog log = division.getRaftLog();
            TermIndex synced = log.getTermIndex(log.getFlushIndex());
            noteWord(synced == null ? last() : RaftTypes.position(synced.toProto()));
        } catch (IllegalStateException logHasClosed) {
            throw new IOException("this member has stopped", logHasClosed);
        }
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

    void fail(String reason) {
        if (failure == null) {
            failure = reason;
        }
    }

    /** In this order, a note that is read once the guard is closed holds all that the run has let out. */
    private void noteWord(Position told) throws IOException {
        note(note -> note.raisedTo(glance(), told, machine.watermark().position(), changedAtMillis()));
        requireRunning();
    }

    /** The lock lets no other thread pass between a failure and the end of the run. */
    private void note(UnaryOperator<RunNote> change) {
        synchronized (notes) {
            try {
                notes.update(change);
            } catch (IOException e) {
                fail("it cannot keep its note in memory: " + e);
            }
        }
    }

    /** Is also called after a write, which may have waited for the disk since before a founding read the copy. */
    private void requireRunning() throws IOException {
        if (failure != null || guard.isClosed()) {
            throw new IOException("this member has stopped: " + failure().orElseThrow());
        }
    }

    private boolean standInPlaceOf(Peer leader, Position last) throws IOException {
        requireRunning();
        requireLiveDisk();
        // Ratis takes this call only from its leader, and only in the term of that last entry.
        return division.getRaftServer()
                .startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                        .setServerRequest(Votes.header(division, leader.name(), self.name()))
                        .setLeaderLastEntry(RaftTypes.termIndex(last).toProto())
                        .build())
                .getServerReply()
                .getSuccess();
    }

    private Position last() {
        TermIndex entry = division.getRaftLog().getLastEntryTermIndex();
        return Comparators.max(
                machine.snapshotPosition(), entry == null ? Position.NONE : RaftTypes.position(entry.toProto()));
    }

    private long lastSettledIndex() {
        return Math.min(
                division.getRaftLog().getLastCommittedIndex(),
                division.getRaftLog().getFlushIndex());
    }
}
