package org.reachline.explore.worker;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.Batch;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.StageEnd;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.ShardExchange;

/**
 * One worker's batches during one epoch: those that wait to be taken in, to leave, or to be passed on. Used by that
 * worker's thread.
 *
 * <p>A message between machines costs far more than its bytes. So batches take a few {@link Hops}, and those that share
 * the next one leave together: in a stage of {@link RoundKeeper}, or else in bursts, by its {@link Pacing}.
 */
final class BatchExchange implements ShardExchange.Outlet {
    private static final int FULL_BUNDLE_BYTES = 4 << 20;

    /** Outside rounds a batch of this size goes straight to its owner, since its bytes then cost more than a message. */
    private static final int LARGE_BATCH_BYTES = 32 << 10;

    /** Each link costs a message in every round, and each stage a wait. See {@code journal/spreading-sets.md}. */
    private static final int LARGEST_RADIX_IN_ROUNDS = 6;

    final Hops hops;

    private final Pacing pacing;
    private final Compression compression = new Compression();
    private final SearchSession session;
    private final ShardExchange shards;
    private final int epoch;
    private final List<SearchParty> owners;
    private final int self;

    /** By the index that batches name: the position among the owners, or {@link Batch#NO_OWNER}. The two differ only in a flush. */
    private final int[] positions;

    private final boolean keepsOrder;
    private final BiConsumer<SearchParty, SearchMessage> network;
    private final BatchLinks links;
    private final Map<Integer, List<Batch>> byNextHop = new TreeMap<>();
    private long sentBytes;
    private long receivedBytes;
    private long creditBytes;
    private boolean inBurst;
    private boolean loading;

    /** {@code indexes} has the index by which the links name each of the owners. */
    BatchExchange(
            SearchSession session,
            ShardExchange shards,
            int epoch,
            List<SearchParty> owners,
            int[] indexes,
            BatchLinks links,
            boolean inRounds,
            boolean keepsOrder,
            BiConsumer<SearchParty, SearchMessage> network) {
        this.session = session;
        this.shards = shards;
        this.links = links;
        self = links.self;
        positions = new int[links.owners()];
        Arrays.fill(positions, Batch.NO_OWNER);
        for (int position = 0; position < indexes.length; position++) {
            positions[indexes[position]] = position;
        }
        this.keepsOrder = keepsOrder;
        this.network = network;
        this.epoch = epoch;
        this.owners = owners;
        int radix = Math.min(
                session.environment().limits().mostDirectOwners(),
                inRounds ? LARGEST_RADIX_IN_ROUNDS : Integer.MAX_VALUE);
        boolean direct = self == Batch.NO_OWNER || owners.stream().allMatch(session::isLocal);
        hops = new Hops(owners.size(), self == Batch.NO_OWNER ? self : positions[self], direct ? owners.size() : radix);

        creditBytes = session.environment().limits().creditBytes();
        pacing = new Pacing(session);
    }

    int epoch() {
        return epoch;
    }

    List<SearchParty> owners() {
        return owners;
    }

    /** Returns what was sent since the last call. */
    long takeSentBytes() {
        long taken = sentBytes;
        sentBytes = 0;
        return taken;
    }

    long takeReceivedBytes() {
        long taken = receivedBytes;
        receivedBytes = 0;
        return taken;
    }

    /** Owners that load a checkpoint pass nearly all of it on, so they too {@link #recyclesCredit recycle their credit}. */
    void noteLoading(boolean isLoading) {
        loading = isLoading;
    }

    void grant(long bytes) {
        creditBytes = recyclesCredit() ? Math.max(creditBytes, bytes) : bytes;
    }

    void accept(List<Batch> batches) {
        batches.forEach(this::route);
    }

    /** Sends the last so many batches to each owner again. Those that have arrived before will be dropped there. */
    void resend(int count) {
        for (Batch batch : links.lastToEach(count)) {
            if (positions[batch.owner()] != Batch.NO_OWNER) {
                sentBytes += batch.content().length;
                route(batch);
            }
        }
    }

    /** Gives the shards one waiting batch, and returns false if there is none. */
    boolean deliver() {
        Batch batch = links.inbox.poll();
        if (batch != null) {
            shards.absorb(Compression.statesOf(batch));
            receivedBytes += batch.content().length;
            if (recyclesCredit()) {
                creditBytes =
                        Math.min(session.environment().limits().creditBytes(), creditBytes + batch.content().length);
            }
        }
        return batch != null;
    }

    /** Turns some outgoing states into batches, and returns false if there are none or the credit is spent. */
    boolean pack() {
        boolean possible = canPack();
        if (possible) {
            shards.drain(this);
        }
        return possible;
    }

    /** Sends a burst if one is due, and returns the nanoseconds until the next is. */
    long sendIfDue(boolean busy, boolean urgent) {
        boolean own = canPack();
        if (!own && byNextHop.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long waitNanos = pacing.waitNanos(busy);
        if (waitNanos > 0 && !urgent && !(own && shards.outgoingIsLarge())) {
            return waitNanos;
        }
        inBurst = true;
        pack();
        inBurst = false;
        byNextHop.forEach((hop, batches) -> send(owners.get(hop), 0, batches, null));
        pacing.recordBurst(Iterables.transform(byNextHop.keySet(), owners::get));
        byNextHop.clear();
        return 0;
    }

    /** Sends what waits for some hops, and tells each of them that a stage has ended. */
    void endStage(int[] targets, int round, StageEnd end) {
        for (int hop : targets) {
            send(owners.get(hop), round, Objects.requireNonNullElse(byNextHop.remove(hop), List.of()), end);
        }
    }

    @Override
    public void send(int owner, byte[] states) {
        int position = positions[owner];
        boolean plain =
                position == Batch.NO_OWNER || session.sharesMachine(owners.get(position)) || !shards.hasLooseBatches();
        // A batch for an owner that is missing still gets its number, since that owner may yet come back.
        Batch batch = links.address(plain ? Compression.plain(states) : compression.ifWorthwhile(states), owner);
        if (position == Batch.NO_OWNER) {
            return;
        }
        sentBytes += batch.content().length;
        creditBytes -= batch.content().length;
        if (inBurst && batch.content().length >= LARGE_BATCH_BYTES && owner != self && nextHop(owner) != position) {
            send(owners.get(position), 0, List.of(batch), null);
        } else {
            route(batch);
        }
    }

    /** The tables of spilled owners come and go, so those cannot. */
    @Override
    public boolean keepsOrder() {
        return keepsOrder;
    }

    /**
     * Searches backwards answer one batch with the next, and should not wait for a poll each time. So they keep the credit that is left, and
     * may send as much as they take in, which adds nothing to what is in flight.
     */
    private boolean recyclesCredit() {
        return loading || shards instanceof BackwardShards;
    }

    private boolean canPack() {
        return creditBytes > 0 && shards.hasOutgoing();
    }

    private void route(Batch batch) {
        if (batch.owner() == self) {
            receivedBytes += links.inbox.add(batch) ? 0 : batch.content().length;
        } else {
            byNextHop
                    .computeIfAbsent(nextHop(batch.owner()), _ -> new ArrayList<>())
                    .add(batch);
        }
    }

    private int nextHop(int owner) {
        return self == Batch.NO_OWNER ? owner : hops.nextHop(positions[owner]);
    }

    private void send(SearchParty hop, int round, List<Batch> batches, @Nullable StageEnd stageEnd) {
        long bytes = 0;
        int from = 0;
        for (int end = 1; end < batches.size(); end++) {
            bytes += batches.get(end - 1).content().length;
            if (bytes >= FULL_BUNDLE_BYTES) {
                network.accept(hop, new SearchMessage.Bundle(epoch, round, batches.subList(from, end), null));
                from = end;
                bytes = 0;
            }
        }
        network.accept(hop, new SearchMessage.Bundle(epoch, round, batches.subList(from, batches.size()), stageEnd));
    }
}
