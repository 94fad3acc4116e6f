package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.concurrent.AwakeClock;
import org.reachline.platform.transport.OtherProtocolException;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.PortProbe;
import org.reachline.platform.transport.ServiceFailure;
import org.reachline.platform.transport.Transport;

/** How the operator's commands find the catalog's nodes. Calls block. For one thread. */
final class OperatorCalls {
    static final Duration PAUSE = Duration.ofMillis(200);
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(20);

    private final Transport transport;
    private final String catalogId;
    private final Collection<String> gone;
    private final Set<String> ofOtherRelease = new ConcurrentSkipListSet<>();
    private final Map<Peer, String> troubles = new ConcurrentHashMap<>();

    /** {@code gone} names the nodes of which the operator has said that whatever hangs up at their addresses is another program. */
    OperatorCalls(Transport transport, String catalogId, Collection<String> gone) {
        this.gone = gone;
        this.catalogId = catalogId;
        this.transport = transport;
    }

    /** Asks some nodes, and then the members that their answers name. */
    Census census(Collection<Peer> nodes) {
        return census(nodes, null, roster -> roster.group().members());
    }

    /** Hands a list to some nodes, and to those that the lists in their answers lead to. */
    Census census(Collection<Peer> nodes, @Nullable Roster news, Function<Roster, Collection<Peer>> further) {
        Census census = new Census(new HashMap<>());
        Set<Peer> asked = new HashSet<>();
        Stream<Peer> named = nodes.stream();
        while (true) {
            List<Peer> next = named.map(Group::addressOf).filter(asked::add).toList();
            if (next.isEmpty()) {
                return census;
            }
            census.answers()
                    .putAll(new CatalogRequest.Look(news)
                            .sendToAll(transport, next, Census.TIMEOUT, this::noteFailure));
            named = Stream.concat(
                    census.invited(),
                    census.standings()
                            .flatMap(standing -> Stream.ofNullable(standing.roster()))
                            .flatMap(roster -> further.apply(roster).stream()));
        }
    }

    /** Waits until the connection file's catalog has a leader, and returns a census that shows it. */
    Census awaitLeader(Collection<Peer> nodes) throws IOException, InterruptedException {
        Stopwatch time = AwakeClock.startWatch();
        do {
            Census census = census(nodes).ofCatalog(catalogId);
            if (census.leader().isPresent()) {
                return census;
            }
            Thread.sleep(PAUSE);
        } while (time.elapsed().compareTo(LEADER_TIMEOUT) < 0);
        throw failure("the catalog has no leader", "; start its members, or recover it if too many are gone for good");
    }

    /** Tells whether a majority follows a leader. One that this command cannot reach is asked through its followers. */
    boolean hasConfirmedLeader(Census census) {
        List<Peer> running = census.answers().keySet().stream()
                .filter(node -> census.has(node, standing -> standing.run() != null))
                .toList();
        return !new CatalogRequest.ConfirmLeader()
                .sendToAll(transport, running, census.timeoutForSyncs())
                .isEmpty();
    }

    /** Returns the named members, as the leader in a census has them. */
    Group named(Census census) throws IOException {
        Peer leader = census.leader()
                .orElseThrow(() -> new IOException("the catalog has no leader"))
                .node();
        return new CatalogRequest.Named().call(transport, leader, LEADER_TIMEOUT);
    }

    void requireAnswers(Census census, List<Peer> nodes) throws IOException {
        for (Peer node : census.silent(nodes)) {
            throw failure("%s does not answer at %s:%d".formatted(node.name(), node.host(), node.port()), "");
        }
    }

    /** Throws if some of these nodes are silent only since they run another release. They may well have a leader. */
    void requireSameRelease(Census census, Collection<Peer> nodes) throws IOException {
        // Whatever hung up on a call did so within its timeout, and would do the same within this one.
        Duration patience = Census.TIMEOUT.plusSeconds(1);
        List<String> running = census.silent(nodes).stream()
                .map(Group::addressOf)
                .distinct()
                .filter(node -> ofOtherRelease.contains(node.name())
                        && PortProbe.keepsLinkOpen(node.host(), node.port(), patience))
                .map(Peer::name)
                .toList();
        if (!running.isEmpty()) {
            throw new IOException(
                    "nothing was changed, since %s run another release than this command, and may be serving. Stop all nodes, and start them with one release. If another program has taken a lost node's address, give --gone and that node's name"
                            .formatted(running));
        }
    }

    /** Words a problem that silent nodes may have caused. The usual advice is wrong if they only run another release. */
    IOException failure(String problem, String advice) {
        return new IOException(
                ofOtherRelease.isEmpty()
                        ? problem + advice
                        : "%s. %s refused this command's protocol, as nodes of another release do; use the command of the release that they run"
                                .formatted(problem, ofOtherRelease));
    }

    /** Returns the last failure that each running node has answered with, unless it has done better since. */
    List<String> troublesOfAllBut(Set<Peer> well) {
        return Maps.filterKeys(troubles, node -> !well.contains(node)).values().stream()
                .sorted()
                .toList();
    }

    void noteFailure(Peer node, Throwable failure) {
        if (failure instanceof ServiceFailure) {
            troubles.put(node, String.valueOf(failure.getMessage()));
        }
        if (failure instanceof OtherProtocolException && !gone.contains(node.name())) {
            ofOtherRelease.add(node.name());
        }
    }
}
