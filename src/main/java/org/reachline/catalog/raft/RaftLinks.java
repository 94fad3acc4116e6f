package org.reachline.catalog.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.IOUtils;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.guard.Guard;
import org.reachline.catalog.guard.Tickets;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/** Carries the calls that this member's Ratis makes. Thread-safe; each call blocks one of Ratis's threads. */
final class RaftLinks implements RaftServerRpc {
    static final Duration TIMEOUT = Duration.ofSeconds(3);

    private static final int MAX_IDLE_LOOKS = 60;

    private final Transport transport;
    private final Guard guard;
    private final Replica replica;
    private final TableMachine machine;
    private final SyncWait syncWait;
    private final AtomicInteger idleLooks = new AtomicInteger();
    private final Setbacks setbacks = new Setbacks();
    private final Tickets tickets = new Tickets();
    private final Map<RaftPeerId, FollowerInfo> followers = new ConcurrentHashMap<>();
    private final Map<String, Long> freeBytes = new ConcurrentHashMap<>();
    private final Map<String, Boolean> answers = new ConcurrentHashMap<>();
    private final Map<String, Long> failingSinceNanos = new ConcurrentHashMap<>();

    RaftLinks(Transport transport, Guard guard, Replica replica, TableMachine machine, SyncWait syncWait) {
        this.syncWait = syncWait;
        this.transport = transport;
        this.guard = guard;
        this.replica = replica;
        this.machine = machine;
    }

    void noteFollower(LeaderState leader, FollowerInfo follower) {
        followers.put(follower.getId(), follower);
        // Ratis starts over with a member only if it could not read its own log for it, and then no longer counts it.
        if (leader.isFollowerBootstrapping(follower)
                && replica.members().member(follower.getId().toString()).isPresent()) {
            replica.fail("its log cannot be sent to " + follower.getId());
        }
    }

    Tickets tickets() {
        return tickets;
    }

    Setbacks setbacksOfNewcomer() {
        return setbacks;
    }

    /** Returns the disk space that a member last told of. One that has not answered yet is taken to have plenty. */
    long freeBytes(String member) {
        return freeBytes.getOrDefault(member, Long.MAX_VALUE);
    }

    boolean hasAnsweredLastCall(String member) {
        return answers.getOrDefault(member, false);
    }

    /** Returns for how long all calls to a member have failed. */
    Duration outage(String member) {
        long nowNanos = System.nanoTime();
        return Duration.ofNanos(nowNanos - failingSinceNanos.getOrDefault(member, nowNanos));
    }

    /** Ratis's election ends for good if it cannot store its vote, and leaves a candidate that asks nobody. */
    boolean hasStoppedCanvassing(boolean isCandidate) {
        return idleLooks.updateAndGet(looks -> isCandidate ? looks + 1 : 0) > MAX_IDLE_LOOKS;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        idleLooks.set(0);
        Floor floor = guard.floor();
        if (!Votes.allowed(floor, request)) {
            return Votes.refusal(floor, request);
        }
        String voter = request.getServerRequest().getReplyId().toStringUtf8();
        long ticket = request.getPreVote() ? 0 : tickets.forElection(request.getCandidateTerm(), voter);
        // Ratis ignores the votes of members with an empty log. The voter's floor has already made up for that log.
        return RequestVoteReplyProto.parseFrom(
                        call(request.getServerRequest(), CatalogRequest.Raft.Kind.VOTE, ticket, request))
                .toBuilder()
                .clearLastEntry()
                .build();
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        FollowerInfo follower =
                followers.get(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
        var reply = AppendEntriesReplyProto.parseFrom(
                call(request.getServerRequest(), CatalogRequest.Raft.Kind.APPEND, 0, request));
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && follower != null
                && reply.getNextIndex() <= follower.getMatchIndex()) {
            // The follower has lost entries. Ratis never goes back below its match index, and only this call lowers it.
            follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        try {
            for (Path file : machine.snapshots().filesEndingIn(request.getSnapshotChunk())) {
                machine.verify(file);
            }
            byte[] reply = call(request.getServerRequest(), CatalogRequest.Raft.Kind.SNAPSHOT, 0, request);
            machine.snapshots().noteSending();
            return InstallSnapshotReplyProto.parseFrom(reply);
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            // Ratis tries again at once.
            LockSupport.parkNanos(TIMEOUT.dividedBy(10).toNanos());
            throw e;
        }
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        throw new IOException("the catalog never hands its lead to a chosen member");
    }

    private byte[] call(RaftRpcRequestProto header, CatalogRequest.Raft.Kind kind, long ticket, MessageLite message)
            throws IOException {
        // This also throws if Ratis has outlived its run, since the next run has the disk.
        replica.noteOwnWord();
        String name = header.getReplyId().toStringUtf8();

        replica.requireLiveDisk();
        RunStanding own = replica.glance();
        Peer peer = own.invited().member(name).orElseThrow(() -> new IOException(name + " is no member"));
        boolean isNewcomer = own.members().member(name).isEmpty();
        if (isNewcomer) {
            setbacks.requireFew();
        }
        boolean mayWaitForSync = kind != CatalogRequest.Raft.Kind.VOTE;
        CompletableFuture<CatalogRequest.Raft.Reply> sent = new CatalogRequest.Raft(
                        transport.self(),
                        own.ticket(),
                        own.group(),
                        kind,
                        ticket,
                        replica.writeMillis(),
                        message.toByteArray())
                .send(transport, peer, mayWaitForSync ? SyncWait.LONGEST : replica.voteTimeout());
        // A member whose disk takes longer than this is shown as down, although the wait goes on.
        var _ = sent.copy()
                .orTimeout(TIMEOUT.plus(replica.slack()).toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, failure) -> noteOutcome(name, failure == null));
        CompletableFuture<byte[]> reply = sent.whenComplete((_, failure) -> {
                    noteOutcome(name, failure == null);
                    if (isNewcomer) {
                        setbacks.note(failure);
                    }
                    if (isNewcomer && failure != null) {
                        // It refuses each call while it opens its copy, and Ratis would give it up for that.
                        var _ = askIfAppending(peer, own.group());
                    }
                })
                .thenApply(answer -> {
                    tickets.note(name, answer.ticket());
                    replica.noteTicket(answer.ticket());
                    freeBytes.put(name, answer.freeBytes());
                    return answer.message();
                });
        if (mayWaitForSync) {
            syncWait.await(sent, () -> askIfAppending(peer, own.group()));
        }
        return IOUtils.getFromFuture(reply, () -> "a call to " + name);
    }

    /** A member that is at work on the entries still follows, so Ratis must not step down for its silence. */
    private CompletableFuture<Boolean> askIfAppending(Peer member, GroupId group) {
        FollowerInfo follower = followers.get(RaftPeerId.valueOf(member.name()));
        return new CatalogRequest.IsAppending(transport.self().name(), group)
                .send(transport, member, TIMEOUT)
                .thenApply(appending -> {
                    if (appending && follower != null) {
                        follower.updateLastRpcResponseTime();
                    }
                    return appending;
                });
    }

    private void noteOutcome(String member, boolean answered) {
        answers.put(member, answered);
        if (answered) {
            failingSinceNanos.remove(member);
        } else {
            failingSinceNanos.putIfAbsent(member, System.nanoTime());
        }
    }

    @Override
    public RpcType getRpcType() {
        return new TransportRpcType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved(
                transport.self().host(), transport.self().port());
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception error, boolean reconnect) {}

    @Override
    public void start() {}

    @Override
    public void close() {}
}
