package org.reachline.catalog.leftover;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges the leftovers that are offered during one lead, one after another. For one thread. */
final class LeftoverCollector {
    private static final Logger LOG = LoggerFactory.getLogger(LeftoverCollector.class);
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration RETRY_AFTER = Duration.ofSeconds(10);
    private static final Duration REOPEN_TIMEOUT = Duration.ofSeconds(2);

    private final Transport transport;
    private final LeftoverOffers offers;
    private final LeftoverMerger merger;
    private final CompletableFuture<?> leadEnded;
    private final Cache<String, Leftover> lately =
            CacheBuilder.newBuilder().expireAfterWrite(RETRY_AFTER).build();

    /** The handles of the copies that this lead has merged whole. */
    private final Set<String> released = new HashSet<>();

    LeftoverCollector(
            Transport transport, LeftoverOffers offers, LeftoverMerger merger, CompletableFuture<?> leadEnded) {
        this.transport = transport;
        this.offers = offers;
        this.merger = merger;
        this.leadEnded = leadEnded;
    }

    /**
     * Is quick, since the leader serves only afterwards. It skims the copies, and so releases no large one. It leaves out those that
     * are stuck, so that one bad disk does not hold up every new leader.
     */
    void mergeWaiting() {
        mergeAll(Set.of(Leftover.State.WAITING), true);
    }

    void mergeUntilLeadEnds() {
        while (stillLeadsAfterPause()) {
            mergeAll(Set.of(Leftover.State.WAITING, Leftover.State.STUCK), false);
        }
    }

    private void mergeAll(Set<Leftover.State> states, boolean skims) {
        for (LeftoverCall.Offer offer : offers.all()) {
            for (Leftover leftover : withReceiptsChecked(offer).leftovers()) {
                if (states.contains(leftover.state())
                        && lately.getIfPresent(leftover.handle()) == null
                        && !leadEnded.isDone()) {
                    merge(offer.holder(), leftover, skims).ifPresent(outcome -> {
                        tell(offer.holder(), outcome);
                        lately.put(leftover.handle(), leftover);
                    });
                }
            }
        }
    }

    /** Has a holder reopen the copies that were merged into another history than this catalog's, and returns its offer after that. */
    private LeftoverCall.Offer withReceiptsChecked(LeftoverCall.Offer offer) {
        LeftoverCall.Offer latest = offer;
        for (Leftover leftover : offer.leftovers()) {
            String handle = leftover.handle();
            try {
                if (leftover.state() != Leftover.State.MERGED
                        || leadEnded.isDone()
                        || merger.receipts().has(handle)) {
                    continue;
                }
                if (released.contains(handle)) {
                    merger.receipts().add(handle);
                } else if (lately.asMap().putIfAbsent(handle, leftover) == null) {
                    latest = new LeftoverCall.Reopen(handle).call(transport, offer.holder(), REOPEN_TIMEOUT);
                    offers.note(latest);
                }
            } catch (IOException | RuntimeException e) {
                LOG.debug("Could not check whether {} of {} is merged", leftover.folder(), leftover.node(), e);
                Defects.note("the check of " + leftover.folder(), e);
            }
        }
        return latest;
    }

    /** Returns what the holder is to be told. */
    private Optional<LeftoverCall<LeftoverCall.Offer>> merge(Peer holder, Leftover leftover, boolean skims) {
        String handle = leftover.handle();
        PagedTable remote = new RemotePagedTable(
                transport,
                holder,
                (prefix, after) -> new LeftoverCall.ListKeys(handle, prefix, after),
                keys -> new LeftoverCall.ReadValues(handle, keys));
        try {
            if (!leftover.own() && !merger.recognizes(remote)) {
                return Optional.of(new LeftoverCall.Retain(
                        handle,
                        Leftover.State.FOREIGN,
                        "it may be another cluster's, since it shares no secret and no job with this one. To merge it, run 'reachline catalog accept %s %s'"
                                .formatted(leftover.node(), leftover.folder())));
            }
            if (leftover.state() == Leftover.State.WAITING) {
                LOG.info("Merging the copy of the catalog that {} has in {}", leftover.node(), leftover.folder());
            }
            SkimmedTable skimmed = new SkimmedTable(remote);
            Optional<String> obstacle = merger.merge(skims ? skimmed : remote);
            if (!skimmed.wasExact()) {
                return Optional.empty();
            }
            if (obstacle.isPresent()) {
                return Optional.of(new LeftoverCall.Retain(handle, Leftover.State.KEPT, obstacle.get()));
            }
            released.add(handle);
            return Optional.of(new LeftoverCall.Release(handle));
        } catch (IOException | RuntimeException e) {
            // A lead that ends fails the merge too. The copy then still waits, and the next leader starts with it.
            if (stillLeadsAfterPause()) {
                Defects.note("the merge of " + leftover.folder(), e);
                String cause = requireNonNullElse(e.getMessage(), e.toString());
                if (!cause.equals(leftover.cause())) {
                    LOG.warn("Could not merge {} of {}: {}", leftover.folder(), leftover.node(), cause);
                }
                return Optional.of(new LeftoverCall.Retain(handle, Leftover.State.STUCK, cause));
            }
            return Optional.empty();
        }
    }

    /** A holder that does not hear this offers the copy again. */
    private void tell(Peer holder, LeftoverCall<LeftoverCall.Offer> outcome) {
        var _ = outcome.send(transport, holder, RETRY_AFTER).thenAccept(offers::note);
    }

    private boolean stillLeadsAfterPause() {
        Uninterruptibles.sleepUninterruptibly(POLL);
        return !leadEnded.isDone();
    }
}
