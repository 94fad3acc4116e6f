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
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.guard.Guard;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Request;
import org.reachline.catalog.protocol.Standing;
import org.reachline.transport.Peer;
import org.reachline.transport.Transport;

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
    private final Tuning tuning;
    private final Guard guard = new Guard();
    private final TableMachine machine;
    private final RaftServer.Division division;
    private final Scrubber scrubber;
    private final RaftLinks links;
    private final RaftGate gate;
    private final RaftClient client;

    /** Keeps the calls of other members apart, so that no vote falls between a survey's ticket and its standing. */
    private final Object calls = new Object();

    private final AtomicReference<@Nullable Peer> joining = new AtomicReference<>();
    private volatile @Nullable String failure;
    private volatile boolean outgrown;

    /** Starts from a copy. Throws {@link DamageException} if that is damaged. */
    public Replica(Transport transport, Copy copy, Tuning tuning) throws IOException {
        Group group = copy.readGroup();
        this.copy = copy;
        this.tuning = tuning;
        self = transport.self();
        generation = group.generation();
        machine = new TableMachine(copy, group, this::fail);
        links = new RaftLinks(transport, guard, this, machine);
        RaftServer server = RaftServers.build(self, copy, group, tuning, machine, links, this::fail);
        division = server.getDivision(RaftTypes.groupId(generation));
        gate = new RaftGate(guard, division, machine, this);
        client = new RaftClient(server, RaftTypes.groupId(generation));
        scrubber = new Scrubber(
                copy, RaftServers.files(copy, group), machine, this::lastSettledIndex, tuning.checkEvery());
        RaftServers.start(division);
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
        return RaftTypes.group(generation, division.getRaftConf().getAllPeers());
    }

    /** Tells whether this member is admitted, and holds all that it may have held before it started. */
    public boolean hasCaughtUp() {
        try {
            return isServing() && last().compareTo(guard.floor().orElseThrow().log()) >= 0;
        } catch (IllegalStateException logHasJustClosed) {
            return false;
        }
    }

    /** Tells whether this is the only copy, and has lost entries that it acknowledged. */
    public boolean hasLostWrites() {
        return machine.watermark().showsLoss() && group().members().size() == 1;
    }

    /** Tells whether this run has failed because its copy has one member, and the catalog has since got others. */
    public boolean isOutgrown() {
        return outgrown;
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

    public Standing standing() {
        Peer joiner = joining.get();
        Optional<Floor> floor = guard.floor();
        synchronized (division) { // Ratis changes its role and term under this lock.
            checkState(failure().isEmpty(), "this member has stopped: %s", failure);
            long term = Math.max(
                    division.getInfo().getCurrentTerm(), floor.map(Floor::term).orElse(0L));
            boolean leads =
                    division.getInfo().isLeader() && term == division.getInfo().getCurrentTerm();
            Position acknowledged = machine.watermark().position();
            return new Standing(self, group(), joiner, term, last(), acknowledged, floor.isPresent(), leads);
        }
    }

    public Standing answer(Request.Ask survey) {
        synchronized (calls) {
            guard.noteSurvey(survey.asker(), survey.run());
            return standing();
        }
    }

    public Request.Raft.Reply answer(Request.Raft call) throws IOException {
        synchronized (calls) {
            if (call.group().hasOutgrown(group())) {
                outgrown = true;
                fail("its copy is from before the catalog had other members");
            }
            checkState(failure().isEmpty(), "this member has stopped: %s", failure);
            checkState(call.group().generation() == generation, "the catalog has been recovered since");
            byte[] reply = gate.answer(call);
            return new Request.Raft.Reply(guard.ticket(), copy.freeBytes(), reply);
        }
    }

    /** Blocks until {@link Changes} are durable on a majority and applied here. For one thread in each term. */
    public void write(long term, byte[] changes) throws IOException {
        client.write(term, changes);
        if (hasFailed()) {
            throw new IOException("this member has stopped: " + failure);
        }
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
        try {
            return client.setMembers(current, wanted).whenComplete((_, _) -> joining.set(null));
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
        if (links.hasStoppedCanvassing(division.getInfo().isCandidate())) {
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

    Group invited() {
        Peer joiner = joining.get();
        return joiner == null ? group() : group().with(joiner);
    }

    boolean hasFailed() {
        return failure != null;
    }

    void fail(String reason) {
        if (failure == null) {
            failure = reason;
        }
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

    private boolean isServing() {
        return guard.floor().isPresent() && failure().isEmpty();
    }
}
