package org.reachline.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * The founder's last step before a new generation exists. A member that could not write when the copy was chosen may have
 * served again since. So each is {@linkplain Fences fenced}, and then shows that it holds nothing more than it did.
 *
 * @param first the roster of the new generation
 */
record Handover(Transport transport, CatalogRequest.Restart request, Roster first) {
    private static final int MOST_TRIES = 4;
    private static final Duration PAUSE = Duration.ofMillis(200);

    /** Throws unless the new generation takes nothing from those that can be reached. Blocks for a while. */
    void fenceOldMembers() throws IOException {
        List<Peer> reached = others(request.copies().stream().map(MemberStanding::member));
        // A fence would only interrupt members that have plainly gone on.
        requireNoGain(new CatalogRequest.Look().sendToAll(transport, reached, Census.TIMEOUT));
        CatalogRequest.Fence fence = new CatalogRequest.Fence(transport.self(), first);
        List<Peer> nodes = others(Stream.of(reached, request.successors().members(), request.absent())
                .flatMap(List::stream));
        Set<Peer> fenced = ask(fence, nodes, reached).keySet();
        requireNoGain(ask(new CatalogRequest.Look(), List.copyOf(fenced), reached));
    }

    /** Throws unless the needed nodes reply. One that is busy, or between two runs, may miss a call. */
    private <R> Map<Peer, R> ask(CatalogRequest<R> call, List<Peer> nodes, List<Peer> needed) throws IOException {
        Map<Peer, R> replies = new HashMap<>(call.sendToAll(transport, nodes, Census.TIMEOUT));
        for (int tries = 1; ; tries++) {
            List<Peer> silent =
                    needed.stream().filter(node -> !replies.containsKey(node)).toList();
            if (silent.isEmpty()) {
                return replies;
            }
            if (tries == MOST_TRIES) {
                throw new IOException(("%s no longer told what they hold, and may have gone on. Run this again, "
                                + "or stop them to give up the jobs and results that only they hold")
                        .formatted(silent.stream().map(Peer::name).sorted().toList()));
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE);
            replies.putAll(call.sendToAll(transport, silent, Census.TIMEOUT));
        }
    }

    private void requireNoGain(Map<Peer, CatalogRequest.Look.Reply> replies) throws IOException {
        if (replies.values().stream()
                .map(CatalogRequest.Look.Reply::standing)
                .filter(Objects::nonNull)
                .anyMatch(this::hasGained)) {
            throw new IOException(LocalCopyManager.OVERTAKEN);
        }
    }

    private boolean hasGained(MemberStanding copy) {
        MemberStanding chosen = request.lender() == null ? request.seen() : request.lender();
        Position inherited = first.origin().inherited();
        return copy.holdsLog()
                && !copy.wasOnlyFormed()
                && copy.roster().sharesCatalogWith(first)
                && request.copies().stream()
                        .filter(seen ->
                                seen.member().name().equals(copy.member().name()))
                        .allMatch(copy::isAheadOf)
                && (chosen == null
                        || !chosen.holdsLog()
                        || (copy.isAheadOf(chosen)
                                && copy.isAheadOf(chosen.endingAt(inherited))
                                && !copy.lacks(chosen.roster())));
    }

    private List<Peer> others(Stream<Peer> nodes) {
        return nodes.filter(node -> !node.name().equals(transport.self().name()))
                .distinct()
                .toList();
    }
}
