package org.reachline.platform.store;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.reachline.platform.store.StoreRequest.OfferReply;
import org.reachline.platform.store.StoreRequest.Offered;
import org.reachline.platform.transport.Peer;

/**
 * Sees to it that each value on the disk of a leaving node is also on a node that stays. One thread uses it.
 *
 * <p>One such copy is enough, since {@link OutgoingOffers} makes the second later. So a node that leaves alone copies nothing. The
 * node may be killed at any time, so small values go before the pieces of large ones, and recently used ones first.
 */
final class StoreHandOver {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int VALUES_AT_ONCE = 4096;

    private static final Comparator<Offered> MOST_USEFUL_FIRST = Comparator.<Offered, Boolean>comparing(
                    value -> EntryNames.isPiece(value.name()))
            .thenComparingLong(Offered::unusedMillis);

    private final StoreNodes nodes;
    private final FolderStore local;

    /** The values that no staying node is known to hold, and that one may still take. */
    private final SequencedMap<String, Offered> open = new LinkedHashMap<>();

    /** The nodes that are leaving too, or that cannot write. */
    private final Set<Peer> unfit = new HashSet<>();

    StoreHandOver(StoreNodes nodes, FolderStore local) {
        this.nodes = nodes;
        this.local = local;
        local.list().stream().sorted(MOST_USEFUL_FIRST).forEach(value -> open.put(value.name(), value));
    }

    /** Makes a round of offers, and tells whether nothing more can be handed over. Blocks meanwhile. */
    boolean advance() throws InterruptedException {
        StoreLayout layout = nodes.layout();
        List<Offered> values = open.values().stream().limit(VALUES_AT_ONCE).toList();
        // The first home is asked to copy a value only if neither has it.
        offer(layout, values, StoreLayout.COPIES, false);
        values = values.stream().filter(value -> open.containsKey(value.name())).toList();
        offer(layout, values, 1, true);
        // While this node is in the layout, the leader has yet to name those that take its place. A silent
        // node may only be busy, so it is awaited until the leader gives it up.
        boolean hopeless = !layout.has(nodes.self())
                && values.stream()
                        .allMatch(value -> layout.choose(value.name(), unfit::contains)
                                .holders()
                                .isEmpty());
        return open.isEmpty() || (hopeless && !values.isEmpty());
    }

    private void offer(StoreLayout layout, List<Offered> values, int homesEach, boolean copy)
            throws InterruptedException {
        ListMultimap<Peer, Offered> byHome = ArrayListMultimap.create();
        values.forEach(
                value -> homes(layout, value).stream().limit(homesEach).forEach(home -> byHome.put(home, value)));
        Map<Peer, CompletableFuture<Optional<OfferReply>>> replies = Maps.toMap(
                byHome.keySet(),
                home -> nodes.ask(
                        home, new StoreRequest.Offer(nodes.self(), byHome.get(home), copy), OfferReply.class, TIMEOUT));
        for (Map.Entry<Peer, CompletableFuture<Optional<OfferReply>>> answer : replies.entrySet()) {
            OfferReply reply = StoreNodes.await(answer.getValue()).orElse(null);
            if (reply != null && reply.failing()) {
                unfit.add(answer.getKey());
            } else if (reply != null) {
                Set<String> wanted = Set.copyOf(reply.wanted());
                reply.held().forEach(open::remove);
                // A home that has no room for a value declines it, and a damaged one is deleted when it is fetched.
                byHome.get(answer.getKey()).stream()
                        .map(Offered::name)
                        .filter(name -> copy && (!wanted.contains(name) || !local.holds(name)))
                        .forEach(open::remove);
            }
        }
    }

    private List<Peer> homes(StoreLayout layout, Offered value) {
        return layout.choose(
                        value.name(), peer -> peer.equals(nodes.self()) || unfit.contains(peer) || nodes.isSilent(peer))
                .holders();
    }
}
