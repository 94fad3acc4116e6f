package org.reachline.explore.backward;

import java.util.List;
import java.util.stream.IntStream;
import org.reachline.explore.shard.BatchStore;
import org.reachline.explore.shard.SetOrder;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.SetGraph;

/** The counted shards of a worker with one thread: a {@link SetOwner}, whose letters travel in batches. */
public final class BackwardClockSets extends CountedShards {
    private final LabelledSets sets;
    private final WorkLimits portions;
    private final BatchPost post;
    private final SetOwner owner;
    private final MarkingStore store;
    private final OwnMarkings own;

    /** Has all that it holds beside the sets. */
    private final MemoryAccount memory;

    /** It takes over the markings of the counted shards, and leaves their store empty. The account is for it alone, and is closed with those shards. */
    public BackwardClockSets(
            Shards counted,
            SpillFiles spillFiles,
            SetGraph graph,
            MarkingStore store,
            MemoryAccount memory,
            ShardMap map,
            OwnerFinder finder,
            int self,
            WorkLimits portions) {
        super(counted, new BatchStore(spillFiles, _ -> {}));
        this.portions = portions;
        this.store = store;
        this.memory = memory;
        sets = graph.sets();
        Columns columns = new Columns(sets.store(), memory, files);
        own = new OwnMarkings(graph.codec(), store, groupsOf(store).toArray(), OwnMarkings.Filter.ALL, columns);
        store.freeTables();
        short[] owners = map.owners();
        long shards = IntStream.range(0, owners.length)
                .filter(shard -> owners[shard] == self)
                .count();
        GraphPass.Ground ground = GraphPass.Ground.of(graph, own, (double) shards / owners.length, columns);
        post = new BatchPost(sets, self, portions.batchBytes(), memory);
        owner = new SetOwner(ground, new BackwardMail(ground.markings(), finder, self, post));
    }

    @Override
    public void obey(List<SetOrder> orders) {
        owner.obey(orders);
    }

    @Override
    public boolean expand() {
        boolean any = owner.hasWork();
        collectIfDue();
        owner.work(portions.work());
        return any;
    }

    @Override
    public void beginRound(boolean admit) {
        owner.beginRound();
    }

    @Override
    public void absorb(byte[] batch) {
        collectIfDue();
        post.absorb(batch, owner::receive);
    }

    private void collectIfDue() {
        if (owner.wantsCollection()) {
            sets.collect(keep -> {
                owner.update(keep);
                post.update(keep);
            });
        }
    }

    @Override
    public List<SetOrder.Answer> takeAnswers() {
        return owner.takeAnswers();
    }

    @Override
    public boolean hasOutgoing() {
        return !post.outbox().isEmpty();
    }

    @Override
    public boolean outgoingIsLarge() {
        return post.outbox().isLarge();
    }

    @Override
    public void drain(Outlet outlet) {
        post.outbox().drain(outlet);
    }

    @Override
    public long pendingMarkings() {
        return owner.pendingCount();
    }

    @Override
    public long memoryBytes() {
        return super.memoryBytes() + memory.heldBytes();
    }

    @Override
    public boolean turnForward() {
        own.putBack(store);
        memory.close();
        files.close();
        return true;
    }
}
