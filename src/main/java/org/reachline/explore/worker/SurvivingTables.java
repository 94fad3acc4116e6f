package org.reachline.explore.worker;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.message.Batch;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.KeptShards;
import org.reachline.explore.message.LoadProgress;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchPast;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.ShardRepair;
import org.reachline.explore.shard.SightingLog;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;

/**
 * One worker's tables in memory, with all that a later attempt must know to go on with them. They stay with the thread that made them, which
 * alone uses this, and pass from one worker of that thread to the next.
 */
final class SurvivingTables implements AutoCloseable {
    final MemoryShards shards;
    final byte[] encoding;
    final OwnerLog log = new OwnerLog();

    private final SightingLog sightings = new SightingLog();
    private final Queue<SearchPast.Contained> contained = EvictingQueue.create(CheckpointLog.KEPT);

    /** The checkpoints that these tables have had a part in, the latest first. */
    private final List<CheckpointId> saved = new ArrayList<>();

    private WaveOrder.@Nullable Assign assignment;
    private BatchLinks links = new BatchLinks(0, Batch.NO_OWNER, 0);

    /** The shards that it is known to hold whole. Those that it is being handed in a move are not yet among them. */
    private BitSet whole = new BitSet();

    private KeptShards.Behind behind = KeptShards.Behind.NONE;

    /** The states of its whole shards, until it has searched. What a move adds is dropped if a fault cuts that short. */
    private long wholeStates;

    private boolean shared;
    private boolean searched;
    private long busyNanos;

    SurvivingTables(MemoryShards shards, byte[] encoding) {
        this.shards = shards;
        this.encoding = encoding;
    }

    /** Whether a later attempt could have a use for them. */
    boolean isWorthKeeping() {
        return links.self != Batch.NO_OWNER && shards.canResume();
    }

    BatchLinks links() {
        return links;
    }

    /** {@code withOthers} says whether another node could go on with the search. */
    void beginEpoch(WaveOrder.Assign next, BatchLinks nextLinks, boolean withOthers) {
        shared = withOthers;
        if (shared) {
            shards.expectRepairs();
        }
        if (assignment == null
                || !Arrays.equals(assignment.map().function(), next.map().function())) {
            whole.clear();
        }
        whole.and(next.map().shardsOf(nextLinks.self));
        next.past().sightings().forEach(sightings::add);
        assignment = next;
        links = nextLinks;
        searched = false;
        wholeStates = heldStates();
        busyNanos = 0;
        contained.clear();
        contained.addAll(next.past().contained());
    }

    /** Notes that all owners have all their shards of this epoch. */
    void noteSearched() {
        if (!searched) {
            searched = true;
            whole = owned();
            noteRepaired();
        }
    }

    void noteSaved(CheckpointId checkpoint) {
        if (shared) {
            contained.add(new SearchPast.Contained(checkpoint));
            saved.addFirst(checkpoint);
            shards.noteCheckpoint();
        }
    }

    /** Follows the assignment of a repair. */
    void beginRepair(BitSet lost, @Nullable CheckpointId source, boolean keepsLog) {
        BitSet unloaded = LoadProgress.shardsOf(
                behind.loads().stream().filter(load -> !load.hasEnded()).toList());
        unloaded.or(lost);
        shards.beginRepair(unloaded);
        if (checkpointsBack(source) != ShardRepair.NO_CHECKPOINT) {
            shards.beginRestoring(checkpointsBack(source));
        }
        // A state of a shard that begins empty must not come back as known by way of this log.
        boolean mayHaveLostStates = source == null && !lost.isEmpty() && log.hasForeignStates();
        if (!keepsLog || mayHaveLostStates || log.written().isCompletedExceptionally()) {
            log.beginAnew();
            shards.restartLog();
        }
    }

    /** See {@link WaveOrder.Loaded}. */
    void noteLoaded(@Nullable CheckpointId source, List<LoadProgress> loads) {
        if (source != null && whole.isEmpty() && !saved.contains(source)) {
            // All its states are from that checkpoint, just as if it had saved them. What it passes on of those is no
            // successor.
            shards.beginRepair(new BitSet());
            saved.addFirst(source);
            shards.noteCheckpoint();
        }
        BitSet named = LoadProgress.shardsOf(loads);
        BitSet own = owned();
        noteBehind(
                Stream.concat(
                        behind.loads().stream().map(load -> load.outside(named)),
                        loads.stream().map(load -> load.within(own))),
                source);
        whole.or(LoadProgress.shardsOf(behind.loads()));
        wholeStates = heldStates();
    }

    private void noteBehind(Stream<LoadProgress> loads, @Nullable CheckpointId source) {
        behind = new KeptShards.Behind(loads.filter(LoadProgress::hasShards).toList(), source);
    }

    void refire(@Nullable CheckpointId source, BitSet restored, BitSet empty) {
        int back = checkpointsBack(source);
        shards.refire(back, restored, empty);
        // Later ones were never committed. If they still counted, faults that cut two short would make every repair
        // fire all steps again.
        saved.clear();
        if (back != ShardRepair.NO_CHECKPOINT) {
            saved.add(source);
        }
    }

    private int checkpointsBack(@Nullable CheckpointId checkpoint) {
        int index = checkpoint == null ? -1 : saved.indexOf(checkpoint);
        return index < 0 ? ShardRepair.NO_CHECKPOINT : index + 1;
    }

    /** All owners have sent again what its shards lacked. */
    void noteRepaired() {
        behind = KeptShards.Behind.NONE;
    }

    /** Takes note of what is being reported, since the report may be lost. */
    void record(WaveReport status) {
        status.notesOf(Note.Sighted.class).forEach(note -> sightings.add(note.sighting()));
        busyNanos += status.time().busyNanos();
    }

    /** Gives up the work of the earlier attempt, and returns what a worker with this number holds. */
    List<Note> muster(int worker) {
        shards.resume();
        shards.takeSightings().forEach(sightings::add);
        WaveOrder.Assign last = requireNonNull(assignment);
        SearchPast past = last.past();
        KeptShards kept = new KeptShards(
                worker,
                new SearchPast(past.start(), List.of(), past.busyNanos(), past.networkBytes(), List.copyOf(contained)),
                encoding,
                last.map().function(),
                last.epoch(),
                links.self,
                searched,
                owned().toLongArray(),
                whole.toLongArray(),
                behind,
                links.counts(),
                searched ? heldStates() : Math.min(heldStates(), wholeStates),
                shards.pendingWork(),
                busyNanos,
                new KeptShards.Recall(
                        saved.stream()
                                .filter(id -> shards.canRefire(checkpointsBack(id)))
                                .limit(CheckpointLog.KEPT)
                                .toList(),
                        shards.canRefire(ShardRepair.NO_CHECKPOINT),
                        log.prefixes(),
                        log.fallbacks()));
        return Stream.<Note>concat(
                        Stream.of(new Note.Survived(kept)),
                        sightings.list().stream().map(Note.Sighted::new))
                .toList();
    }

    /** Takes in the batches that have arrived in order. The others will be sent again. */
    void absorbArrived() {
        links.inbox.dropEarly();
        for (Batch batch; (batch = links.inbox.poll()) != null; ) {
            shards.absorb(Compression.statesOf(batch));
        }
    }

    /** Drops all that is outgoing, and all states but those of its next shards that are not lost, which it holds whole. It may look at every state. */
    void keepOnly(BitSet next, BitSet lost) {
        BitSet kept = (BitSet) next.clone();
        kept.andNot(lost);
        BitSet lacking = (BitSet) kept.clone();
        lacking.andNot(whole);
        checkState(lacking.isEmpty(), "a worker is assigned shards that it does not hold");
        shards.resume();
        dropOutgoing();
        if (assignment != null && !kept.equals(owned())) {
            short[] owners = new short[ShardMap.SHARDS];
            Arrays.fill(owners, (short) 1);
            kept.stream().forEach(shard -> owners[shard] = 0);
            shards.assign(new ShardMap(assignment.map().function(), owners), 0);
            dropOutgoing();
            log.noteDropped();
        }
        whole = kept;
        noteBehind(behind.loads().stream().map(load -> load.within(kept)), behind.checkpoint());
    }

    /** Drops all that is outgoing or pending. No shard is whole again before its later states are removed. */
    void beginRollback(ShardMap next) {
        shards.resume();
        dropOutgoing();
        shards.beginRollback(next);
        whole.clear();
        saved.clear();
        behind = KeptShards.Behind.NONE;
    }

    /** Gives shards that are judging their forward tables back, and returns whether it could. */
    static boolean turnsForward(BackwardShards backward) {
        try {
            return backward.turnForward();
        } catch (NoVerdictException lackOfMemory) {
            return false;
        }
    }

    private void dropOutgoing() {
        while (shards.hasOutgoing()) {
            Interruption.poll();
            shards.drain((_, _) -> {});
        }
    }

    private long heldStates() {
        return Arrays.stream(shards.states()).sum();
    }

    private BitSet owned() {
        return requireNonNull(assignment).map().shardsOf(links.self);
    }

    @Override
    public void close() {
        shards.close();
        log.close();
    }
}
