package org.reachline.explore.untimed;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.BitCensus;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.SliceTree;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.untimed.table.StateWidths;
import org.reachline.explore.untimed.table.VisitedSet;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateGraph;
import org.reachline.states.graph.Tally;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.markings.PackedRows;
import org.reachline.states.part.GraphPartCutter;
import org.reachline.states.part.PackedPart;

/**
 * One owner's packed states, and the path of each through it: passed on if it is another's, looked up in the visited set
 * and, if it is new, logged, queued and expanded.
 *
 * <p>The log has every state that was ever in the visited set, so a snapshot adds only the queue and the counts. When
 * shards are lost, the set and the queue are sifted for their states, a slice with each {@link #drain}.
 */
final class PackedShards implements MemoryShards {
    private static final int CHUNK_STATES = 512;

    /** Work is counted in words of states and successors. A chunk costs about this much besides. */
    private static final int WORK_PER_CHUNK = 32;

    private static final int WORDS_PER_SIFTING = 1 << 16;

    private final Task task;
    private final WorkLimits portions;
    private final StateGraph graph;
    private final StateWidths shape;
    private final BatchCodec codec;
    private final Expansion expansion;
    private final StateLog log;
    private final StateQueue pending;
    private final VisitedSet visited;
    private final StateBuffer buffer = new StateBuffer(this::takeInEarly);
    private final long[] chunk;
    private final long[] states;
    private final MemoryPool memory;

    /** Pays for the successors of very wide steps while they wait to leave. */
    private final MemoryAccount crowds;

    private final Queue<PackedPart> listedParts = new ArrayDeque<>();
    private boolean expectsParts;
    private int mostListedBytes = -1;
    private Routes routes;
    private long unsiftedPending;
    private boolean talliesLeave;
    private long expandedSinceSample;

    private @Nullable PackedRepair repair;

    /** Whether the next maps are those of a repair. */
    private boolean resumed;

    /** The shards that it had when it last expanded or refired. To drop any others does not end its history. */
    private BitSet searchedIn = new BitSet();

    private final PackedHistory history;
    private boolean expectsRepairs;

    /** A log that begins anew rests until the next checkpoint, which writes all states to it. */
    private boolean logLacksStates;

    /** Whether the history has had its chance to begin under the present map. */
    private boolean historyTried;

    /** What is outgoing under one map. */
    private record Routes(ShardMap map, int self, StateOutbox successors, StateOutbox known, StateOutbox pending) {
        Routes(StateWidths shape, ShardMap map, int self) {
            this(
                    map,
                    self,
                    new StateOutbox(BatchKind.SUCCESSORS, shape, map, self),
                    new StateOutbox(BatchKind.KNOWN, shape, map, self),
                    new StateOutbox(BatchKind.PENDING, shape, map, self));
        }
    }

    PackedShards(Task task, StateGraph graph, MemoryPool memory, long seed, WorkLimits portions) {
        this.portions = portions;
        this.task = task;
        this.memory = memory;
        crowds = new MemoryAccount(memory);
        this.graph = graph;
        shape = StateWidths.of(graph);
        codec = new BatchCodec(shape);
        expansion = new Expansion(graph);
        log = new StateLog(shape, portions.batchBytes());
        chunk = new long[CHUNK_STATES * shape.words()];
        states = new long[task.model().configurations().size()];
        routes = new Routes(shape, new ShardMap(new byte[0], new short[0]), -1);
        pending = new StateQueue(shape, memory);
        visited = new VisitedSet(shape, memory, seed);
        history = new PackedHistory(memory, this::memoryBytes);
    }

    @Override
    public void assign(ShardMap map, int self) {
        BitSet before = routes.map().shardsOf(routes.self());
        BitSet after = map.shardsOf(self);
        boolean sameShards = Arrays.equals(map.function(), routes.map().function());
        boolean loses = sameShards ? !contains(after, before) : after.cardinality() < ShardMap.SHARDS;
        if (resumed ? !contains(after, searchedIn) : !sameShards || !after.equals(before)) {
            history.close();
        }
        searchedIn = resumed ? searchedIn : after;
        historyTried = false;
        if (visited.size() > 0 && loses) {
            visited.startSifting();
            unsiftedPending = pending.size();
        }
        talliesLeave = self < 0 && routes.self() >= 0;
        routes = new Routes(shape, map, self);
    }

    private static boolean contains(BitSet all, BitSet some) {
        return some.stream().allMatch(all::get);
    }

    @Override
    public void confine(SliceTree slices) {
        routes.successors().confine(slices);
        routes.known().confine(slices);
        routes.pending().confine(slices);
    }

    @Override
    public BitCensus sampleBits(boolean withSteps) {
        return StateBitSampler.sample(graph, visited, withSteps);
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
        long[] arrived = read(batch);
        if (kind == BatchKind.SUCCESSORS) {
            int fresh = addSuccessors(arrived, count);
            if (fresh > 0 && shape.hintBits() > 0 && history.isRecording()) {
                history.recordReceived(
                        routes.map(), BatchCodec.senderOf(batch), codec.write(BatchKind.KNOWN, arrived, fresh));
            }
        } else if (kind == BatchKind.KNOWN) {
            addKnown(arrived, count);
        } else {
            addPending(arrived, count);
        }
    }

    private void addPending(long[] found, int count) {
        int own = routes.pending().takeForeign(found, count);
        pending.add(found, own);
        keepNew(found, own);
    }

    private void addKnown(long[] known, int count) {
        keepNew(known, routes.known().takeForeign(known, count));
    }

    @Override
    public void reload(byte[] batch) {
        switch (BatchKind.of(batch)) {
            case KNOWN -> visit(read(batch), codec.countOf(batch));
            case PENDING -> pending.add(read(batch), codec.countOf(batch));
            case SUCCESSORS, TALLIES -> absorb(batch);
        }
    }

    private long[] read(byte[] batch) {
        buffer.setLength(0);
        long[] arrived = buffer.reserve(codec.countOf(batch) * shape.words());
        codec.read(batch, arrived);
        return arrived;
    }

    @Override
    public void resume() {
        repair = null;
        resumed = true;
        history.pin(true);
        listedParts.clear();
        expectsParts = false;
        mostListedBytes = -1;
    }

    @Override
    public boolean canRefire(int checkpointsBack) {
        return checkpointsBack == NO_CHECKPOINT
                ? history.hasBase() || hasRoomForBase()
                : checkpointsBack <= history.checkpoints();
    }

    @Override
    public void beginRepair(BitSet lost) {
        resumed = false;
        // Their pending states are all loaded again.
        LostShards unloaded = new LostShards(lost, shape, routes.map());
        for (long left = pending.size(); left > 0; ) {
            int count = pending.take(chunk, (int) Math.min(CHUNK_STATES, left));
            left -= count;
            pending.add(chunk, unloaded.keepOthers(chunk, count));
        }
    }

    /** The checkpoint brings the counts of all that was expanded before it. */
    @Override
    public void beginRestoring(int checkpointsBack) {
        expansion.countSince(history.countedAt(checkpointsBack));
    }

    @Override
    public void beginRollback(ShardMap next) {
        log.take(true).ifPresent(this::forget);
        pending.close();
        history.close();
        var _ = expansion.takeTallies();

        resumed = false;
        // No state of a shard that it is about to lose will be left, so there is nothing to sift for.
        routes = new Routes(shape, new ShardMap(next.function(), new short[0]), -1);
    }

    @Override
    public void forget(byte[] logged) {
        long[] found = read(logged);
        count(found, visited.remove(found, codec.countOf(logged)), -1);
    }

    @Override
    public void restoreLost(BitSet shards, byte[] batch) {
        BatchKind kind = BatchKind.of(batch);
        if (kind == BatchKind.TALLIES) {
            absorb(batch);
            return;
        }
        long[] saved = read(batch);
        int lost = new LostShards(shards, shape, routes.map()).keepLost(saved, codec.countOf(batch));
        if (kind == BatchKind.KNOWN) {
            addKnown(saved, lost);
        } else {
            addPending(saved, lost);
        }
    }

    @Override
    public void expectRepairs() {
        expectsRepairs = true;
    }

    @Override
    public void noteCheckpoint() {
        history.beginAtCheckpoint(expansion.ownTallies());
    }

    @Override
    public void refire(int checkpointsBack, BitSet restored, BitSet empty) {
        BitSet lost = checkpointsBack == NO_CHECKPOINT ? empty : restored;
        searchedIn = routes.map().shardsOf(routes.self());
        if (checkpointsBack == NO_CHECKPOINT) {
            if (!history.hasBase()) {
                takeBase();
            }
            expansion.countSince(history.countedAt(NO_CHECKPOINT));
        } else if (restored.intersects(searchedIn)) {
            history.dropBase();
        }
        repair = new PackedRepair(
                this::addSuccessors,
                new LostShards(lost, shape, routes.map()),
                history.returnTo(checkpointsBack, lost),
                graph,
                expansion);
    }

    @Override
    public long uncountedStates() {
        return visited.size()
                - pending.size()
                - expansion.tallies().stream().mapToLong(Tally::weight).sum();
    }

    @Override
    public boolean settle() {
        int work = 0;
        while (repair != null && !repair.isDone() && work < portions.work()) {
            work += repair.advance();
        }
        return work > 0;
    }

    @Override
    public boolean settled() {
        return repair == null || repair.isDone();
    }

    @Override
    public boolean expand() {
        repair = null;
        history.pin(false);
        if (expectsRepairs && !historyTried) {
            // All states that were moved or restored have arrived by now.
            historyTried = true;
            if (!history.hasBase() && hasRoomForBase()) {
                takeBase();
            }
        }
        boolean any = pending.size() > 0;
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
        return any;
    }

    private boolean hasRoomForBase() {
        return history.hasRoomForBase((visited.size() + pending.size()) * shape.bytes());
    }

    private void takeBase() {
        history.beginAtBase(expansion.ownTallies(), inPlaceOfLog(), pending.batches(codec));
    }

    private void takeInEarly(StateBuffer crowded) {
        addSuccessors(crowded.words(), crowded.length() / shape.words());
        crowded.setLength(0);
        crowds.take(Math.max(0, routes.successors().bytesToLeave() - crowds.heldBytes()));
    }

    /** Moves the own states that are new to the front, and returns how many they are. */
    private int addSuccessors(long[] successors, int count) {
        int fresh = keepNew(successors, routes.successors().takeForeign(successors, count));
        pending.add(successors, fresh);
        return fresh;
    }

    /** Adds own states to the visited set, moves those that are new to the front, and returns how many they are. */
    private int keepNew(long[] own, int count) {
        int fresh = visit(own, count);
        log.add(own, logLacksStates ? 0 : fresh);
        return fresh;
    }

    /** Does the same, but logs nothing. */
    private int visit(long[] own, int count) {
        int fresh = visited.keepNew(own, count);
        count(own, fresh, 1);
        return fresh;
    }

    /** Changes the counts of the configurations by 1 or -1 for each of the first states. */
    private void count(long[] own, int count, int change) {
        if (states.length == 1) {
            states[0] += (long) change * count;
        } else {
            for (int index = 0; index < count; index++) {
                states[graph.configurationOf(own[index * shape.words()])] += change;
            }
        }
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
        routes.successors().drain((owner, batch) -> {
            BatchCodec.sign(batch, routes.self());
            history.recordSent(routes.map(), owner, batch);
            outlet.send(owner, batch);
        });
        routes.known().drain(outlet);
        routes.pending().drain(outlet);
        if (crowds.heldBytes() > 0) {
            crowds.giveBack(crowds.heldBytes());
        }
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
    public void restartLog() {
        log.clear();
        logLacksStates = true;
    }

    /** A fault may keep the caller from taking all. */
    @Override
    public Iterator<byte[]> takeUnlogged() {
        Iterator<byte[]> unlogged = logLacksStates ? inPlaceOfLog() : Collections.emptyIterator();
        return new AbstractIterator<>() {
            @Override
            protected byte @Nullable [] computeNext() {
                logLacksStates = unlogged.hasNext();
                return logLacksStates ? unlogged.next() : endOfData();
            }
        };
    }

    @Override
    public Iterator<byte[]> inPlaceOfLog() {
        VisitedSet.Reading reading = visited.new Reading();
        StateLog whole = new StateLog(shape, portions.batchBytes());
        return new AbstractIterator<>() {
            private boolean more = true;

            @Override
            protected byte @Nullable [] computeNext() {
                while (more) {
                    more = reading.show(CHUNK_STATES, state -> whole.add(state, 1));
                    Optional<byte[]> batch = whole.take(!more);
                    if (batch.isPresent()) {
                        return batch.get();
                    }
                }
                return endOfData();
            }
        };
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
    public void listWhileCounting(long mostMarkings, int mostBytes) {
        mostListedBytes = visited.size() > mostMarkings ? -1 : mostBytes;
    }

    @Override
    public Optional<List<MarkingDiagram>> markingLists() {
        return mostListedBytes < 0
                ? Optional.empty()
                : StateLister.list(graph, visited, states, mostListedBytes, memory, this::cutIfExpected);
    }

    @Override
    public void expectParts() {
        expectsParts = true;
    }

    /** Reading and sorting the states takes half as long as finding them, so it is done once for the diagrams and the parts. */
    private void cutIfExpected(PackedRows sorted, int configuration) {
        if (expectsParts) {
            listedParts.addAll(GraphPartCutter.cutUntimed(
                    configuration, sorted, graph.fields(configuration), GraphPartCutter.unitsFor(memoryBytes())));
        }
    }

    @Override
    public Iterator<PackedPart> parts() {
        if (listedParts.stream().mapToLong(part -> part.name().states()).sum() == visited.size()) {
            return Iterators.consumingIterator(listedParts.iterator());
        }
        listedParts.clear();
        return StateLister.parts(graph, visited, GraphPartCutter.unitsFor(memoryBytes()));
    }

    @Override
    public long[] states() {
        return states.clone();
    }

    @Override
    public long pendingMarkings() {
        return pending.size();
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
        Sample sample = BitSelection.sample(graph, expandedSinceSample, pending.sample(size));
        expandedSinceSample = 0;
        return sample;
    }

    @Override
    public void close() {

        history.close();
        crowds.close();
        visited.close();
        pending.close();
    }
}
