package org.reachline.catalog;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.DiskProbe;
import org.reachline.catalog.disk.WitnessNote;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.Replica;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.concurrent.ThreadStarter;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * Answers the calls to a node's part of the catalog, off the I/O thread. Those that need no disk are answered at once,
 * and those that only read have a thread of their own, so that a founding can use a copy whose disk takes no write.
 *
 * <p>Calls that reach Ratis go one at a time. That must stay so: Ratis 3.3.0 can acknowledge an entry before its sync,
 * or in a term that has ended, if appends overlap.
 */
final class CatalogRequestHandler implements AutoCloseable {
    private static final int MAX_WAITING_CALLS = 64;

    private final Transport transport;
    private final Seat seat;
    private final ReplicaSupervisor supervisor;
    private final ReplicaRunner runner;
    private final CopyReader reader;
    private final LocalCopyManager copies;
    private final DiskProbe probe;
    private final WitnessNote witnessNote;
    private final Supplier<Optional<BatchingLead>> lead;
    private final ExecutorService decoder = ThreadPools.refusing("catalog-decoder-", 1, 64 * MAX_WAITING_CALLS);
    private final ExecutorService reads = ThreadPools.refusing("catalog-reads-", 1, MAX_WAITING_CALLS);
    private final ExecutorService writes = ThreadPools.refusing("catalog-calls-", 1, MAX_WAITING_CALLS);

    CatalogRequestHandler(
            Transport transport,
            Seat seat,
            ReplicaSupervisor supervisor,
            ReplicaRunner runner,
            LocalCopyManager copies,
            CopyReader reader,
            CatalogFolder folder,
            Supplier<Optional<BatchingLead>> lead) {
        this.transport = transport;
        this.seat = seat;
        this.supervisor = supervisor;
        this.runner = runner;
        this.copies = copies;
        this.reader = reader;
        probe = new DiskProbe(folder.folder());
        witnessNote = new WitnessNote(folder);
        this.lead = lead;
    }

    CompletableFuture<byte[]> answer(byte[] request) {
        return CompletableFuture.completedFuture(request).thenComposeAsync(this::decodeAndAnswer, decoder);
    }

    @Override
    public void close() {
        decoder.shutdown();
        reads.shutdown();
        writes.shutdown();
    }

    private CompletableFuture<byte[]> decodeAndAnswer(byte[] bytes) {
        supervisor.requireItsFolder(Census.TIMEOUT);
        CatalogRequest<?> request = Cbor.readMessage(bytes, CatalogRequest.class);
        Executor thread = switch (request) {
            case CatalogRequest.Look _,
                    CatalogRequest.Close _,
                    CatalogRequest.Start _,
                    CatalogRequest.Probe _,
                    CatalogRequest.Canvass _,
                    CatalogRequest.IsAppending _,
                    CatalogRequest.IsHandingOver _,
                    CatalogRequest.ConfirmLeader _,
                    CatalogRequest.Confirm _ -> Runnable::run;
            case CatalogRequest.Read _, CatalogRequest.ListKeys _, CatalogRequest.ReadValues _ -> reads;
            // These wait for writes of their own.
            case CatalogRequest.Regroup _, CatalogRequest.Decided _ -> ThreadStarter::startVirtual;
            case CatalogRequest.Ask _,
                    CatalogRequest.Raft _,
                    CatalogRequest.Enrol _,
                    CatalogRequest.Attest _,
                    CatalogRequest.Reserve _,
                    CatalogRequest.Succession _,
                    CatalogRequest.Get _,
                    CatalogRequest.Testify _,
                    CatalogRequest.StartEmpty _ -> writes;
        };
        return CompletableFuture.completedFuture(request).thenComposeAsync(this::reply, thread);
    }

    private CompletableFuture<byte[]> reply(CatalogRequest<?> request) {
        try {
            Object reply = switch (request) {
                case CatalogRequest.Look look -> {
                    seat.learn(look.roster());
                    yield supervisor.standing();
                }
                case CatalogRequest.Close close -> {
                    seat.pledge(close);
                    yield true;
                }
                case CatalogRequest.Read read -> reader.answer(read);
                case CatalogRequest.Start start -> {
                    seat.accept(start);
                    yield true;
                }
                case CatalogRequest.ListKeys call ->
                    reader.lend(call.digest(), table -> table.fingerprintPage(call.prefix(), call.after()));
                case CatalogRequest.ReadValues call ->
                    reader.lend(call.digest(), table -> table.valuePage(call.keys()));
                case CatalogRequest.Ask ask -> replica().answer(ask);
                case CatalogRequest.Canvass canvass -> replica().answer(canvass);
                case CatalogRequest.IsAppending question -> replica().answer(question);
                case CatalogRequest.Raft call -> answer(call);
                case CatalogRequest.Regroup(Group wanted) ->
                    requireLead().healer().regroup(wanted).thenApply(_ -> wanted);
                case CatalogRequest.Decided(String name) -> {
                    requireLead().healer().forget(name);
                    yield true;
                }
                case CatalogRequest.IsHandingOver _ -> requireLead().healer().isHandingOver();
                case CatalogRequest.Reserve(long permit, long seen) -> witnessNote.reserve(permit, seen);
                case CatalogRequest.Enrol(long permit, Reach reach) -> {
                    witnessNote.enrol(permit, reach);
                    yield true;
                }
                case CatalogRequest.Attest call -> attest(call);
                case CatalogRequest.Succession(String former, String successor) -> noteSuccession(former, successor);
                case CatalogRequest.Get(String key) -> requireLead().get(key).orElse(new byte[0]);
                case CatalogRequest.Confirm _ -> requireLead().confirm().thenApply(_ -> true);
                case CatalogRequest.ConfirmLeader _ -> confirmLeader();
                case CatalogRequest.Testify testimony -> {
                    Catalog.Lead held = requireLead();
                    OlderDiskWatch.report(testimony);
                    yield HistoryGaps.note(held, replica().group(), testimony).thenApply(_ -> true);
                }
                case CatalogRequest.Probe _ -> probe.start();
                case CatalogRequest.StartEmpty(Roster roster) -> {
                    copies.addEmpty(roster);
                    yield true;
                }
            };
            return (reply instanceof CompletableFuture<?> later ? later : CompletableFuture.completedFuture(reply))
                    .thenApply(Cbor::write);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CatalogRequest.Raft.Reply answer(CatalogRequest.Raft call) throws IOException {
        if (runner.replica().filter(run -> run.group().equals(call.group())).isEmpty()) {
            supervisor.hint(call.caller());
        }
        return replica().answer(call);
    }

    /** Members that were down during a recovery must not start beside the new catalog, whose jobs they would deny. */
    private Reach attest(CatalogRequest.Attest call) throws IOException {
        if (seat.lineage().predecessors().contains(call.catalogId())) {
            throw new IOException("a recovery has replaced that catalog");
        }
        return witnessNote.attest(call.permit(), call.reach());
    }

    /** The operator may name a successor that a leader has already made a member. */
    private CompletableFuture<Boolean> noteSuccession(String former, String successor) throws IOException {
        BatchingLead held = requireLead();
        Group members = replica().members();
        boolean isAppointed = held.appointed().contains(successor);
        return Successions.note(held, isAppointed ? members.without(successor) : members, former, successor);
    }

    private CompletableFuture<Boolean> confirmLeader() throws IOException {
        Peer leader = replica().leader().orElseThrow(() -> new IOException("this member has no leader"));
        return new CatalogRequest.Confirm()
                .send(
                        transport,
                        leader.name().equals(transport.self().name()) ? transport.self() : leader,
                        Census.TIMEOUT);
    }

    private BatchingLead requireLead() throws IOException {
        return lead.get().orElseThrow(() -> new IOException("this member does not lead"));
    }

    private Replica replica() throws IOException {
        return runner.replica().orElseThrow(() -> new IOException("this node's part of the catalog is not running"));
    }
}
