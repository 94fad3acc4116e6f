package org.reachline.catalog;

import com.google.common.base.Throwables;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Changes;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.catalog.raft.Replica;
import org.reachline.platform.concurrent.ThreadStarter;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A lead whose one thread joins all waiting writes into one, and completes their futures. Thread-safe. */
final class BatchingLead implements Catalog.Lead {
    private static final Logger LOG = LoggerFactory.getLogger(BatchingLead.class);
    private static final long WATCH_MILLIS = 50;
    private static final int BATCH_BYTES = 256 << 10;
    private static final long MAX_WAITING_BYTES = 256 << 20;
    private static final int WRITE_OVERHEAD_BYTES = 128;

    private record Write(byte[] changes, CompletableFuture<Void> done) {
        long weight() {
            return WRITE_OVERHEAD_BYTES + (long) changes.length;
        }
    }

    private final Replica replica;
    private final long term;

    private final Healer healer;
    private final BlockingQueue<Write> waiting = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private long waitingBytes;
    private @Nullable IOException end;

    private BatchingLead(Transport transport, Replica replica, long term, String catalogId, MemberTuning tuning) {
        this.replica = replica;
        this.term = term;

        healer = new Healer(transport, replica, this, catalogId, tuning);
    }

    static BatchingLead start(Transport transport, Replica replica, long term, String catalogId, MemberTuning tuning) {
        BatchingLead lead = new BatchingLead(transport, replica, term, catalogId, tuning);
        ThreadStarter.start("catalog-lead", lead::run);
        return lead;
    }

    /** Tells whether this is the lead of a run and a term, be it over or not. */
    boolean belongsTo(Replica run, long leadingTerm) {
        return replica.equals(run) && term == leadingTerm;
    }

    Healer healer() {
        return healer;
    }

    synchronized boolean isOpen() {
        return end == null;
    }

    @Override
    public long term() {
        return term;
    }

    @Override
    public CompletableFuture<Void> ended() {
        return ended.copy();
    }

    @Override
    public Optional<byte[]> get(String key) {
        return read(table -> table.get(key));
    }

    @Override
    public SortedMap<String, byte[]> scan(String prefix) {
        return read(table -> table.scan(prefix));
    }

    @Override
    public SortedMap<String, Integer> sizes(String prefix) {
        return read(table -> table.sizes(prefix));
    }

    @Override
    public boolean hears(String member) {
        return replica.hears(member);
    }

    @Override
    public Duration outage(String member) {
        return replica.outage(member);
    }

    @Override
    public void noteWorkers(Catalog.Workers workers) {
        healer.note(workers);
    }

    @Override
    public List<Peer> named(List<Peer> members) {
        return healer.named().members();
    }

    @Override
    public boolean needs(String node) {
        return healer.needs(node);
    }

    @Override
    public long freeBytes() {
        return replica.freeBytesOfMajority();
    }

    @Override
    public CompletableFuture<Void> confirm() {
        return write(Map.of(), Set.of());
    }

    @Override
    public CompletableFuture<Void> write(Map<String, byte[]> puts, Set<String> deletes) {
        Write write = new Write(Changes.encode(puts, deletes), new CompletableFuture<>());
        synchronized (this) {
            if (waitingBytes + write.weight() > MAX_WAITING_BYTES) {
                close("too many writes are waiting");
            }
            if (end != null) {
                return CompletableFuture.failedFuture(end);
            }
            waitingBytes += write.weight();
            waiting.add(write);
        }
        return write.done();
    }

    private <T> T read(Replica.Reader<T> reader) {
        try {
            return replica.read(reader);
        } catch (IOException e) {
            var _ = close(e.toString());
            throw new UnreadableException(e);
        }
    }

    private void run() {
        LOG.info("Leading the catalog in term {}", term);
        List<Write> batch = new ArrayList<>();
        String reason = "this member no longer leads";
        try {
            while (isOpen() && replica.leadingTerm().equals(OptionalLong.of(term))) {
                fill(batch);
                if (!batch.isEmpty()) {
                    replica.write(
                            term,
                            Bytes.concat(batch.stream().map(Write::changes).toArray(byte[][]::new)));

                    batch.forEach(write -> write.done().complete(null));
                    batch.clear();
                }
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            reason = Throwables.getRootCause(e).toString();
        } finally {
            IOException cause = close(reason);
            LOG.info("{}", cause.getMessage());
            waiting.drainTo(batch);
            ended.complete(null);
            batch.forEach(write -> write.done().completeExceptionally(cause));
            replica.resign(term);
        }
    }

    private void fill(List<Write> batch) throws InterruptedException {
        long bytes = 0;
        Write write = waiting.poll(WATCH_MILLIS, TimeUnit.MILLISECONDS);
        while (write != null) {
            batch.add(write);
            bytes += write.weight();
            write = bytes < BATCH_BYTES ? waiting.poll() : null;
        }
        synchronized (this) {
            waitingBytes -= bytes;
        }
    }

    private synchronized IOException close(String reason) {
        if (end == null) {
            end = new IOException("The catalog's lead of term " + term + " has ended: " + reason);
        }
        return end;
    }
}
