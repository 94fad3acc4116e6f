package org.reachline.catalog.raft;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.TimeDuration;
import org.reachline.catalog.protocol.Group;

/** Hands requests straight to this member's own Ratis. Thread-safe. */
final class RaftClient {
    /** A request that takes longer points to a stuck disk. */
    private static final TimeDuration TIMEOUT = TimeDuration.valueOf(30, TimeUnit.SECONDS);

    private static final long TIMEOUT_MILLIS = TIMEOUT.toLong(TimeUnit.MILLISECONDS);

    private final ClientId client = ClientId.randomId();
    private final RaftServer server;
    private final RaftGroupId group;

    RaftClient(RaftServer server, RaftGroupId group) {
        this.server = server;
        this.group = group;
    }

    /** Returns once the changes are committed and applied, in this term. The slack allows for slow disks. */
    void write(long term, byte[] changes, Duration slack) throws IOException {
        long madeAtMillis = System.currentTimeMillis();
        int start = 0;
        do {
            int length = Math.min(LogPart.MAX_BYTES, changes.length - start);
            ByteString slice = UnsafeByteOperations.unsafeWrap(changes, start, length);
            start += length;
            write(new LogPart(term, madeAtMillis, start == changes.length, slice), slack);
        } while (start < changes.length);
    }

    CompletableFuture<Void> setMembers(Group current, Group wanted) throws IOException {
        SetConfigurationRequest.Arguments change = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(RaftTypes.peers(current))
                .setServersInNewConf(RaftTypes.peers(wanted))
                .build();
        return server.setConfigurationAsync(
                        new SetConfigurationRequest(client, server.getId(), group, CallId.getAndIncrement(), change))
                .thenAccept(reply -> checkState(reply.isSuccess(), "%s", reply.getException()));
    }

    /** Does not wait. Ratis logs a failure, and takes one snapshot for all requests that overlap. */
    void requestSnapshot() throws IOException {
        var _ = server.snapshotManagementAsync(SnapshotManagementRequest.newCreate(
                client, server.getId(), group, CallId.getAndIncrement(), TIMEOUT_MILLIS, 1));
    }

    void stepDown() throws IOException {
        await(
                server.transferLeadershipAsync(new TransferLeadershipRequest(
                        client, server.getId(), group, CallId.getAndIncrement(), null, TIMEOUT_MILLIS)),
                Duration.ZERO);
    }

    private void write(LogPart part, Duration slack) throws IOException {
        RaftClientReply reply = await(
                server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                        .setClientId(client)
                        .setServerId(server.getId())
                        .setGroupId(group)
                        .setCallId(CallId.getAndIncrement())
                        .setType(RaftClientRequest.writeRequestType())
                        .setMessage(Message.valueOf(part.encode()))
                        .build()),
                slack);
        if (!TableMachine.APPLIED.getContent().equals(reply.getMessage().getContent())) {
            throw new IOException("term " + part.leadTerm() + " has ended");
        }
    }

    private static RaftClientReply await(CompletableFuture<RaftClientReply> future, Duration slack) throws IOException {
        RaftClientReply reply = IOUtils.getFromFuture(
                future, () -> "a request to the catalog's log", TIMEOUT.add(slack.toMillis(), TimeUnit.MILLISECONDS));
        if (!reply.isSuccess()) {
            throw new IOException(reply.getException());
        }
        return reply;
    }
}
