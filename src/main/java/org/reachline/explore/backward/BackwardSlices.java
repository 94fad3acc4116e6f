package org.reachline.explore.backward;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.SetOrder;
import org.reachline.explore.shard.SliceTree;
import org.reachline.explore.shard.StoredSlices;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.MovePreimages;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;

/**
 * The counted shards of a worker whose states are on disk. Each of its slices is a {@link SetOwner}, and they work one at a time. Used by
 * the worker's thread.
 *
 * <p>In its <i>turn</i>, a slice takes its new orders and its letters, and does all that it can. It loads only the {@link Columns} that
 * it then reads. Those of the others are swapped out when memory is short.
 */
public final class BackwardSlices extends CountedShards {
    // A turn begins with this part of the memory free, and goes on with this, as far as swapping can see to that.
    private static final int MEMORY_PER_ROOM_TO_BEGIN = 2;
    private static final int MEMORY_PER_ROOM_TO_GO_ON = 4;

    /** Swapping waits until it would add this part to the room. */
    private static final int ROOM_PER_GAIN = 3;

    /** The smallest columns, such as the bits of most sets, may keep this part of the memory between them. */
    private static final int MEMORY_PER_KEPT_BYTE = 16;

    /** What has been worked out for the clocks of all slices may keep this part, and no more than is free. */
    private static final int MEMORY_PER_PLAN_BYTE = 4;

    private final StoredSlices stored;
    private final Loader loader;
    private final WorkLimits portions;
    private final LabelledSets sets;
    private final MovePreimages preimages;
    private final MoveLabels labels;
    private final Moves moves;
    private final SlicePost post;
    private final List<Member> members = new ArrayList<>();

    /** The members that have worked since they were last swapped out. No other names a set, and there may be thousands. */
    private final Set<Member> inMemory = new LinkedHashSet<>();

    /** The lists of orders that some slice has yet to take. A search for a path may end before all have begun it. */
    private final List<List<SetOrder>> orders = new ArrayList<>();

    private int loadedSlices;
    private int turn;

    /** What it held when all slices were last swapped out. */
    private long unswappableBytes;

    /** The slice at work does not freeze its own sets until more than this is held. */
    private long freezingAtBytes;

    /**
     * The tables through which the slices of the count pass, one at a time.
     *
     * @param load fills their store with the markings of some batches
     */
    public record Loader(
            MemoryShards tables,
            SetGraph graph,
            MarkingStore store,
            MemoryAccount memory,
            Consumer<List<byte[]>> load) {}

    private static final class Member {
        final int slice;
        final Columns columns;
        final SetOwner owner;
        int ordersTaken;

        Member(int slice, Columns columns, SetOwner owner) {
            this.slice = slice;
            this.columns = columns;
            this.owner = owner;
        }
    }

    /** Closing it closes the loader's tables. */
    public BackwardSlices(StoredSlices stored, Loader loader, OwnerFinder finder, WorkLimits portions) {
        super(stored.counted(), stored.files());
        this.stored = stored;
        this.loader = loader;
        this.portions = portions;
        sets = loader.graph().sets();
        preimages = loader.graph().newPreimages();
        labels = new MoveLabels(loader.graph(), preimages, loader.memory());
        moves = loader.graph().newMoves();
        post = new SlicePost(stored, finder, loader.graph(), portions.batchBytes(), loader.memory());
    }

    @Override
    public void obey(List<SetOrder> next) {
        post.clear();
        if (members.stream().noneMatch(this::hasOrders)) {
            orders.clear();
            members.forEach(member -> member.ordersTaken = 0);
        }
        orders.add(next);
    }

    @Override
    public boolean expand() {
        if (loadedSlices < stored.slices().size()) {
            load(loadedSlices++);
            return true;
        }
        if (post.sortSome()) {
            return true;
        }
        long work = 0;
        while (work < portions.work() && findTurn()) {
            work += 1 + advance(members.get(turn));
        }
        return work > 0;
    }

    /** Makes members of the pieces of one slice of the count. The loader's collections know of no columns, so none stays in memory. */
    private void load(int slice) {
        StoredSlices.Content content = stored.slices().get(slice);
        MarkingStore store = loader.store();
        loader.load().accept(Lists.transform(content.batches(), stored.files()::take));
        SliceTree pieces = content.pieces() == 1
                ? SliceTree.of(0)
                : loader.tables().sampleBits(true).divide(content.pieces());
        int[] numbers = post.divide(slice, pieces);
        double share = 1.0 / stored.owners() / stored.slices().size() / numbers.length;
        for (int number : numbers) {
            Columns columns = new Columns(sets.store(), loader.memory(), stored.files());
            OwnMarkings own = new OwnMarkings(
                    loader.graph().codec(),
                    store,
                    groupsOf(store).toArray(),
                    (markings, at) -> numbers[pieces.ownerOf(markings, at)] == number,
                    columns);
            MarkingGraph markings = new MarkingGraph(own, columns);
            GraphPass.Ground ground =
                    new GraphPass.Ground(loader.graph(), markings, preimages, labels, moves, share, false, columns);
            BackwardMail mail = new BackwardMail(markings, post::addressOf, post.addressOf(number), post);
            members.add(new Member(number, columns, new SetOwner(ground, mail)));
            columns.swapOut(0);
        }
        store.freeTables();
        sets.forgetPlans();
        collect();
    }

    /** Leaves the turn with a slice that has something to do, and returns false if none has. */
    private boolean findTurn() {
        if (isBusy(members.get(turn))) {
            return true;
        }
        for (int step = 1; step < members.size(); step++) {
            if (isBusy(members.get((turn + step) % members.size()))) {
                turn = (turn + step) % members.size();
                freezingAtBytes = 0;
                makeRoom(MEMORY_PER_ROOM_TO_BEGIN, _ -> true);
                return true;
            }
        }
        return false;
    }

    private boolean isBusy(Member member) {
        return hasOrders(member) || post.hasMailFor(member.slice) || member.owner.hasWork();
    }

    private boolean hasOrders(Member member) {
        return member.ordersTaken < orders.size();
    }

    /** Does a part of a turn, and returns the work. */
    private long advance(Member member) {
        if (hasOrders(member)) {
            makeRoom(MEMORY_PER_ROOM_TO_BEGIN, _ -> true);
            inMemory.add(member);
            member.owner.obey(orders.get(member.ordersTaken++));
            return 0;
        }
        makeRoomFor(member);
        inMemory.add(member);
        long work = portions.work();
        if (post.hasMailFor(member.slice)) {
            post.deliver(member.slice, member.owner::receive);
        } else {
            work = member.owner.work(work);
        }
        if (!member.owner.hasWork()) {
            post.flush();
        }
        return work;
    }

    /** Once the others have left, the slice freezes its own sets. It does so again only after it has made a good deal more. */
    private void makeRoomFor(Member member) {
        makeRoom(MEMORY_PER_ROOM_TO_GO_ON, other -> other.slice != member.slice);
        if (!hasRoom(MEMORY_PER_ROOM_TO_GO_ON) && loader.memory().heldBytes() > freezingAtBytes) {
            post.flush();
            long frozenBytes = member.columns.freeze();
            collect();
            freezingAtBytes =
                    loader.memory().heldBytes() + frozenBytes + stored.memoryBytes() / (2 * MEMORY_PER_ROOM_TO_GO_ON);
        } else if (member.owner.wantsCollection()) {
            collect();
        }
    }

    /** Swaps some slices out, unless a part of the memory is free, or that would add little to the room. */
    private void makeRoom(int memoryPerRoom, Predicate<Member> mayLeave) {
        if (hasRoom(memoryPerRoom) || loader.memory().heldBytes() - unswappableBytes < roomBytes() / ROOM_PER_GAIN) {
            return;
        }
        boolean anySets = false;
        for (Member member : List.copyOf(inMemory)) {
            if (mayLeave.test(member)) {
                inMemory.remove(member);
                anySets |= member.columns.swapOut(stored.memoryBytes() / MEMORY_PER_KEPT_BYTE / members.size());
            }
        }
        if (anySets) {
            collect();
        }
        if (!hasRoom(memoryPerRoom)
                && sets.planBytes() > Math.min(roomBytes(), stored.memoryBytes() / MEMORY_PER_PLAN_BYTE)) {
            sets.forgetPlans();
        }
        if (inMemory.isEmpty()) {
            unswappableBytes = loader.memory().heldBytes();
        }
    }

    private boolean hasRoom(int memoryPerRoom) {
        return roomBytes() >= stored.memoryBytes() / memoryPerRoom;
    }

    private long roomBytes() {
        MemoryAccount memory = loader.memory();
        return Math.min(memory.roomBytes(), stored.memoryBytes() - memory.heldBytes());
    }

    private void collect() {
        preimages.forgetSets();
        sets.collect(keep -> {
            inMemory.forEach(member -> member.columns.update(keep));
            post.update(keep);
        });
    }

    @Override
    public void absorb(byte[] batch) {
        post.absorb(batch);
    }

    @Override
    public List<SetOrder.Answer> takeAnswers() {
        return members.stream()
                .flatMap(member -> member.owner.takeAnswers().stream())
                .toList();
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
    public void drain(Outlet outlet) {
        post.drain(outlet);
    }

    /** A batch counts as one, and so does a slice that has yet to be loaded or to take its orders. */
    @Override
    public long pendingMarkings() {
        return stored.slices().size()
                - loadedSlices
                + post.waiting()
                + members.stream()
                        .mapToLong(member -> hasOrders(member) ? 1 : member.owner.pendingCount())
                        .sum();
    }

    @Override
    public long memoryBytes() {
        return loader.tables().memoryBytes();
    }

    @Override
    public void close() {

        loader.tables().close();
        super.close();
    }
}
