package org.reachline.catalog.raft;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.exceptions.TimeoutIOException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.guard.Guard;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.RunStanding;

/** Lets other members' calls reach this member's Ratis, as far as the guard allows. For one thread at a time. */
final class RaftGate {
    private static final TimeDuration WATCH = TimeDuration.valueOf(100, TimeUnit.MILLISECONDS);

    private final Guard guard;
    private final RaftServer.Division division;
    private final TableMachine machine;
    private final Membership membership;
    private final LeaderWatch leaderWatch;
    private final Replica replica;

    /** The write of a leader's entries or snapshot that is under way. */
    private volatile @Nullable Append append;

    private record Append(String leader, long beganNanos) {}

    RaftGate(
            Guard guard,
            RaftServer.Division division,
            TableMachine machine,
            Membership membership,
            LeaderWatch leaderWatch,
            Replica replica) {
        this.leaderWatch = leaderWatch;
        this.membership = membership;
        this.guard = guard;
        this.division = division;
        this.machine = machine;
        this.replica = replica;
    }

    byte[] answer(CatalogRequest.Raft call) throws IOException {
        Floor floor = guard.floor();
        MessageLite reply = switch (call.kind()) {
            case VOTE -> vote(floor, call.ticket(), RequestVoteRequestProto.parseFrom(call.message()));
            case APPEND -> append(floor, AppendEntriesRequestProto.parseFrom(call.message()));
            case SNAPSHOT -> install(floor, InstallSnapshotRequestProto.parseFrom(call.message()));
        };
        if (call.kind() != CatalogRequest.Raft.Kind.VOTE) {
            leaderWatch.heard();
        }
        return reply.toByteArray();
    }

    /** A write that is taken to hang no longer counts. For any thread. */
    boolean isAppendingFor(String leader, DiskPace disk) {
        Append current = append;
        return current != null
                && current.leader().equals(leader)
                && !disk.hangsAfter(Duration.ofNanos(System.nanoTime() - current.beganNanos()));
    }

    private RequestVoteReplyProto vote(Floor floor, long ticket, RequestVoteRequestProto request) throws IOException {
        if (!Votes.allowed(floor, request) || !(request.getPreVote() || ticket == guard.ticket())) {
            return Votes.refusal(floor, request);
        }
        return membership.isKnownToRatis()
                ? division.getRaftServer().requestVote(request)
                : voteInPlaceOfRatis(floor, request);
    }

    /** Ratis refuses a candidate that its log does not name yet, and only a leader can send it the rest of that log. */
    private RequestVoteReplyProto voteInPlaceOfRatis(Floor floor, RequestVoteRequestProto request) {
        RunStanding own = replica.glance();
        boolean granted = Votes.allowed(new Floor(own.term(), own.last()), request)
                && (request.getPreVote() || guard.promise(request.getCandidateTerm()));
        return granted ? Votes.grant(request) : Votes.refusal(new Floor(own.term(), floor.log()), request);
    }

    private AppendEntriesReplyProto append(Floor floor, AppendEntriesRequestProto request) throws IOException {
        if (!floor.allowsLeader(request.getLeaderTerm())) {
            return AppendEntriesReplyProto.newBuilder()
                    .setServerReply(Votes.refusal(request.getServerRequest()))
                    .setTerm(floor.term())
                    .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                    .build();
        }

        append = new Append(request.getServerRequest().getRequestorId().toStringUtf8(), System.nanoTime());
        try {
            CompletableFuture<AppendEntriesReplyProto> written =
                    division.getRaftServer().appendEntriesAsync(request);
            // The entries may name earlier members, and take effect before they are written.
            membership.review();
            return await(written);
        } catch (IOException | RuntimeException e) {
            // Ratis keeps an entry in memory that it could not write, and would acknowledge it when it is sent again.
            replica.fail("it cannot write its log: " + Throwables.getRootCause(e));
            throw e;
        } finally {
            append = null;
        }
    }

    private InstallSnapshotReplyProto install(Floor floor, InstallSnapshotRequestProto request) throws IOException {
        // Ratis refuses the snapshot of a deposed leader, but takes over the members that come with it.
        long term = Math.max(floor.term(), division.getInfo().getCurrentTerm());
        if (request.getLeaderTerm() < term) {
            return InstallSnapshotReplyProto.newBuilder()
                    .setServerReply(Votes.refusal(request.getServerRequest()))
                    .setTerm(term)
                    .setResult(InstallSnapshotResult.NOT_LEADER)
                    .build();
        }
        InstallSnapshotRequestProto.SnapshotChunkProto chunk = request.getSnapshotChunk();
        Position position = RaftTypes.position(chunk.getTermIndex());

        append = new Append(request.getServerRequest().getRequestorId().toStringUtf8(), System.nanoTime());
        try {
            if (chunk.getRequestIndex() == 0) {
                machine.snapshots().clearArrivals();
                dropConflictingEntries(position);
            }
            return takeIn(request);
        } finally {
            append = null;
        }
    }

    private InstallSnapshotReplyProto takeIn(InstallSnapshotRequestProto request) throws IOException {
        InstallSnapshotRequestProto.SnapshotChunkProto chunk = request.getSnapshotChunk();
        try {
            InstallSnapshotReplyProto reply = division.getRaftServer().installSnapshot(request);
            if (reply.getResult() == InstallSnapshotResult.SUCCESS) {
                machine.snapshots().syncArrival(chunk);
            }
            return reply;
        } catch (IOException | RuntimeException e) {
            if (chunk.getDone()) {
                // Ratis may have gone on to a snapshot that is not durable, or be left between the two.
                replica.fail("it cannot take a snapshot in: " + Throwables.getRootCause(e));
            }
            throw e;
        }
    }

    /** Ratis keeps a log that reaches beyond an arriving snapshot, even one that contradicts it. */
    private void dropConflictingEntries(Position committed) throws IOException {
        TermIndex held = division.getRaftLog().getTermIndex(committed.index());
        if (held != null && held.getTerm() != committed.term()) {
            await(division.getRaftLog().truncate(committed.index()));
        }
    }

    /** Waits for the disk while the run lasts. A log that closes never completes what it had queued. */
    private <T> T await(CompletableFuture<T> written) throws IOException {
        while (true) {
            try {
                return IOUtils.getFromFuture(written, () -> "a write to the log", WATCH);
            } catch (TimeoutIOException e) {
                if (replica.failure().isPresent()) {
                    throw e;
                }
            }
        }
    }
}
