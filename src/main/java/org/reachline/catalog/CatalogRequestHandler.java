package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.Replica;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.store.Cbor;

/**
 * Answers the calls to a node's part of the catalog, off the I/O thread. Those of members go one at a time, and may wait
 * for a write. Those that only read have a thread of their own, so that a recovery can use a copy whose disk hangs.
 */
final class CatalogRequestHandler implements AutoCloseable {
    private static final int MAX_WAITING_CALLS = 64;

    private final ReplicaSupervisor keeper;
    private final Supplier<Optional<Catalog.Lead>> lead;
    private final ExecutorService decoder = ThreadPools.refusing("catalog-decoder-", 1, MAX_WAITING_CALLS);
    private final ExecutorService reader = ThreadPools.refusing("catalog-looks-", 1, MAX_WAITING_CALLS);
    private final ExecutorService writer = ThreadPools.refusing("catalog-calls-", 1, MAX_WAITING_CALLS);

    CatalogRequestHandler(ReplicaSupervisor keeper, Supplier<Optional<Catalog.Lead>> lead) {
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
        CatalogRequest<?> request = Cbor.read(bytes, CatalogRequest.class);
        Executor thread = switch (request) {
            case CatalogRequest.Ping _, CatalogRequest.Probe _, CatalogRequest.Fence _, CatalogRequest.Restart _ ->
                Runnable::run;
            case CatalogRequest.Look _,
                    CatalogRequest.Outcome _,
                    CatalogRequest.Measure _,
                    CatalogRequest.ListFiles _,
                    CatalogRequest.ReadFile _ -> reader;
            case CatalogRequest.Ask _,
                    CatalogRequest.Tail _,
                    CatalogRequest.Raft _,
                    CatalogRequest.Regroup _,
                    CatalogRequest.Succession _,
                    CatalogRequest.Get _ -> writer;
        };
        return CompletableFuture.completedFuture(request).thenComposeAsync(this::reply, thread);
    }

    private CompletableFuture<byte[]> reply(CatalogRequest<?> request) {
        try {
            CompletableFuture<?> reply = switch (request) {
                case CatalogRequest.Look _ -> CompletableFuture.completedFuture(keeper.look());
                case CatalogRequest.Ask ask -> CompletableFuture.completedFuture(answer(ask));
                case CatalogRequest.Tail(MemberStanding asker) -> CompletableFuture.completedFuture(tailFor(asker));
                case CatalogRequest.Raft call ->
                    CompletableFuture.completedFuture(replicaFor(call.caller()).answer(call));
                case CatalogRequest.Regroup(Group wanted) ->
                    replica().regroup(wanted).thenApply(_ -> wanted);
                case CatalogRequest.Succession(String former, String successor) ->
                    Successions.note(requireLead(), replica().group(), former, successor);
                case CatalogRequest.Get(String key) ->
                    CompletableFuture.completedFuture(requireLead().get(key).orElse(new byte[0]));
                case CatalogRequest.Ping _ -> CompletableFuture.completedFuture(true);
                case CatalogRequest.Probe _ -> keeper.probe();
                case CatalogRequest.Measure(long generation) ->
                    CompletableFuture.completedFuture(Loan.measure(keeper.toLend(generation)));
                case CatalogRequest.ListFiles(long generation) ->
                    CompletableFuture.completedFuture(Loan.list(keeper.toLend(generation)));
                case CatalogRequest.ReadFile part ->
                    CompletableFuture.completedFuture(
                            Loan.read(keeper.toLend(part.generation()).copy(), part));
                case CatalogRequest.Fence fence -> {
                    keeper.fence(fence);
                    yield CompletableFuture.completedFuture(true);
                }
                case CatalogRequest.Outcome(long generation) ->
                    CompletableFuture.completedFuture(keeper.founds(generation));
                case CatalogRequest.Restart restart -> keeper.restart(restart);
            };
            return reply.thenApply(Cbor::write);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CatalogRequest.Ask.Reply answer(CatalogRequest.Ask ask) throws IOException {
        Optional<MemberStanding> idle = keeper.idleStanding();
        Optional<MemberStanding> unproven = keeper.replica()
                .filter(own -> !own.roster().sharesCatalogWith(ask.asker().roster()))
                .map(Replica::standing)
                .filter(own -> own.mayBePastOf(ask.asker().roster()));
        if (unproven.isPresent()) {
            return new CatalogRequest.Ask.Reply(unproven.get());
        }
        if (keeper.hasCopy() && idle.isEmpty()) {
            return new CatalogRequest.Ask.Reply(replicaFor(ask.asker()).answer(ask));
        }
        keeper.hearOf(ask.asker());
        idle.ifPresent(own -> requireFellow(own.roster(), ask.asker()));
        return new CatalogRequest.Ask.Reply(idle.orElse(null));
    }

    private byte[] tailFor(MemberStanding asker) throws IOException {
        MemberStanding own = keeper.idleStanding()
                .or(() -> keeper.replica().map(Replica::standing).filter(run -> run.standsOutside() && !run.admitted()))
                .orElseThrow(() -> new IOException("this member can be elected itself"));
        requireFellow(own.roster(), asker);
        return keeper.tailAfter(asker.last());
    }

    private Replica replicaFor(MemberStanding caller) throws IOException {
        keeper.hearOf(caller);
        Replica replica = replica();
        requireFellow(replica.roster(), caller);
        return replica;
    }

    private static void requireFellow(Roster own, MemberStanding caller) {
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
