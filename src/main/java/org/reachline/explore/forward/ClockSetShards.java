package org.reachline.explore.forward;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.backward.BackwardClockSets;
import org.reachline.explore.backward.BackwardSlices;
import org.reachline.explore.backward.BackwardTeam;
import org.reachline.explore.backward.OwnerFinder;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.BitCensus;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.RoundWork;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.SliceTree;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.explore.shard.StoredSlices;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.explore.tables.TableStretch;
import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.graph.Tally;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PlacedPart;
import org.reachline.states.symbolic.ClockSetKind;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.PartRestorer;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.words.BlindSearch;

/**
 * One owner's markings, and the path of each set through it: offered to its marking, reduced to what is new, expanded,
 * and offered again, here or by a batch to another owner.
 *
 * <p>Adding a set twice changes nothing, so each state is new, and can be counted, just once. See {@link CountingPlan}.
 */
final class ClockSetShards implements MemoryShards {
    // In rounds, the garbage at which an owner joins a collection, asks for one, and makes one by itself.
    private static final double GARBAGE_TO_JOIN = 0.4;
    private static final double GARBAGE_TO_ASK = 1.5;
    private static final double GARBAGE_TO_GO_ALONE = 6;

    /** Listing the markings of regions takes a microsecond or more each, which is so many times the usual. */
    private static final int LISTING_COST_IN_REGIONS = 5;

    /** An owner that runs freely looks at its mail more often, since others wait for what it passes on. */
    private static final int LOOKS_PER_PORTION = 4;

    final SetGraph graph;
    final MarkingStore store;
    private final RegionSeeds seeds;
    private final WorkLimits portions;
    final MemoryAccount memory;
    private final ClockSets clockSets;
    final Router router;
    private final Expander expander;
    private final CountingPlan counting;
    private final SetRepair repair;
    private final SearchTeam team;
    private final ClockSets.DividedRoots roots;
    private final BiConsumer<StateSets, Moves> route;
    private boolean inRounds;

    /** Whether its states come from parts, so that none has been looked at for goals. */
    private boolean loaded;

    private int threads = 1;
    private int countingThreads = 1;
    private long untakenWork;

    private @Nullable Deque<TableStretch> uncounted;
    private final Deque<TableStretch> unlisted = new ConcurrentLinkedDeque<>();
    private @Nullable MarkingLister lister;
    private @Nullable MemoryAccount backwardMemory;

    private BitSet owned = new BitSet();

    /** The shards that it had when it last expanded. To drop those of a repair that was cut short does not end its log. */
    private BitSet searchedIn = new BitSet();

    /** Closing it closes the account. */
    ClockSetShards(
            MarkingCodec codec,
            ClockSetKind kind,
            List<State> seeds,
            GrowthWatch growth,
            MemoryAccount memory,
            long seed,
            WorkLimits portions) {

        this.portions = portions;
        this.memory = memory;
        graph = new SetGraph(codec, kind, memory);
        graph.sets().weighMemosAfter(portions.work());
        clockSets = graph.sets().store();
        store = new MarkingStore(graph, seed, portions.batchBytes(), memory);
        expander = new Expander(graph, store, store.visits, growth, Math.min(WorkLimits.WORK_AT_ONCE, portions.work()));
        this.seeds = new RegionSeeds(seeds, graph, store, portions);
        counting = expander.counting;
        router = new Router(graph, store, counting, portions.batchBytes(), memory);
        route = router::route;
        repair = new SetRepair(store, expander, router);
        team = new SearchTeam(expander, store, growth, portions, memory);
        roots = (keep, part, parts) -> {
            store.updatePart(keep, part, parts);
            router.updatePart(keep, part, parts);
        };
    }

    @Override
    public void useThreads(int wanted) {
        threads = wanted;
    }

    @Override
    public long takeHelpedNanos() {
        return team.takeHelpedNanos();
    }

    @Override
    public boolean outgrowsOneOwner() {
        return clockSets.isCrowded();
    }

    @Override
    public void assign(ShardMap map, int self) {
        threads = 1;
        team.resize(1);
        inRounds = false;
        if (map.hasFreeOwners()) {
            store.frontier.gather();
            store.frontier.runFreely();
        } else {
            store.frontier.goOnAlone();
        }
        boolean regrouped = map.hasFreeOwners() != store.grouping.isByHomes();
        router.assign(map, self);
        BitSet gained = map.shardsOf(self);
        // Under another function, the same numbers have had other markings.
        if (!regrouped) {
            gained.andNot(owned);
        }
        gained.stream().map(ShardFunction::groupOf).forEach(store.changes::noteGroup);
        owned = map.shardsOf(self);
        router.log.assign(map, regrouped || !searchedIn.stream().allMatch(owned::get), !gained.isEmpty());
        seeds.assign(map, self);
    }

    @Override
    public void confine(SliceTree slices) {
        router.confine(slices);
        // What is counted would be lost with these tables.
        counting.giveUp();
    }

    @Override
    public BitCensus sampleBits(boolean withSteps) {
        return MarkingBitSampler.sample(graph, store, withSteps ? expander.moves : null, this::collectIfDue);
    }

    @Override
    public void addEntries() {
        graph.codec().nets().task().entries().forEach(entry -> graph.entry(entry, router::route));
    }

    @Override
    public BlindSearch newScout(MemoryAccount own, long seed) {
        return new BlindSearch(graph.codec(), own, seed);
    }

    @Override
    public void sow(State state) {
        if (graph.codec().fits(state)) {
            collectIfDue();
            graph.give(state, router::route);
        }
    }

    /** Takes a marking that it lacks, whoever owns that, with all its states. */
    void restore(int[] marking, int states) {
        int group = ShardFunction.groupOf(store.shardOf(marking));
        store.restore(marking, 0, group, clockSets.intern(states));
        collectIfDue();
    }

    @Override
    public void absorb(byte[] batch) {
        collectIfDue();
        router.absorb(batch);
    }

    @Override
    public boolean canResume() {
        return !loaded;
    }

    @Override
    public void resume() {
        repair.abandon();
        threads = 1;
        team.resize(1);
        if (uncounted != null) {
            counting.abandonEnd();
            uncounted = null;
        }
        unlisted.clear();
        if (lister != null) {
            lister.close();
            lister = null;
        }
    }

    @Override
    public void beginRepair(BitSet lostShards) {
        repair.begin(lostShards);
    }

    @Override
    public void restoreLost(BitSet shards, byte[] batch) {
        collectIfDue();
        repair.restore(shards, batch);
    }

    @Override
    public void refire(int checkpointsBack, BitSet restored, BitSet empty) {
        repair.refire(checkpointsBack, restored, empty);
    }

    @Override
    public void noteCheckpoint() {
        store.changes.noteCheckpoint(store.size());
        router.noteCheckpoint();
    }

    @Override
    public boolean settle() {
        boolean any = !settled();
        for (long work = 0; !settled() && work < portions.work(); ) {
            collectIfDue();
            work += repair.advance();
        }
        return any;
    }

    @Override
    public boolean settled() {
        return repair.isDone();
    }

    @Override
    public Consumer<PlacedPart> beginLoading() {
        loaded = true;
        return part -> {
            collectIfDue();
            new PartRestorer(graph, part).giveAll(router::restore);
        };
    }

    @Override
    public boolean expand() {
        repair.end();
        searchedIn = owned;
        // By now all the markings that were moved or restored have arrived.
        seeds.takeUnsown().forEach(this::sow);
        team.resize(threads);
        if (team.hasHelpers() && store.frontier.size() > 0) {
            collectIfDue();
            // Its threads note no single changes.
            IntStream.range(0, ShardFunction.GROUPS).forEach(store.changes::noteGroup);
            untakenWork += team.search();
            return true;
        }
        store.frontier.gather();
        boolean any = store.frontier.hasNext();
        int portion = store.grouping.isByHomes() ? Math.ceilDiv(portions.work(), LOOKS_PER_PORTION) : portions.work();
        long work = 0;
        while (work < portion && store.frontier.hasNext()) {
            collectIfDue();
            work += visitSome();
        }
        untakenWork += work;
        return any;
    }

    @Override
    public long takeWork() {
        long work = untakenWork;
        untakenWork = 0;
        return work;
    }

    @Override
    public RoundWork roundWork() {
        return store.frontier.roundWork();
    }

    @Override
    public void beginRound(boolean admit) {
        inRounds = true;
        store.frontier.beginRound(admit);
    }

    @Override
    public boolean hasMuchGarbage() {
        return clockSets.garbage(store.size()) > GARBAGE_TO_ASK;
    }

    @Override
    public void collectGarbage() {
        collectIfOver(GARBAGE_TO_JOIN);
    }

    /** Returns the work. */
    private long visitSome() {
        long before = clockSets.work();
        int count = store.frontier.prepare(expander.atOnce);
        store.visits.visit(count);
        expander.findMoves();
        expander.expand(route);
        long work = expander.finish(count, before);
        store.frontier.recordWork(work, count, store.visits.firstVisits.size());
        return work;
    }

    private void collectIfDue() {
        collectIfOver(inRounds ? GARBAGE_TO_GO_ALONE : 1);
    }

    void collectIfOver(double garbage) {
        graph.sets().collectIfOver(garbage, store.size(), roots);
    }

    @Override
    public boolean hasOutgoing() {
        return router.hasOutgoing();
    }

    @Override
    public boolean outgoingIsLarge() {
        return router.outgoingIsLarge();
    }

    @Override
    public void drain(Outlet outlet) {
        router.drain(outlet);
    }

    @Override
    public Iterator<byte[]> snapshot() {
        return snapshot(batch -> {
            byte[] copy = new byte[batch.limit()];
            batch.get(copy);
            return copy;
        });
    }

    @Override
    public <T> Iterator<T> snapshot(Function<ByteBuffer, T> pack) {
        return router.snapshot(team.graphs(), pack);
    }

    @Override
    public Optional<List<Tally>> countSome() {
        if (uncounted == null) {
            counting.beginEnd();
            unlisted.addAll(TableStretch.of(store, _ -> lister != null, threads));
            uncounted =
                    new ConcurrentLinkedDeque<>(TableStretch.of(store, group -> !counting.isSkipped(group), threads));
        }
        team.resize(threads);
        if (team.hasHelpers() && !uncounted.isEmpty()) {
            collectIfDue();
            team.count(uncounted, lister, loaded);
            return Optional.empty();
        }
        for (long work = 0; work < portions.work(); ) {
            collectIfDue();
            long done = expander.countSome(uncounted, lister, loaded);
            if (done == 0) {
                if (lister != null && lister.listSome(team.graphs(), unlisted)) {
                    return Optional.empty();
                }
                countingThreads = Math.max(countingThreads, threads);
                threads = 1;
                team.resize(1);
                return Optional.of(counting.tallies());
            }
            work += done;
        }
        expander.pauseCounting(uncounted);
        return Optional.empty();
    }

    @Override
    public BackwardShards turnBackward(ShardMap map, int self, SpillFiles files) {

        team.resize(BackwardTeam.hasRoom(graph, store, memory) ? countingThreads : 1);
        return team.hasHelpers()
                ? new BackwardTeam(this, files, team.graphs(), store, memory, portions)
                : turnBackward(map, self, files, (_, shard) -> map.owners()[shard]);
    }

    BackwardShards turnBackward(ShardMap map, int self, SpillFiles files, OwnerFinder finder) {
        // The sets that its links remember will not outlast a collection.
        router.forgetLinks();
        router.log.keepLatest(1);
        backwardMemory = memory.newAccount();
        return new BackwardClockSets(this, files, graph, store, backwardMemory, map, finder, self, portions);
    }

    /** These tables are empty, and {@code load} fills them with the markings of one slice's batches. */
    BackwardShards turnBackward(StoredSlices stored, Consumer<List<byte[]>> load, OwnerFinder finder) {
        counting.giveUp();
        return new BackwardSlices(
                stored, new BackwardSlices.Loader(this, graph, store, memory, load), finder, portions);
    }

    @Override
    public void listWhileCounting(long mostMarkings, int mostBytes) {
        long cost = store.size() * (graph.codec().hasRegions() ? LISTING_COST_IN_REGIONS : 1);
        lister = cost > mostMarkings || counting.hidesStatesAtRest()
                ? null
                : new MarkingLister(graph.codec(), mostBytes, memory);
    }

    @Override
    public Optional<List<MarkingDiagram>> markingLists() {
        return lister == null ? Optional.empty() : lister.finish();
    }

    @Override
    public Iterator<PackedPart> parts() {

        team.resize(countingThreads);
        return new TimedParts(team, store, memory.heldBytes());
    }

    @Override
    public long[] states() {
        return store.states();
    }

    @Override
    public long pendingMarkings() {
        return store.frontier.size();
    }

    @Override
    public long pendingWork() {
        return store.frontier.usualRoundWork();
    }

    @Override
    public long memoryBytes() {
        return memory.heldBytes() + team.heldBytes();
    }

    @Override
    public List<Sighting> takeSightings() {
        return expander.goals.takeSightings();
    }

    @Override
    public Sample takeSample(int size) {
        if (graph.codec().hasRegions()) {
            return seeds.sample(memory);
        }
        team.gatherMeters();
        return expander.meter.take();
    }

    @Override
    public Optional<Sample> weigh() {
        return Optional.of(router.weigh());
    }

    @Override
    public void close() {
        if (lister != null) {
            lister.close();
        }
        team.close();
        if (backwardMemory != null) {
            backwardMemory.close();
        }
        memory.close();
    }
}
