package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Request;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.protocol.Standing;
import org.reachline.catalog.raft.Replica;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.store.Cbor;

/**
 * Answers the calls to a node's part of the catalog, off the I/O thread. Those of members go one at a time, and may wait
 * for a write. Those that only read have a thread of their own, so that a recovery can use a copy whose disk hangs.
 */
final class Reception implements AutoCloseable {
    private static final int MAX_WAITING_CALLS = 64;

    private final Keeper keeper;
    private final Supplier<Optional<Catalog.Lead>> lead;
    private final ExecutorService decoder = ThreadPools.refusing("catalog-decoder-", 1, MAX_WAITING_CALLS);
    private final ExecutorService reader = ThreadPools.refusing("catalog-looks-", 1, MAX_WAITING_CALLS);
    private final ExecutorService writer = ThreadPools.refusing("catalog-calls-", 1, MAX_WAITING_CALLS);

    Reception(Keeper keeper, Supplier<Optional<Catalog.Lead>> lead) {
        this.keeper = keeper;
        this.lead = lead;
    }

    CompletableFuture<byte[]> answer(byte[] request) {
        return CompletableFuture.completedFuture(request).thenComposeAsync(this::decodeAndAnswer, decoder);
    }

    @Override
    public void close() {
        decoder.shutdown();
        reader.shutdown();
        writer.shutdown();
    }

    private CompletableFuture<byte[]> decodeAndAnswer(byte[] bytes) {
        Request<?> request = Cbor.read(bytes, Request.class);
        Executor thread = switch (request) {
            case Request.Ping _, Request.Probe _, Request.Fence _, Request.Restart _ -> Runnable::run;
            case Request.Look _, Request.Outcome _, Request.Measure _, Request.ListFiles _, Request.ReadFile _ ->
                reader;
            case Request.Ask _,
                    Request.Tail _,
                    Request.Raft _,
                    Request.Regroup _,
                    Request.Succession _,
                    Request.Get _ -> writer;
        };
        return CompletableFuture.completedFuture(request).thenComposeAsync(this::reply, thread);
    }

    private CompletableFuture<byte[]> reply(Request<?> request) {
        try {
            CompletableFuture<?> reply = switch (request) {
                case Request.Look _ -> CompletableFuture.completedFuture(keeper.look());
                case Request.Ask ask -> CompletableFuture.completedFuture(answer(ask));
                case Request.Tail(Standing asker) -> CompletableFuture.completedFuture(tailFor(asker));
                case Request.Raft call ->
                    CompletableFuture.completedFuture(replicaFor(call.caller()).answer(call));
                case Request.Regroup(Group wanted) -> replica().regroup(wanted).thenApply(_ -> wanted);
                case Request.Succession(String former, String successor) ->
                    Successions.note(requireLead(), replica().group(), former, successor);
                case Request.Get(String key) ->
                    CompletableFuture.completedFuture(requireLead().get(key).orElse(new byte[0]));
                case Request.Ping _ -> CompletableFuture.completedFuture(true);
                case Request.Probe _ -> keeper.probe();
                case Request.Measure(long generation) ->
                    CompletableFuture.completedFuture(Loan.measure(keeper.toLend(generation)));
                case Request.ListFiles(long generation) ->
                    CompletableFuture.completedFuture(Loan.list(keeper.toLend(generation)));
                case Request.ReadFile part ->
                    CompletableFuture.completedFuture(
                            Loan.read(keeper.toLend(part.generation()).copy(), part));
                case Request.Fence fence -> {
                    keeper.fence(fence);
                    yield CompletableFuture.completedFuture(true);
                }
                case Request.Outcome(long generation) -> CompletableFuture.completedFuture(keeper.founds(generation));
                case Request.Restart restart -> keeper.restart(restart);
            };
            return reply.thenApply(Cbor::write);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private Request.Ask.Reply answer(Request.Ask ask) throws IOException {
        Optional<Standing> idle = keeper.idleStanding();
        Optional<Standing> unproven = keeper.replica()
                .filter(own -> !own.roster().sharesCatalogWith(ask.asker().roster()))
                .map(Replica::standing)
                .filter(own -> own.mayBePastOf(ask.asker().roster()));
        if (unproven.isPresent()) {
            return new Request.Ask.Reply(unproven.get());
        }
        if (keeper.hasCopy() && idle.isEmpty()) {
            return new Request.Ask.Reply(replicaFor(ask.asker()).answer(ask));
        }
        keeper.hearOf(ask.asker());
        idle.ifPresent(own -> requireFellow(own.roster(), ask.asker()));
        return new Request.Ask.Reply(idle.orElse(null));
    }

    private byte[] tailFor(Standing asker) throws IOException {
        Standing own = keeper.idleStanding()
                .or(() -> keeper.replica().map(Replica::standing).filter(run -> run.standsOutside() && !run.admitted()))
                .orElseThrow(() -> new IOException("this member can be elected itself"));
        requireFellow(own.roster(), asker);
        return keeper.tailAfter(asker.last());
    }

    private Replica replicaFor(Standing caller) throws IOException {
        keeper.hearOf(caller);
        Replica replica = replica();
        requireFellow(replica.roster(), caller);
        return replica;
    }

    private static void requireFellow(Roster own, Standing caller) {
        checkState(own.sharesCatalogWith(caller.roster()), "this node holds another cluster's catalog");
        checkState(!caller.group().isLaterThan(own.group()), "this member is moving to the recovered catalog");
    }

    private Catalog.Lead requireLead() throws IOException {
        return lead.get().orElseThrow(() -> new IOException("this member does not lead"));
    }

    private Replica replica() throws IOException {
        return keeper.replica().orElseThrow(() -> new IOException("this node's part of the catalog is not running"));
    }
}
