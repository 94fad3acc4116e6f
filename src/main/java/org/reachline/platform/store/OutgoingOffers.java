package org.reachline.platform.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.reachline.platform.store.StoreRequest.OfferReply;
import org.reachline.platform.store.StoreRequest.Offered;
import org.reachline.platform.transport.Peer;

/**
 * Offers the values on this node's disk to their homes, which take those that they lack. So values follow a change of nodes,
 * and one that has lost a copy gets it again. One thread uses it.
 *
 * <p>Offers go out as soon as the nodes change, which lets a new home send readers here. Values are copied only once the nodes have
 * stayed the same for a while, so that a quick restart moves nothing. No copy is ever deleted here: one that both homes
 * hold is only the first to go when room is needed.
 */
final class OutgoingOffers {
    /** Nodes that stay the same for this long are worth copying values to. */
    static final Duration QUIET = Duration.ofSeconds(6);

    /** All values are offered this often, which mends the losses that no change of nodes has shown. */
    static final Duration FULL_ROUND = Duration.ofMinutes(10);

    private static final Duration FIRST_RETRY = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int VALUES_AT_ONCE = 4096;

    private final StoreNodes nodes;
    private final FolderStore local;
    private final Ticker clock;
    private StoreLayout layout = new StoreLayout(List.of());

    /** All values but the {@link #unsettled} have been offered to their homes in this one. */
    private StoreLayout settled = layout;

    private Set<String> unsettled = Set.of();
    private long changedNanos;
    private long fullRoundNanos;
    private long dueNanos;
    private long retryNanos;

    OutgoingOffers(StoreNodes nodes, FolderStore local, Ticker clock) {
        this.nodes = nodes;
        this.local = local;
        this.clock = clock;
        fullRoundNanos = clock.read();
        dueNanos = fullRoundNanos + FULL_ROUND.toNanos();
    }

    /** Makes a round of offers if one is due. Blocks meanwhile. */
    void advance() throws InterruptedException {
        long now = clock.read();
        StoreLayout latest = nodes.layout();
        if (!latest.equals(layout)) {
            layout = latest;
            changedNanos = now;
            retryNanos = FIRST_RETRY.toNanos();
        } else if (now - dueNanos < 0) {
            return;
        }
        boolean quiet = now - changedNanos >= QUIET.toNanos();
        boolean full = now - fullRoundNanos >= FULL_ROUND.toNanos();
        if (full) {
            fullRoundNanos = now;
            retryNanos = FIRST_RETRY.toNanos();
        }
        List<Offered> values = local.list().stream()
                .filter(value -> full || mayBeMisplaced(value.name()))
                .toList();
        Set<String> open = offer(values, quiet);
        // Until it is quiet, other nodes may still write by an earlier layout, or the nodes may change back.
        unsettled = quiet ? open : values.stream().map(Offered::name).collect(Collectors.toSet());
        settled = quiet ? layout : settled;
        dueNanos = quiet && open.isEmpty() ? fullRoundNanos + FULL_ROUND.toNanos() : clock.read() + retryNanos;
        retryNanos = Math.min(2 * retryNanos, FULL_ROUND.toNanos());
    }

    private boolean mayBeMisplaced(String name) {
        return unsettled.contains(name) || !settled.homes(name).equals(layout.homes(name));
    }

    /** Returns the names of those that some home may still want. */
    private Set<String> offer(List<Offered> values, boolean copy) throws InterruptedException {
        Set<String> open = new HashSet<>();
        Set<Peer> failing = new HashSet<>();
        for (List<Offered> some : Lists.partition(values, VALUES_AT_ONCE)) {
            int known;
            do {
                known = failing.size();
                offerAtOnce(some, copy, failing, open);
            } while (failing.size() > known);
        }
        return open;
    }

    /** Passes over the nodes that cannot write, as writers and readers do, and adds those that it finds to be so. */
    private void offerAtOnce(List<Offered> values, boolean copy, Set<Peer> failing, Set<String> open)
            throws InterruptedException {
        Map<Peer, List<Offered>> byHome = new HashMap<>();
        for (Offered value : values) {
            for (Peer home : layout.choose(value.name(), failing::contains).holders()) {
                if (!home.name().equals(nodes.self().name())) {
                    byHome.computeIfAbsent(home, _ -> new ArrayList<>()).add(value);
                }
            }
        }
        Map<Peer, CompletableFuture<Optional<OfferReply>>> replies = new HashMap<>();
        byHome.forEach((home, offered) -> replies.put(
                home,
                nodes.isSilent(home)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : nodes.ask(
                                home, new StoreRequest.Offer(nodes.self(), offered, copy), OfferReply.class, TIMEOUT)));
        Multiset<String> heldElsewhere = HashMultiset.create();
        for (Map.Entry<Peer, List<Offered>> offer : byHome.entrySet()) {
            Optional<OfferReply> reply = StoreNodes.await(requireNonNull(replies.get(offer.getKey())));
            if (reply.isEmpty()) {
                offer.getValue().forEach(value -> open.add(value.name()));
            } else if (reply.orElseThrow().failing()) {
                failing.add(offer.getKey());
            } else {
                heldElsewhere.addAll(reply.orElseThrow().held());
                open.addAll(reply.orElseThrow().wanted());
            }
        }
        heldElsewhere.forEachEntry((name, copies) -> {
            if (copy && copies >= StoreLayout.COPIES) {
                local.evictFirst(name);
            }
        });
    }
}
