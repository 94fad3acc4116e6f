package org.reachline.catalog.leftover;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/** The latest offer of each holder that this node has heard lately. Thread-safe. */
final class LeftoverOffers {
    static final Duration PERIOD = Duration.ofSeconds(1);

    private final Cache<Peer, LeftoverCall.Offer> offers =
            CacheBuilder.newBuilder().expireAfterWrite(PERIOD.multipliedBy(5)).build();

    private final Predicate<String> isWanted;

    /** Ignores the offers from catalogs whose ids are not wanted. */
    LeftoverOffers(Predicate<String> isWanted) {
        this.isWanted = isWanted;
    }

    void note(LeftoverCall.Offer offer) {
        if (isWanted.test(offer.catalogId())) {
            offers.put(offer.holder(), offer);
        }
    }

    /** Asks nodes for their offers, and waits until each has answered or failed. */
    void gather(Transport transport, Collection<Peer> nodes, Function<Peer, Duration> timeout) {
        CompletableFuture.allOf(nodes.stream()
                        .map(node -> new LeftoverCall.AskForOffer()
                                .send(transport, node, timeout.apply(node))
                                .thenAccept(this::note)
                                .exceptionally(_ -> null))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    List<LeftoverCall.Offer> all() {
        // The cache's own stream fails if an offer comes or goes meanwhile.
        return Streams.stream(offers.asMap().values().iterator())
                .sorted(Comparator.comparing(offer -> offer.holder().name()))
                .toList();
    }

    /** Lists the holders that are about to have another leftover. */
    List<Peer> withMore() {
        return all().stream()
                .filter(LeftoverCall.Offer::more)
                .map(LeftoverCall.Offer::holder)
                .toList();
    }

    List<Leftover> leftovers() {
        return all().stream().flatMap(offer -> offer.leftovers().stream()).toList();
    }
}
