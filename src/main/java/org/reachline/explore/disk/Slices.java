package org.reachline.explore.disk;

import com.google.common.primitives.Shorts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.reachline.explore.shard.BatchStore;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.SliceTree;
import org.reachline.explore.shard.StoredSlices;

/**
 * One owner's slices, and where each of its batches on disk is bound for. One thread uses it.
 *
 * <p>To the tables of one slice, each other is one more owner after those of the group. So they sort states into slices by
 * passing on what is not theirs. The batches that hold a state keep their order, since it must be restored as visited
 * before it arrives as a successor.
 */
final class Slices {
    private static final int MOST = 2048;

    /** Batches that may hold any state. A turn takes them in before it expands anything. */
    final List<BatchStore.Stored> unsorted = new ArrayList<>();

    final Deque<Addressed> outgoing = new ArrayDeque<>();
    private final List<Slice> slices = new ArrayList<>(List.of(new Slice(0)));
    private SliceTree tree = SliceTree.of(0);
    private ShardMap map = new ShardMap(new byte[0], new short[0]);
    private int self = -1;
    private int groupSize;

    /** A batch for an owner of the group, or for a slice. */
    record Addressed(int owner, BatchStore.Stored batch) {}

    List<Slice> all() {
        return slices;
    }

    /** See {@link SpilledShards#assign}. All that the slices held must be sorted again. */
    void assign(ShardMap groupMap, int newSelf) {
        slices.forEach(slice -> unsorted.addAll(slice.empty()));
        slices.subList(1, slices.size()).clear();
        self = newSelf;
        groupSize = Shorts.max(groupMap.owners()) + 1;
        tree = SliceTree.of(groupSize);
        short[] owners = groupMap.owners().clone();
        // An owner that leaves sends by the hash, and those who receive pass it on.
        if (groupMap.function().length > 0 && self >= 0) {
            Arrays.fill(owners, (short) self);
            tree = SliceTree.fromBytes(groupMap.function()).graft(self, tree);
        }
        map = new ShardMap(new byte[0], owners);
    }

    /** Makes empty tables those of a slice. */
    void confine(MemoryShards tables, Slice slice) {
        tables.assign(map, self);
        if (self >= 0) {
            tables.confine(tree.renumber(owner -> owner == groupSize + slice.index ? self : owner));
        }
    }

    /** Makes empty tables pass everything on. */
    void disown(MemoryShards tables) {
        tables.assign(map, -1);
    }

    /** Deals the slices and the other owners to the sides 0 and 1, so that a slice and a receiver of its batches are apart. */
    SliceTree sides(Slice sender, int receiver) {
        return tree.renumber(owner -> (owner == groupSize + sender.index ? receiver + 1 : owner) % 2);
    }

    void deliver(Addressed sent) {
        if (sent.owner() < groupSize) {
            outgoing.add(sent);
        } else {
            slices.get(sent.owner() - groupSize).receive(sent.batch());
        }
    }

    /**
     * Returns the slice that gains most by a turn, unless none would do anything. Unsorted batches go to a slice that need
     * not load, if there is one, as after a split.
     */
    Optional<Slice> next(boolean expanding) {
        boolean sorting = !unsorted.isEmpty();
        return slices.stream()
                .filter(slice -> sorting || (expanding ? slice.waitingWork() > 0 : !slice.inbox.isEmpty()))
                .max(Comparator.comparingDouble(
                        slice -> sorting && slice.saved.isEmpty() ? Double.MAX_VALUE : slice.urgency()));
    }

    /** Describes them, once they are counted, for a search backwards. */
    StoredSlices counted(Shards shards, BatchStore store, SpillBudget budget) {
        long allBytes = memoryBytes();
        List<StoredSlices.Content> contents = slices.stream()
                .map(slice -> new StoredSlices.Content(
                        slice.saved,
                        budget.piecesToJudge(Arrays.stream(slice.states).sum(), slice.memoryBytes, allBytes)))
                .toList();
        return new StoredSlices(shards, contents, store, map, tree, groupSize, self, budget.memoryBytes());
    }

    /** Returns what the tables of all would take. */
    long memoryBytes() {
        return slices.stream().mapToLong(slice -> slice.memoryBytes).sum();
    }

    boolean maySplit() {
        return slices.size() < MOST;
    }

    /** The slice keeps the first part. */
    void split(Slice slice, SliceTree parts) {
        int kept = groupSize + slice.index;
        int last = groupSize + slices.size() - 1;
        tree = tree.graft(kept, parts.renumber(part -> part == 0 ? kept : last + part));
        for (int part = parts.lastOwner(); part > 0; part--) {
            slices.add(new Slice(slices.size()));
        }
        unsorted.addAll(0, slice.empty());
    }
}
