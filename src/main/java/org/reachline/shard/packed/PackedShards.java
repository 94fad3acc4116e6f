package org.reachline.shard.packed;

import com.google.common.collect.Iterators;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.reachline.graph.StateBuffer;
import org.reachline.graph.StateGraph;
import org.reachline.graph.Tally;
import org.reachline.shard.Portions;
import org.reachline.shard.Sample;
import org.reachline.shard.ScratchFile;
import org.reachline.shard.ShardMap;
import org.reachline.shard.Shards;
import org.reachline.shard.Sighting;
import org.reachline.shard.packed.table.Shape;
import org.reachline.task.MemoryPool;
import org.reachline.task.Task;

/**
 * One owner's packed states, and the path of each through it: passed on if it is another's, looked up in the visited set
 * and, if it is new, logged, queued and expanded.
 *
 * <p>The log has every state that was ever in the visited set, so a snapshot adds only the queue and the counts. When
 * shards are lost, the set and the queue are sifted for their states, a slice with each {@link #drain}.
 */
final class PackedShards implements Shards {
    private static final int CHUNK_STATES = 512;

    /** Work is counted in words of states and successors. A chunk costs about this much besides. */
    private static final int WORK_PER_CHUNK = 32;

    private static final int WORDS_PER_SIFTING = 1 << 16;

    private final Task task;
    private final Portions portions;
    private final StateGraph graph;
    private final Shape shape;
    private final BatchCodec codec;
    private final Expansion expansion;
    private final StateLog log;
    private final StateQueue pending;
    private final PartitionedSet visited;
    private final StateBuffer buffer = new StateBuffer();
    private final long[] chunk;
    private final long[] states;
    private Routes routes;
    private long unsiftedPending;
    private boolean talliesLeave;
    private long expandedSinceSample;

    /** What is outgoing under one map. */
    private record Routes(ShardMap map, int self, Outbox successors, Outbox known, Outbox pending) {
        Routes(Shape shape, ShardMap map, int self) {
            this(
                    map,
                    self,
                    new Outbox(BatchKind.SUCCESSORS, shape, map, self),
                    new Outbox(BatchKind.KNOWN, shape, map, self),
                    new Outbox(BatchKind.PENDING, shape, map, self));
        }
    }

    PackedShards(Task task, StateGraph graph, MemoryPool memory, ScratchFile disk, long seed, Portions portions) {
        this.portions = portions;
        this.task = task;
        this.graph = graph;
        shape = Shape.of(graph);
        codec = new BatchCodec(shape);
        expansion = new Expansion(graph);
        log = new StateLog(shape, portions.batchBytes());
        chunk = new long[CHUNK_STATES * shape.words()];
        states = new long[task.model().configurations().size()];
        routes = new Routes(shape, new ShardMap(new byte[0], new short[0]), -1);
        pending = StateQueue.inMemory(shape, memory, disk);
        visited = new PartitionedSet(shape, memory, disk, seed, this::found);
    }

    @Override
    public void assign(ShardMap map, int self) {
        if (routes.self() >= 0 && losesShards(map, self)) {
            visited.startSifting();
            unsiftedPending = pending.size();
        }
        talliesLeave = self < 0 && routes.self() >= 0;
        routes = new Routes(shape, map, self);
    }

    private boolean losesShards(ShardMap map, int self) {
        boolean sameShards = Arrays.equals(map.function(), routes.map().function());
        for (int shard = 0; shard < ShardMap.SHARDS; shard++) {
            if (map.owners()[shard] != self && (!sameShards || routes.map().owners()[shard] == routes.self())) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void addEntries() {
        task.entries().forEach(entry -> addSuccessors(graph.entry(entry), 1));
    }

    @Override
    public void absorb(byte[] batch) {
        BatchKind kind = BatchKind.of(batch);
        if (kind == BatchKind.TALLIES) {
            expansion.inherit(BatchCodec.readTallies(batch));
            talliesLeave = routes.self() < 0;
            return;
        }
        int count = codec.countOf(batch);
        buffer.setLength(0);
        long[] arrived = buffer.reserve(count * shape.words());
        codec.read(batch, arrived);
        if (kind == BatchKind.SUCCESSORS) {
            addSuccessors(arrived, count);
        } else if (kind == BatchKind.KNOWN) {
            visited.add(arrived, routes.known().takeForeign(arrived, count), false);
        } else {
            int own = routes.pending().takeForeign(arrived, count);
            pending.add(arrived, own);
            visited.add(arrived, own, false);
        }
    }

    @Override
    public boolean expand() {
        if (pending.size() == 0) {
            return visited.reduceBacklog();
        }
        if (visited.serveResident()) {
            return true;
        }
        for (int work = 0; work < portions.work() && pending.size() > 0; ) {
            int count = pending.take(chunk, Math.min(CHUNK_STATES, portions.work()));
            for (int done = 0; done < count; ) {
                buffer.setLength(0);
                done = expansion.expand(chunk, done, count, buffer);
                work += buffer.length();
                addSuccessors(buffer.words(), buffer.length() / shape.words());
            }
            work += WORK_PER_CHUNK + count * shape.words();
            expandedSinceSample += count;
        }
        return true;
    }

    private void addSuccessors(long[] successors, int count) {
        visited.add(successors, routes.successors().takeForeign(successors, count), true);
    }

    /** The first {@code fresh} states have entered the visited set. */
    private void found(long[] own, int fresh, boolean successors) {
        if (successors) {
            pending.add(own, fresh);
        }
        log.add(own, fresh);
        if (states.length == 1) {
            states[0] += fresh;
        } else {
            for (int index = 0; index < fresh; index++) {
                states[graph.configurationOf(own[index * shape.words()])]++;
            }
        }
    }

    @Override
    public boolean hasBacklog() {
        return visited.hasBacklog();
    }

    @Override
    public boolean reduceBacklog() {
        return visited.reduceBacklog();
    }

    @Override
    public boolean hasOutgoing() {
        return handingOver()
                || !routes.successors().isEmpty()
                || !routes.known().isEmpty()
                || !routes.pending().isEmpty();
    }

    @Override
    public boolean outgoingIsLarge() {
        return handingOver()
                || routes.successors().isLarge()
                || routes.known().isLarge()
                || routes.pending().isLarge();
    }

    private boolean handingOver() {
        return visited.sifting() || unsiftedPending > 0 || talliesLeave;
    }

    @Override
    public void drain(Outlet outlet) {
        if (visited.sifting()) {
            visited.sift(Math.ceilDiv(WORDS_PER_SIFTING, shape.words()), this::releaseIfForeign);
        }
        for (int words = 0; unsiftedPending > 0 && words < WORDS_PER_SIFTING; words += chunk.length) {
            int count = pending.take(chunk, (int) Math.min(CHUNK_STATES, unsiftedPending));
            unsiftedPending -= count;
            pending.add(chunk, routes.pending().takeForeign(chunk, count));
        }
        if (talliesLeave) {
            talliesLeave = false;
            outlet.send(routes.map().owners()[0], BatchCodec.write(expansion.takeTallies()));
        }
        routes.successors().drain(outlet);
        routes.known().drain(outlet);
        routes.pending().drain(outlet);
    }

    private boolean releaseIfForeign(long[] state) {
        boolean foreign = routes.known().takeIfForeign(state);
        states[graph.configurationOf(state[0])] -= foreign ? 1 : 0;
        return foreign;
    }

    @Override
    public Optional<byte[]> takeLogged(boolean evenIfSmall) {
        return log.take(evenIfSmall);
    }

    @Override
    public Iterator<byte[]> snapshot() {
        return Iterators.concat(
                Iterators.singletonIterator(BatchCodec.write(expansion.tallies())), pending.batches(codec));
    }

    @Override
    public Optional<List<Tally>> countSome() {
        return Optional.of(expansion.tallies());
    }

    @Override
    public long[] states() {
        return states.clone();
    }

    @Override
    public long pendingMarkings() {
        return pending.size() + visited.mail();
    }

    @Override
    public long memoryBytes() {
        return visited.memoryBytes() + pending.memoryBytes();
    }

    @Override
    public List<Sighting> takeSightings() {
        return expansion.takeSightings();
    }

    @Override
    public Sample takeSample(int size) {
        Sample sample = BitSelection.sample(shape, expandedSinceSample, pending.sample(size));
        expandedSinceSample = 0;
        return sample;
    }

    @Override
    public void close() {
        visited.close();
        pending.close();
    }
}
