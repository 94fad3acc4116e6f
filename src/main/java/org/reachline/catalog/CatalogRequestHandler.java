package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.DiskProbe;
import org.reachline.catalog.disk.Notebook;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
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
    private final Notebook notebook;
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
            Notebook notebook,
            Supplier<Optional<BatchingLead>> lead) {
        this.transport = transport;
        this.seat = seat;
        this.supervisor = supervisor;
        this.runner = runner;
        this.copies = copies;
        this.reader = reader;
        probe = new DiskProbe(folder.folder());
        this.notebook = notebook;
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
                    CatalogRequest.Named _,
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
                    notebook.ruleOutResumption();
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
                case CatalogRequest.IsAppending question ->
                    runner.replica()
                            .map(run -> run.answer(question))
                            .orElseGet(() -> seat.pledge() == question.group().random() && runner.isAtWork());
                case CatalogRequest.Raft call -> answer(call);
                case CatalogRequest.Regroup(Group wanted, boolean keepsNames) ->
                    requireLead().healer().regroup(wanted, keepsNames).thenApply(_ -> wanted);
                case CatalogRequest.Decided(String name, boolean isNamed) ->
                    requireLead().healer().decide(name, isNamed);
                case CatalogRequest.Named _ -> requireLead().healer().named();
                case CatalogRequest.IsHandingOver _ -> requireLead().healer().isHandingOver();
                case CatalogRequest.Reserve(GroupId group) -> {
                    copies.reserve(group.serial());
                    // A founder that has closed this member meanwhile may have read the earlier serial.
                    checkState(seat.pledge() == group.random(), "this member is no longer pledged to that group");
                    yield true;
                }
                case CatalogRequest.Succession(String former, String successor) -> {
                    BatchingLead held = requireLead();
                    yield Successions.note(held, held.healer().named(), former, successor);
                }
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

    private CompletableFuture<Boolean> confirmLeader() throws IOException {
        Peer leader = replica().leader().orElseThrow(() -> new IOException("this member has no leader"));
        return new CatalogRequest.Confirm()
                .send(
                        transport,
                        leader.name().equals(transport.self().name()) ? transport.self() : leader,
                        Census.TIMEOUT.plus(runner.slack()));
    }

    private BatchingLead requireLead() throws IOException {
        return lead.get().orElseThrow(() -> new IOException("this member does not lead"));
    }

    private Replica replica() throws IOException {
        return runner.replica().orElseThrow(() -> new IOException("this node's part of the catalog is not running"));
    }
}
