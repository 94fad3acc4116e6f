package org.reachline.explore.worker;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.SetOrder;
import org.reachline.explore.shard.ShardExchange;
import org.reachline.explore.shard.ShardSnapshots;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.worker.Timekeeper.Activity;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.part.GraphManifest;

/** One worker's shards, and what it does with them under each order and between orders. Used by that worker's thread. */
final class ShardOwner implements AutoCloseable {
    /** A flush comes before the first epoch of its attempt. */
    private static final int FLUSH_EPOCH = 0;

    private final SearchSession session;
    private final Actor worker;
    private final SearchParty seat;
    private final BiConsumer<SearchParty, SearchMessage> network;
    private final OwnerLog log;
    private final OwnerFiles files;
    private final OwnerCount count;
    private final boolean setsNeedRounds;
    private final List<Note> notes = new ArrayList<>();

    /** Bundles of an epoch that this worker has not yet been told of. */
    private final List<SearchMessage.Bundle> early = new ArrayList<>();

    private final Timekeeper time;
    private final IdleScout scout;

    /** They are {@link Shards} until the states are counted, and may then be {@link BackwardShards}. */
    private ShardExchange shards;

    /** The same shards, or those that have turned backward, for as long as a later attempt could search on with them. */
    private @Nullable SurvivingTables surviving;

    private @Nullable RoundKeeper rounds;
    private @Nullable BatchExchange exchange;
    private @Nullable StateReader reader;

    private WaveOrder.Phase phase = WaveOrder.Phase.HOLD;
    private int threads = 1;
    private boolean hadTeam;
    private boolean needsRounds;

    private boolean ofZones;
    private boolean owning;
    private boolean outgrown;
    private boolean starved;

    /** Whether lost shards are being made again. */
    private boolean repairing;

    /** Makes the owner of a worker that joins, with new tables. */
    static ShardOwner joining(
            SearchSession session,
            Actor worker,
            SearchParty seat,
            WaveOrder.Join join,
            BiConsumer<SearchParty, SearchMessage> network) {
        MemoryPool memory = session.environment().memory();
        Note room = new Note.Room(seat.node(), Math.max(1, memory.surelyGrantedBytes() - memory.usedBytes()));
        Shards shards = Tables.open(session, seat, join);
        SurvivingTables tables =
                shards instanceof MemoryShards inMemory ? new SurvivingTables(inMemory, join.encoding()) : null;
        ShardOwner owner = new ShardOwner(session, worker, seat, join, shards, tables, network);
        owner.notes.add(room);
        return owner;
    }

    /** Makes the owner of the tables that an earlier attempt has left. Its first report tells of them. */
    static ShardOwner mustered(
            SearchSession session,
            Actor worker,
            SearchParty seat,
            SurvivingTables tables,
            BiConsumer<SearchParty, SearchMessage> network) {
        ShardOwner owner = new ShardOwner(
                session,
                worker,
                seat,
                new WaveOrder.Join(session.plan(), tables.encoding, null),
                tables.shards,
                tables,
                network);
        owner.notes.addAll(tables.muster(seat.number()));
        return owner;
    }

    private ShardOwner(
            SearchSession session,
            Actor worker,
            SearchParty seat,
            WaveOrder.Join join,
            Shards shards,
            @Nullable SurvivingTables surviving,
            BiConsumer<SearchParty, SearchMessage> network) {
        this.session = session;
        this.worker = worker;
        this.seat = seat;
        this.network = network;
        this.shards = shards;
        this.surviving = surviving;
        setsNeedRounds = session.space().tuning().needsRounds()
                && join.spill() == null
                && session.space().stretches(join.encoding()).isEmpty();
        needsRounds = setsNeedRounds
                && session.space().under(join.encoding()).tuning().needsRounds();
        ofZones = session.space().under(join.encoding()).countsZones();
        time = new Timekeeper(session::nanoTime, () -> owning, () -> phase == WaveOrder.Phase.EXPAND);
        scout = new IdleScout(session, seat.number());
        if (!session.space().under(join.encoding()).tuning().gainsByScouts()
                || join.spill() != null
                || session.space().stretches(join.encoding()).isPresent()) {
            scout.close();
        }
        log = surviving == null ? new OwnerLog() : surviving.log;
        files = new OwnerFiles(session, worker, seat, log, notes::add);
        count = new OwnerCount(session.environment(), worker, notes::add);
    }

    void obey(WaveOrder order) {
        if (order instanceof WaveOrder.Assign assign) {
            assign(assign);
        } else if (order instanceof WaveOrder.Flush flush) {
            flush(flush, requireNonNull(surviving));
        } else if (order instanceof WaveOrder.Repair repair) {
            repair(repair, requireNonNull(surviving));
        }
        if (exchange == null) {
            return;
        }
        switch (order) {
            case WaveOrder.Begin _ -> {
                if (exchange.owners().getFirst().equals(seat)) {
                    forward().addEntries();
                }
                if (repairing) {
                    requireNonNull(surviving).noteRepaired();
                    notes.add(new Note.Uncounted(surviving.shards.uncountedStates()));
                }
            }
            case WaveOrder.Loaded loaded -> requireNonNull(surviving).noteLoaded(loaded.checkpoint(), loaded.loads());
            case WaveOrder.Refire refire -> {
                if (!refire.intact()) {
                    requireNonNull(surviving)
                            .refire(
                                    refire.checkpoint(),
                                    BitSet.valueOf(refire.restored()),
                                    BitSet.valueOf(refire.empty()));
                }
            }
            case WaveOrder.Load load -> reader = files.load(load, takerOf(load), exchange.owners());
            case WaveOrder.LoadParts(GraphManifest graph) ->
                reader = new PartReader(
                        session.environment(),
                        worker,
                        graph.share(
                                exchange.owners().indexOf(seat),
                                exchange.owners().size()),
                        forward().beginLoading(),
                        notes::add);
            case WaveOrder.Poll poll -> {
                enter(poll.phase());
                useThreads(poll.threads());
                exchange.noteLoading(reader != null && !reader.finished());
                exchange.grant(poll.creditBytes());
                starved = poll.starved();
                if (surviving != null) {
                    surviving.links().notePoll();
                }
                scout.yieldMemoryIfShort();
            }
            case WaveOrder.Survey survey ->
                notes.add(new Note.Surveyed(
                        seat.number(), forward().takeSample(survey.sampleSize()), time.takeSurveyedNanos()));
            case WaveOrder.ListMarkings list -> forward().listWhileCounting(list.mostMarkings(), list.mostBytes());
            case WaveOrder.KeepParts _ -> count.keepParts();
            case WaveOrder.Save save -> save(save, exchange.owners());
            case WaveOrder.Match(CheckpointId checkpoint) -> {
                noteCheckpoint(checkpoint);
                files.extendLog(forward(), true);
                log.mark(checkpoint);
                if (surviving != null && owning) {
                    surviving.noteSearched();
                }
            }
            case WaveOrder.TurnBackward(WaveOrder.Assign assignment) -> {
                scout.close();
                surviving = owning ? surviving : null;
                shards = owning
                        ? forward()
                                .turnBackward(
                                        assignment.map(),
                                        assignment.owners().indexOf(seat),
                                        Tables.filesOf(session, seat))
                        : shards;
                needsRounds = setsNeedRounds;
                assign(assignment);
            }
            case WaveOrder.OnSets(List<SetOrder> orders) -> take(orders);
            case WaveOrder.Join _,
                    WaveOrder.Muster _,
                    WaveOrder.Assign _,
                    WaveOrder.Flush _,
                    WaveOrder.Repair _,
                    WaveOrder.Leave _ -> {}
        }
    }

    void accept(SearchMessage.Bundle bundle) {
        if (exchange != null && exchange.epoch() == bundle.epoch()) {
            if (rounds != null) {
                rounds.accept(bundle);
            } else {
                exchange.accept(bundle.batches());
            }
        } else if (exchange == null || bundle.epoch() > exchange.epoch()) {
            early.add(bundle);
        }
    }

    /** Does a bounded amount of work, and returns the nanoseconds that it may then rest. */
    long advance() {
        if (exchange == null) {
            return Long.MAX_VALUE;
        }
        time.spend(Activity.BATCHES);
        long restNanos;
        if (rounds != null && rounds.isActive()) {
            rounds.beginIfDue(session.nanoTime());
            restNanos = keepInStep(rounds, exchange);
        } else {
            boolean busy = work(exchange);
            time.spend(Activity.BATCHES);
            restNanos = exchange.sendIfDue(busy, phase == WaveOrder.Phase.HOLD && !(busy && repairing));
            if (busy || scout(exchange)) {
                restNanos = 0;
            }
        }
        time.spend(restNanos == 0 ? Activity.BATCHES : Activity.WAITING);
        return restNanos;
    }

    private void useThreads(int granted) {
        if (granted > 1 && !hadTeam) {
            hadTeam = true;
            BatchFile.prepare();
        }
        threads = granted;
        shards.useThreads(threads);
    }

    private void enter(WaveOrder.Phase next) {
        phase = next;
        if (next == WaveOrder.Phase.EXPAND && surviving != null) {
            repairing = false;
            surviving.noteSearched();
        }
        if (rounds != null) {
            rounds.obey(next != WaveOrder.Phase.EXPAND);
        }
    }

    /** Does the next part of a round. Passing a stage on comes before taking batches in, since others wait for it. */
    private long keepInStep(RoundKeeper step, BatchExchange batches) {
        if (step.isExpanding()) {
            boolean more = shards.outgoingIsLarge() ? batches.pack() : expand();
            time.spend(Activity.BATCHES);
            if (!more || step.isOverdue(session.nanoTime())) {
                step.endExpanding(session.nanoTime());
            }
            return 0;
        }
        long restNanos = step.exchange(session.nanoTime());
        if (batches.deliver()) {
            return 0;
        }
        if (restNanos == 0) {
            step.end(session.nanoTime());
        }
        return restNanos;
    }

    /** What has arrived comes first: it frees the network, and makes the pending sets larger. */
    private boolean work(BatchExchange batches) {
        if (files.isWriting()) {
            return files.writeSome();
        }
        if (files.isCongested()) {
            return false;
        }
        // What is flushed may yet be dropped, so the log begins with the repair.
        if (shards instanceof ShardSnapshots logging && batches.epoch() != FLUSH_EPOCH) {
            files.extendLog(logging, false);
        }
        if (batches.deliver()) {
            return true;
        }
        if (shards.outgoingIsLarge()) {
            return false;
        }
        if (reader != null && !reader.finished()) {
            return reader.advance();
        }
        return switch (phase) {
            case HOLD -> unlessOutgrown(shards::settle);
            case EXPAND -> rounds == null && expand();
            case COUNT -> !count.isDone() && owning && count();
        };
    }

    private boolean expand() {
        time.spend(Activity.SEARCHING);
        return !outgrown && unlessOutgrown(shards::expand);
    }

    private boolean unlessOutgrown(BooleanSupplier work) {
        try {
            return work.getAsBoolean();
        } catch (OutgrownException e) {
            notes.add(new Note.Outgrown(e.source()));
            outgrown = true;
            return false;
        }
    }

    private boolean scout(BatchExchange batches) {
        time.spend(Activity.WAITING);
        return starved
                && phase == WaveOrder.Phase.EXPAND
                && owning
                && rounds == null
                && batches.owners().size() > 1
                && !files.isWriting()
                && !shards.outgoingIsLarge()
                && shards instanceof Shards searching
                && scout.advance(searching);
    }

    private boolean count() {
        scout.close();
        time.spend(Activity.SEARCHING);
        return count.advance(forward());
    }

    WaveReport status(long networkBytes) {
        time.charge();
        time.addHelp(shards.takeHelpedNanos());
        if (shards instanceof Shards searching && searching.outgrowsOneOwner()) {
            notes.add(new Note.Crowded());
        }
        takeSightings().forEach(sighting -> notes.add(new Note.Sighted(sighting)));
        if (shards instanceof BackwardShards backward) {
            backward.takeAnswers().forEach(answer -> notes.add(new Note.Answered(answer)));
        }
        boolean unsettled = shards.hasOutgoing()
                || !shards.settled()
                || (rounds != null && rounds.isActive() && phase != WaveOrder.Phase.EXPAND)
                || (reader != null && !reader.finished())
                || files.isWriting();
        WaveReport status = new WaveReport(
                exchange == null ? 0 : exchange.takeSentBytes(),
                exchange == null ? 0 : exchange.takeReceivedBytes(),
                unsettled ? 1 : 0,
                // The search must not seem to be over before it has started again.
                shards.pendingMarkings() + (outgrown ? 1 : 0),
                shards.pendingWork(),
                shards.states(),
                shards.memoryBytes(),
                time.takeAccount(),
                shards instanceof Shards searching ? searching.takeWork() : 0,
                networkBytes,
                List.copyOf(notes));
        notes.clear();
        if (surviving != null) {
            surviving.record(status);
        }
        return status;
    }

    List<Sighting> takeSightings() {
        return shards instanceof Shards searching ? searching.takeSightings() : List.of();
    }

    private Shards forward() {
        checkState(shards instanceof Shards, "the states are counted");
        return (Shards) shards;
    }

    private void assign(WaveOrder.Assign order) {
        int self = order.owners().indexOf(seat);
        if (self >= 0 || exchange != null) {
            owning = self >= 0;
            phase = WaveOrder.Phase.HOLD;
            boolean inRounds = needsRounds && (!order.map().hasFreeOwners() || shards instanceof BackwardShards);
            int size = order.owners().size();
            // The letters of a search backwards are of no use to a later attempt, which goes on from the count.
            boolean forward = shards instanceof Shards;
            boolean shared = forward && surviving != null && !session.isAlone(order.owners());
            BatchLinks links = new BatchLinks(size, self, shared ? BatchLinks.resendBytes(session.environment()) : 0);
            if (surviving != null && forward) {
                surviving.beginEpoch(order, links, shared);
            }
            exchange = new BatchExchange(
                    session,
                    shards,
                    order.epoch(),
                    order.owners(),
                    IntStream.range(0, size).toArray(),
                    links,
                    inRounds,
                    needsRounds,
                    network);
            rounds = owning && order.owners().size() > 1 && inRounds
                    ? new RoundKeeper(shards, exchange, self, ofZones)
                    : null;
            shards.assign(order.map(), self);
            log.assign(order.map(), self);
            acceptEarly();
        }
    }

    private void acceptEarly() {
        List<SearchMessage.Bundle> waiting = List.copyOf(early);
        early.clear();
        waiting.forEach(this::accept);
    }

    private void flush(WaveOrder.Flush order, SurvivingTables tables) {
        tables.noteSearched();
        tables.absorbArrived();
        exchange = new BatchExchange(
                session,
                shards,
                FLUSH_EPOCH,
                order.survivors(),
                order.indexes(),
                tables.links(),
                false,
                needsRounds,
                network);
        exchange.resend(order.mostMissing()[order.survivors().indexOf(seat)]);
        acceptEarly();
    }

    private void repair(WaveOrder.Repair order, SurvivingTables tables) {
        BitSet lost = BitSet.valueOf(order.lost());
        WaveOrder.Assign next = order.assignment();
        repairing = true;
        if (order.rollsBack()) {
            tables.beginRollback(next.map());
            assign(next);
            reader = new RollbackReader(
                    session, worker, log, requireNonNull(order.checkpoint()), tables.shards::forget, notes::add);
        } else {
            tables.keepOnly(next.map().shardsOf(next.owners().indexOf(seat)), lost);
            assign(next);
            tables.beginRepair(lost, order.checkpoint(), order.keepsLogs());
        }
    }

    private Consumer<byte[]> takerOf(WaveOrder.Load order) {
        BitSet wanted = BitSet.valueOf(order.shards());
        return repairing ? batch -> requireNonNull(surviving).shards.restoreLost(wanted, batch) : forward()::absorb;
    }

    /** Whether a fault now would leave it tables that another node's attempt could use. */
    boolean hasTablesToKeep() {
        return surviving != null
                && !outgrown
                && surviving.isWorthKeeping()
                && (exchange == null || !session.isAlone(exchange.owners()));
    }

    /** Takes the place of {@link #close} if it returns tables, which it then gives up. */
    @Nullable
    SurvivingTables park() {
        if (!hasTablesToKeep()
                || (shards instanceof BackwardShards backward && !SurvivingTables.turnsForward(backward))) {
            return null;
        }
        scout.close();
        return surviving;
    }

    /** Most orders on a small graph are done at once, and answered by the same wave. */
    private void take(List<SetOrder> orders) {
        enter(WaveOrder.Phase.HOLD);
        if (shards instanceof BackwardShards backward) {
            backward.obey(orders);
            if (!orders.getLast().needsBatches()) {
                expand();
            }
        }
    }

    private void save(WaveOrder.Save order, List<SearchParty> owners) {
        if (owning) {
            noteCheckpoint(new CheckpointId(session.attempt(), order.checkpoint()));
            files.save(order, forward(), owners, threads);
        }
    }

    private void noteCheckpoint(CheckpointId checkpoint) {
        if (surviving != null) {
            surviving.noteSaved(checkpoint);
        }
    }

    @Override
    public void close() {
        scout.close();
        shards.close();
        log.close();
        session.noteSpilled(seat, 0);
    }
}
