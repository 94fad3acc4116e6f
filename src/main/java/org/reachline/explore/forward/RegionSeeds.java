package org.reachline.explore.forward;

import java.util.List;
import java.util.stream.IntStream;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Stretches;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.SetGraph;

/** The first state of each region of a deep graph, from which an owner searches its {@link Stretches}. Used by the owner's thread. */
final class RegionSeeds {
    /** A group of regions with this many markings for each unit of a portion stays where it is. Moving it would take about as long as finding it. */
    private static final int HEAVY_GROUP_PER_PORTION = 3;

    private final List<State> seeds;
    private final SetGraph graph;
    private final MarkingStore store;
    private final WorkLimits portions;
    private List<State> unsown = List.of();

    RegionSeeds(List<State> seeds, SetGraph graph, MarkingStore store, WorkLimits portions) {
        this.seeds = seeds;
        this.graph = graph;
        this.store = store;
        this.portions = portions;
    }

    void assign(ShardMap map, int self) {
        int[] owners =
                seeds.stream().mapToInt(seed -> map.owners()[shardOf(seed)]).toArray();
        // Each further seed within a stretch would only have the states after it searched once more.
        unsown = IntStream.range(1, owners.length)
                .filter(index -> owners[index] == self && owners[index - 1] != self)
                .mapToObj(seeds::get)
                .toList();
    }

    /** Returns the seeds of the stretches of the last map, once. */
    List<State> takeUnsown() {
        List<State> taken = unsown;
        unsown = List.of();
        return taken;
    }

    /** Names the groups that should stay with this owner. One that is short of memory lets go of anything. */
    Sample sample(MemoryAccount memory) {
        boolean hasRoom = memory.heldBytes() < 2 * memory.roomBytes();
        int[] starts = IntStream.concat(
                        seeds.stream().mapToInt(seed -> ShardFunction.groupOf(shardOf(seed))),
                        IntStream.of(ShardFunction.GROUPS))
                .toArray();
        // A region that is larger than a group's part leaves the next groups empty. They count as searched with it.
        return Stretches.sampleOf(IntStream.range(0, seeds.size())
                .filter(index -> hasRoom && isHeavy(starts[index]))
                .flatMap(index -> IntStream.range(starts[index], starts[index + 1])));
    }

    private boolean isHeavy(int group) {
        return store.sizeOf(group) > (long) HEAVY_GROUP_PER_PORTION * portions.work();
    }

    private int shardOf(State state) {
        return store.shardOf(graph.codec().pack(state));
    }
}
