package org.reachline.catalog;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Holding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;

/**
 * Finds the copies of early releases that seem to be another cluster's. Their labels have only addresses, so their jobs decide: no two
 * clusters write the same record of a job. No group starts from such a copy, and it is merged only if it proves to be this catalog's.
 */
final class OutvotedCopies {
    /** The current copy of each node. One that a node has set aside may be of any age, and has no vote. */
    private final List<Holding> votes;

    OutvotedCopies(Census census, Map<Peer, CatalogRequest.Read.Reply> replies) {
        Map<Long, Holding> byProcess = new HashMap<>();
        replies.forEach((node, reply) -> census.of(node)
                .filter(standing -> standing.holdsCopy() && !reply.copies().isEmpty())
                .ifPresent(standing ->
                        byProcess.put(standing.process(), reply.copies().getFirst())));
        votes = List.copyOf(byProcess.values());
    }

    /** Tells whether most nodes hold copies that share jobs with each other, and none with this one. */
    boolean contains(Holding held) {
        Roster list = held.madeUnder();
        if (held.copy().someJobs().isEmpty()
                || (list != null && !list.certificates().isEmpty())) {
            return false;
        }
        List<Holding> others =
                votes.stream().filter(vote -> !shareAJob(vote, held)).toList();
        return others.stream()
                .anyMatch(one ->
                        others.stream().filter(other -> shareAJob(one, other)).count() > Math.max(1, votes.size() / 2));
    }

    private static boolean shareAJob(Holding one, Holding other) {
        return !Collections.disjoint(one.copy().someJobs(), other.copy().someJobs());
    }
}
