package org.reachline.catalog;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.catalog.guard.Copies;
import org.reachline.catalog.protocol.Departure;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Request;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.protocol.Standing;
import org.reachline.transport.OtherProtocolException;
import org.reachline.transport.Peer;
import org.reachline.transport.Transport;

/**
 * What an outsider sees of the catalog at one moment: the replies of some nodes, and of all members that they name. A
 * node that holds another cluster's copy counts as silent.
 *
 * @param ofOtherRelease the nodes that refused this version of the node protocol
 */
record Census(Map<Peer, Request.Look.Reply> replies, Set<Peer> ofOtherRelease) {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    static Census take(Transport transport, List<Peer> nodes) {
        Census census = new Census(new HashMap<>(), ConcurrentHashMap.newKeySet());
        Set<Peer> asked = new HashSet<>();
        List<Peer> next = nodes;
        while (!next.isEmpty()) {
            asked.addAll(next);
            census.replies.putAll(new Request.Look().sendToAll(transport, next, TIMEOUT, (node, failure) -> {
                if (failure instanceof OtherProtocolException) {
                    census.ofOtherRelease.add(node);
                }
            }));
            next = Stream.concat(
                            census.standings().flatMap(standing -> standing.group().members().stream()),
                            census.replies.values().stream().flatMap(reply -> reply.callers().stream()))
                    .filter(peer -> !asked.contains(peer))
                    .distinct()
                    .toList();
        }
        census.dropOtherCatalogs(nodes);
        return census;
    }

    boolean answers(Peer node) {
        return replies.containsKey(node);
    }

    /** Returns this, unless it shows no leader and an earlier one has heard from more nodes. */
    Census orFuller(Census earlier) {
        return leader().isEmpty() && earlier.heard() > heard() ? earlier : this;
    }

    private int heard() {
        return replies.size() + ofOtherRelease.size();
    }

    void requireAnswers(List<Peer> nodes) throws IOException {
        for (Peer node : nodes) {
            if (!answers(node)) {
                throw failure("%s does not answer at %s:%d".formatted(node.name(), node.host(), node.port()), "");
            }
        }
    }

    /** Words a problem that silent nodes may have caused. The usual advice is wrong if they only run another release. */
    IOException failure(String problem, String advice) {
        if (ofOtherRelease.isEmpty()) {
            return new IOException(problem + advice);
        }
        return new IOException(
                "%s. %s refused this command's protocol, as nodes of another release do; use the command of the release that they run"
                        .formatted(
                                problem,
                                ofOtherRelease.stream().map(Peer::name).sorted().toList()));
    }

    Optional<Standing> leader() {
        return standings()
                .filter(standing -> standing.leads() && standing.admitted() && !copies().isStale(standing))
                .max(Comparator.comparingLong(Standing::term));
    }

    boolean majorityAnswers() {
        return isMajority(this::answers);
    }

    /** Tells whether enough members may vote to elect a leader without help. */
    boolean majorityCounts() {
        return !isBestOnlyOutside()
                && isMajority(member -> standings()
                        .anyMatch(standing -> standing.member().equals(member)
                                && standing.admitted()
                                && !copies().isStale(standing)));
    }

    /** Tells whether a node that has left is being added again, or is a member for one that knows that it had left. */
    boolean recalls(Peer node, Departure departure) {
        return standings()
                .anyMatch(standing -> standing.group().contains(node)
                        ? departure.isKnownTo(standing)
                        : standing.invited().contains(node));
    }

    long lastTerm() {
        return standings().mapToLong(Standing::term).max().orElse(0);
    }

    Optional<Standing> mostComplete() {
        return copies().best().filter(Standing::holdsLog);
    }

    /** Tells whether a sound copy reaches a generation and a position, and no better one can be waited for. */
    boolean hasCopyThatReaches(long generation, Position position) {
        return new Census(Maps.filterValues(replies, reply -> !reply.damaged()), ofOtherRelease)
                .mostComplete()
                .filter(best -> !copies().isStale(best))
                .filter(best ->
                        best.group().generation() >= generation && best.last().compareTo(position) >= 0)
                .filter(best ->
                        leader().isPresent() || best.group().members().stream().allMatch(this::answers))
                .isPresent();
    }

    boolean holdsCopy(Peer node) {
        return holders().anyMatch(standing -> standing.member().name().equals(node.name()));
    }

    /** Returns all by which a copy of this catalog may know it. */
    Set<String> certificates() {
        return standings()
                .flatMap(standing -> standing.roster().certificates().stream())
                .collect(Collectors.toSet());
    }

    /** A roster that is only presumed may fit several catalogs, so a fellow that knows its own speaks for it. */
    private void dropOtherCatalogs(List<Peer> nodes) {
        bestFit(nodes, _ -> true)
                .map(best -> bestFit(nodes, roster -> !roster.presumed() && roster.sharesCatalogWith(best))
                        .orElse(best))
                .ifPresent(own -> replies.values()
                        .removeIf(reply -> reply.standing() != null
                                && !reply.standing().roster().sharesCatalogWith(own)));
    }

    /**
     * Returns the roster that best fits its holder's connection file, and then the nodes that were asked first. After a
     * change of secret an old disk fits best, since it has stored no certificate, so such a one comes last.
     */
    private Optional<Roster> bestFit(List<Peer> nodes, Predicate<Roster> wanted) {
        return standings()
                .filter(standing -> wanted.test(standing.roster()))
                .max(Comparator.comparing((Standing standing) -> !mayBeOldDisk(standing))
                        .thenComparingInt(standing -> -standing.strangers().size())
                        .thenComparingLong(standing -> nodes.stream()
                                .filter(standing.group().members()::contains)
                                .count()))
                .map(Standing::roster);
    }

    /** Several such copies that agree may as well be the catalog, and the other one a foreign folder. */
    private boolean mayBeOldDisk(Standing copy) {
        Predicate<Standing> isFellow = other -> other.roster().sharesCatalogWith(copy.roster());
        return !copy.leads()
                && holders().filter(isFellow).count() <= 1
                && holders().filter(isFellow.negate()).anyMatch(other -> copy.mayBePastOf(other.roster()));
    }

    /** Such a copy is a backup on a node that became a member after it was taken. Nobody can be elected with it. */
    private boolean isBestOnlyOutside() {
        return mostComplete()
                .filter(best -> holders().noneMatch(holder -> best.group().contains(holder.member())))
                .isPresent();
    }

    private Copies copies() {
        Set<String> withoutCopy = replies.entrySet().stream()
                .filter(reply ->
                        reply.getValue().standing() == null && !reply.getValue().damaged())
                .map(reply -> reply.getKey().name())
                .collect(Collectors.toSet());
        return new Copies(standings().toList(), withoutCopy);
    }

    private boolean isMajority(Predicate<Peer> wanted) {
        List<Peer> members = mostComplete().map(best -> best.group().members()).orElse(List.of());
        return members.stream().filter(wanted).count() > members.size() / 2;
    }

    private Stream<Standing> holders() {
        return standings().filter(Standing::holdsLog);
    }

    private Stream<Standing> standings() {
        return replies.values().stream().map(Request.Look.Reply::standing).filter(Objects::nonNull);
    }
}
