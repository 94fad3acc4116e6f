package org.reachline.explore.backward;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.explore.shard.BatchStore;
import org.reachline.explore.shard.SetOrder;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.SetGraph;

/**
 * The counted shards of a worker that owns all, and has a team of threads. It divides the markings between as many {@link SetOwner}s.
 * Those keep in step by rounds, as separate workers do, but share their diagram nodes. Used by the worker's thread.
 */
public final class BackwardTeam extends CountedShards {
    /** With its copies and letters, a marking may take so many ints for each of its words, and for four more. */
    private static final int INTS_PER_WORD = 16;
    /** A member's turn is at most so many portions, and a call does turns until one member could have done as much. */
    private static final int PORTIONS_PER_TURN = 16;
    /** To wake the helpers costs about as much as this part of a portion, so less work is done without them. */
    private static final int WAKINGS_PER_PORTION = 8;

    private final LabelledSets sets;
    private final WorkLimits portions;
    private final SetOwner[] members;
    private final List<TeamPost> posts;
    private final long[] done;
    private int threads = 1;

    /** It takes over the markings of the counted shards, and leaves their store empty. There is a graph for each thread of their crew. */
    public BackwardTeam(
            Shards counted,
            SpillFiles spillFiles,
            List<SetGraph> graphs,
            MarkingStore store,
            MemoryAccount memory,
            WorkLimits portions) {
        super(counted, new BatchStore(spillFiles, _ -> {}));
        this.portions = portions;
        sets = graphs.getFirst().sets();
        members = new SetOwner[graphs.size()];
        posts = Stream.generate(() -> new TeamPost(graphs.size(), new Columns(sets.store(), memory, files)))
                .limit(graphs.size())
                .toList();
        done = new long[members.length];
        short[] owners = deal(store, members.length);
        sets.crew().run(member -> {
            int[] groups = groupsOf(store)
                    .filter(group -> owners[group * ShardFunction.SHARDS_PER_GROUP] == member)
                    .toArray();
            Columns columns = new Columns(graphs.get(member).sets().store(), memory, files);
            OwnMarkings own =
                    new OwnMarkings(graphs.get(member).codec(), store, groups, OwnMarkings.Filter.ALL, columns);
            GraphPass.Ground ground =
                    GraphPass.Ground.of(graphs.get(member), own, (double) own.count / store.size(), columns);
            members[member] = new SetOwner(
                    ground,
                    new BackwardMail(ground.markings(), (_, shard) -> owners[shard], member, posts.get(member)));
        });
        store.freeTables();
    }

    /** Whether the memory surely allows for a team. One owner needs a third of it. */
    public static boolean hasRoom(SetGraph graph, MarkingStore store, MemoryAccount memory) {
        return store.size() * (graph.codec().words() + 4) * INTS_PER_WORD * Integer.BYTES < memory.roomBytes();
    }

    /** Gives each group, the largest first, to the member that has the fewest markings. */
    private static short[] deal(MarkingStore store, int members) {
        short[] owners = new short[ShardMap.SHARDS];
        long[] loads = new long[members];
        groupsOf(store)
                .boxed()
                .sorted(Comparator.comparingLong(group -> -store.sizeOf(group)))
                .forEachOrdered(group -> {
                    int member = Longs.indexOf(loads, Longs.min(loads));
                    loads[member] += store.sizeOf(group);
                    Arrays.fill(
                            owners,
                            group * ShardFunction.SHARDS_PER_GROUP,
                            (group + 1) * ShardFunction.SHARDS_PER_GROUP,
                            (short) member);
                });
        return owners;
    }

    @Override
    public void useThreads(int wanted) {
        threads = wanted;
    }

    /** A search for a path may have left letters, which are dropped. */
    @Override
    public void obey(List<SetOrder> orders) {
        posts.forEach(TeamPost::clear);
        Arrays.stream(members).forEach(member -> member.obey(orders));
    }

    @Override
    public boolean expand() {
        boolean any = pendingMarkings() > 0;
        long most = (long) PORTIONS_PER_TURN * portions.work();
        for (long work = 0; work < most && pendingMarkings() > 0; work += 1 + Longs.max(done)) {
            if (Arrays.stream(members).anyMatch(SetOwner::wantsCollection)) {
                sets.collect((ClockSets.DividedRoots) (keep, member, _) -> {
                    members[member].update(keep);
                    posts.get(member).update(keep);
                });
            }
            boolean begins = Arrays.stream(members).noneMatch(SetOwner::hasWork);
            if (begins) {
                posts.forEach(TeamPost::seal);
            }
            long little = Math.ceilDiv(portions.work(), WAKINGS_PER_PORTION);
            if (Arrays.stream(done).sum() < little) {
                takeTurns(0, 1, begins, little);
            } else {
                sets.crew().run(thread -> takeTurns(thread < threads ? thread : members.length, threads, begins, most));
            }
        }
        return any;
    }

    /** Lets every so many of the members work, from one on. */
    private void takeTurns(int first, int step, boolean beginsRound, long most) {
        for (int member = first; member < members.length; member += step) {
            if (beginsRound) {
                for (TeamPost post : posts) {
                    post.deliver(member, members[member]::receive);
                }
                members[member].beginRound();
            }
            done[member] = members[member].work(most);
        }
    }

    @Override
    public long pendingMarkings() {
        long pending = 0;
        for (int member = 0; member < members.length; member++) {
            pending += members[member].pendingCount() + posts.get(member).size();
        }
        return pending;
    }

    @Override
    public List<SetOrder.Answer> takeAnswers() {
        return Arrays.stream(members)
                .flatMap(member -> member.takeAnswers().stream())
                .toList();
    }

    @Override
    public void absorb(byte[] batch) {
        throw new IllegalStateException("it owns all shards");
    }

    @Override
    public boolean hasOutgoing() {
        return false;
    }

    @Override
    public boolean outgoingIsLarge() {
        return false;
    }

    @Override
    public void drain(Outlet outlet) {}
}
