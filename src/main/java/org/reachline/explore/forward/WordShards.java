package org.reachline.explore.forward;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.BitCensus;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.SliceTree;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.words.HomeShards;
import org.reachline.explore.words.WordCensus;
import org.reachline.explore.words.WordExpander;
import org.reachline.explore.words.WordPost;
import org.reachline.explore.words.WordStore;
import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.Tally;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.part.PackedPart;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.words.BlindSearch;
import org.reachline.states.words.WordGraph;

/**
 * One owner's markings with their {@link org.reachline.states.words words}. Each state is counted as it is expanded. Whatever needs
 * sets afterwards gets them from {@link ClockSetShards} that take the place of these.
 */
final class WordShards implements MemoryShards {
    /** A unit of a {@link WordExpander}'s work takes about as long as one of the sets'. Letters wait while it works, so it does this part of a portion. */
    private static final int PART_OF_PORTION = 4;

    private final MarkingCodec codec;
    private final MemoryAccount memory;
    private final int portion;
    private final Supplier<ClockSetShards> newSets;
    private final WordGraph graph;
    private final WordStore store;
    private final WordCensus census;
    private final HomeShards homes;
    private final WordPost post;
    private final WordExpander expander;
    private final GoalWatch goals;
    private final WordSurvey survey;
    private final WorkMeter meter = new WorkMeter();

    private @Nullable ClockSetShards sets;
    private boolean hasWords = true;
    private long untakenWork;

    private WordExpander.@Nullable Refiring refiring;

    /** Closing it closes the account. */
    WordShards(
            MarkingCodec codec,
            GrowthWatch growth,
            MemoryPool pool,
            MemoryAccount memory,
            long seed,
            WorkLimits portions,
            Supplier<ClockSetShards> newSets) {
        this.codec = codec;
        this.memory = memory;
        this.newSets = newSets;
        portion = Math.ceilDiv(portions.work(), PART_OF_PORTION);
        SetGraph moves = new SetGraph(codec, memory);
        graph = new WordGraph(moves, memory);
        store = new WordStore(codec, seed, pool, memory);
        census = new WordCensus(moves);
        homes = new HomeShards(moves, graph.sources.capacity());
        post = new WordPost(store, census, homes, graph, portions.batchBytes(), memory);
        goals = new GoalWatch(moves, graph.sources);
        survey = new WordSurvey(moves, graph, store, memory);
        expander = new WordExpander(graph, codec, store, post, census, new WordExpander.Watch() {
            @Override
            public void seeMarkings(IntArrayList sources) {
                goals.seeMarkings(sources);
                growth.see(moves, graph.sources, sources.getInt(0), () -> graph.firstState(sources.getInt(0)));
            }

            @Override
            public void seeDeadlock(int source) {
                goals.seeDeadlock(source);
            }

            @Override
            public void recordWork(int shard, long work) {
                meter.record(shard, work);
            }
        });
    }

    @Override
    public void assign(ShardMap map, int self) {
        post.assign(map, self);
    }

    @Override
    public void confine(SliceTree slices) {
        post.confine(slices);
    }

    @Override
    public BitCensus sampleBits(boolean withSteps) {
        return MarkingBitSampler.sample(graph, store, withSteps);
    }

    @Override
    public void addEntries() {
        codec.nets()
                .task()
                .entries()
                .forEach(entry -> expander.offer(codec.nets().declared(entry)));
    }

    @Override
    public BlindSearch newScout(MemoryAccount own, long seed) {
        return new BlindSearch(codec, own, seed);
    }

    @Override
    public void sow(State state) {
        if (codec.fits(state)) {
            expander.offer(state);
        }
    }

    @Override
    public void absorb(byte[] batch) {
        post.absorb(batch);
    }

    @Override
    public boolean canResume() {
        return hasWords;
    }

    @Override
    public void resume() {
        refiring = null;
        post.abandonSnapshot();
        survey.abandon();
    }

    @Override
    public void beginRepair(BitSet lostShards) {}

    @Override
    public void restoreLost(BitSet shards, byte[] batch) {
        post.absorbOnly(shards, batch);
    }

    @Override
    public void refire(int checkpointsBack, BitSet restored, BitSet empty) {
        BitSet targets = (BitSet) restored.clone();
        targets.or(empty);
        refiring = expander.new Refiring(targets);
    }

    @Override
    public boolean settle() {
        long work = 0;
        while (refiring != null && !refiring.isDone() && work < portion) {
            work += refiring.advance(PART_OF_PORTION * portion) + homes.takeWork();
        }
        return work > 0;
    }

    @Override
    public boolean settled() {
        return refiring == null || refiring.isDone();
    }

    @Override
    public boolean expand() {
        long work = 0;
        while (work < portion && pendingMarkings() > 0) {
            work += expander.visitSome(PART_OF_PORTION * portion);
            work += homes.takeWork();
        }
        untakenWork += work;
        return work > 0;
    }

    @Override
    public long takeWork() {
        long work = untakenWork;
        untakenWork = 0;
        return work;
    }

    @Override
    public boolean hasOutgoing() {
        return post.hasOutgoing();
    }

    @Override
    public boolean outgoingIsLarge() {
        return post.outgoingIsLarge();
    }

    @Override
    public boolean hasLooseBatches() {
        return false;
    }

    @Override
    public void drain(Outlet outlet) {
        post.drain(outlet);
    }

    @Override
    public Iterator<byte[]> snapshot() {
        return post.snapshot();
    }

    @Override
    public Optional<List<Tally>> countSome() {
        return survey.advance(portion) ? Optional.empty() : Optional.of(census.tallies());
    }

    @Override
    public void listWhileCounting(long mostMarkings, int mostBytes) {
        if (store.size() <= mostMarkings) {
            survey.listMarkings(mostBytes);
        }
    }

    @Override
    public Optional<List<MarkingDiagram>> markingLists() {
        return survey.markingLists();
    }

    @Override
    public BackwardShards turnBackward(ShardMap map, int self, SpillFiles files) {
        HomeShards ofSets = new HomeShards(asSets().graph, 1);
        BackwardShards backward =
                asSets().turnBackward(map, self, files, (marking, _) -> map.owners()[ofSets.shardOf(marking)]);
        sets = null;
        close();
        return backward;
    }

    @Override
    public Iterator<PackedPart> parts() {
        return asSets().parts();
    }

    /** Makes a set of each marking's words, once, and then frees those. */
    private ClockSetShards asSets() {
        if (sets == null) {
            hasWords = false;
            sets = newSets.get();
            giveAll(sets);
            store.close();
        }
        return sets;
    }

    void giveAll(ClockSetShards tables) {
        survey.giveAll(tables);
    }

    long markings() {
        return store.size();
    }

    @Override
    public long[] states() {
        return store.states();
    }

    @Override
    public long pendingMarkings() {
        return store.pendingMarkings();
    }

    @Override
    public long pendingWork() {
        long markings = store.pendingMarkings();
        return Math.min(
                WordSpace.MOST_WORK_PER_MARKING * markings,
                store.unreadWords() + WordExpander.WORK_PER_VISIT * markings);
    }

    @Override
    public long memoryBytes() {
        return memory.heldBytes() + store.offHeapBytes() + (sets == null ? 0 : sets.memoryBytes());
    }

    @Override
    public List<Sighting> takeSightings() {
        goals.takeAll(survey.goals);
        return goals.takeSightings();
    }

    @Override
    public Sample takeSample(int size) {
        return meter.take();
    }

    @Override
    public void close() {
        if (sets != null) {
            sets.close();
        }
        survey.close();
        store.close();
        memory.close();
    }
}
