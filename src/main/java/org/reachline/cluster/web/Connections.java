package org.reachline.cluster.web;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jetty.io.EndPoint;

/**
 * Limits a server's connections, so that nobody can keep another out. One too many breaks that of the party with the most
 * whose last request is the oldest. Those that have not shown a token or the secret are one party. Thread-safe.
 */
final class Connections {
    private static final String STRANGERS = "strangers";

    private final int limit;
    private final Map<EndPoint, String> parties = new HashMap<>();
    private final SetMultimap<String, EndPoint> byParty = LinkedHashMultimap.create();

    Connections(int limit) {
        this.limit = limit;
    }

    void opened(EndPoint socket) {
        add(socket).ifPresent(ClientLink::reset);
    }

    synchronized void usedBy(EndPoint socket, String party) {
        if (parties.containsKey(socket)) {
            byParty.remove(parties.put(socket, party), socket);
            byParty.put(party, socket);
        }
    }

    synchronized void closed(EndPoint socket) {
        byParty.remove(parties.remove(socket), socket);
    }

    /** Returns the connection that must make way, if any. */
    private synchronized Optional<EndPoint> add(EndPoint socket) {
        Optional<EndPoint> surplus = parties.size() < limit
                ? Optional.empty()
                : Collections.max(byParty.asMap().values(), Comparator.comparingInt(Collection::size)).stream()
                        .findFirst();
        surplus.ifPresent(this::closed);
        parties.put(socket, STRANGERS);
        byParty.put(STRANGERS, socket);
        return surplus;
    }
}
