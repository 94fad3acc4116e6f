package org.reachline.platform.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.store.StoreRequest.OfferReply;
import org.reachline.platform.store.StoreRequest.Offered;
import org.reachline.platform.transport.Peer;

/**
 * The values that other nodes have offered to this one as their home, and that it lacks. It knows who holds each, and copies
 * them in the background. Whatever fails or finds no room here is offered again. Thread-safe.
 */
final class IncomingOffers implements AutoCloseable {
    /** They take some 50 MB of heap. */
    private static final int MOST_OFFERS = 200_000;

    private static final int COPYING_THREADS = 4;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final StoreNodes nodes;
    private final FolderStore local;
    private final Cache<String, Peer> holders = CacheBuilder.newBuilder()
            .maximumSize(MOST_OFFERS)
            .expireAfterWrite(OutgoingOffers.FULL_ROUND.multipliedBy(2))
            .build();
    private final Set<String> queued = ConcurrentHashMap.newKeySet();
    private final ExecutorService copiers = ThreadPools.queueing("store-copy-", COPYING_THREADS);

    IncomingOffers(StoreNodes nodes, FolderStore local) {
        this.nodes = nodes;
        this.local = local;
    }

    /** Returns a node that has offered a value that is not here yet. */
    @Nullable
    Peer holderOf(byte[] key) {
        return holders.getIfPresent(EntryNames.of(key));
    }

    /** It declines what is older than values that it has evicted, or two full disks would pass those back and forth. */
    OfferReply take(StoreRequest.Offer offer) {
        List<String> held = new ArrayList<>();
        List<String> wanted = new ArrayList<>();
        for (Offered value : offer.values()) {
            if (local.holds(value.name())) {
                held.add(value.name());
            } else if (local.wouldKeep(value)) {
                wanted.add(value.name());
                holders.put(value.name(), offer.holder());
                if (offer.copy() && queued.size() < MOST_OFFERS && queued.add(value.name())) {
                    copiers.execute(() -> copy(value));
                }
            }
        }
        return new OfferReply(held, wanted, local.isFailing());
    }

    private void copy(Offered value) {
        try {
            Peer holder = holders.getIfPresent(value.name());
            if (holder != null && !nodes.isSilent(holder)) {
                StoreNodes.await(nodes.ask(
                                holder, new StoreRequest.Fetch(value.name()), StoreRequest.Reply.class, TIMEOUT))
                        .map(StoreRequest.Reply::value)
                        .filter(entry -> local.adopt(value, entry))
                        .ifPresent(_ -> holders.invalidate(value.name()));
            }
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
        } finally {
            queued.remove(value.name());
        }
    }

    @Override
    public void close() {
        copiers.shutdownNow();
        copiers.close();
    }
}
