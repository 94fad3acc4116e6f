package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Request;
import org.reachline.catalog.protocol.Standing;
import org.reachline.catalog.raft.Replica;
import org.reachline.concurrent.ThreadPools;
import org.reachline.store.Cbor;

/** Answers the calls to a node's part of the catalog, one at a time and off the I/O thread. */
final class Reception implements AutoCloseable {
    private static final int MAX_WAITING_CALLS = 64;

    private final Keeper keeper;
    private final ExecutorService thread = ThreadPools.refusing("catalog-calls-", 1, MAX_WAITING_CALLS);

    Reception(Keeper keeper) {
        this.keeper = keeper;
    }

    CompletableFuture<byte[]> answer(byte[] request) {
        return CompletableFuture.completedFuture(request).thenComposeAsync(this::decodeAndAnswer, thread);
    }

    @Override
    public void close() {
        thread.shutdown();
    }

    private CompletableFuture<byte[]> decodeAndAnswer(byte[] bytes) {
        try {
            Request<?> request = Cbor.read(bytes, Request.class);
            CompletableFuture<?> reply = switch (request) {
                case Request.Look _ -> CompletableFuture.completedFuture(keeper.look());
                case Request.Ask ask -> CompletableFuture.completedFuture(answer(ask));
                case Request.Raft call ->
                    CompletableFuture.completedFuture(replicaFor(call.group()).answer(call));
                case Request.Regroup(Group wanted) -> replica().regroup(wanted).thenApply(_ -> wanted);
                case Request.Restart restart -> keeper.restart(restart.successors(), restart.absent());
            };
            return reply.thenApply(Cbor::write);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private Standing answer(Request.Ask ask) throws IOException {
        keeper.hearOf(ask.group());
        Optional<Standing> idle = keeper.idleStanding()
                .filter(own -> own.group().generation() >= ask.group().generation());
        return idle.isPresent() ? idle.get() : replicaFor(ask.group()).answer(ask);
    }

    private Replica replicaFor(Group callers) throws IOException {
        keeper.hearOf(callers);
        Replica replica = replica();
        checkState(
                replica.group().generation() >= callers.generation(), "this member is moving to the recovered catalog");
        return replica;
    }

    private Replica replica() throws IOException {
        return keeper.replica().orElseThrow(() -> new IOException("this node's part of the catalog is not running"));
    }
}
