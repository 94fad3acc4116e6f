package org.reachline.catalog;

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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.Departure;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Request;
import org.reachline.catalog.protocol.Standing;
import org.reachline.transport.Peer;
import org.reachline.transport.Transport;

/**
 * What an outsider sees of the catalog at one moment: the replies of some nodes, and of all members that they name.
 */
record Census(Map<Peer, Request.Look.Reply> replies) {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    static Census take(Transport transport, List<Peer> nodes) {
        Census census = new Census(new HashMap<>());
        Set<Peer> asked = new HashSet<>();
        List<Peer> next = nodes;
        while (!next.isEmpty()) {
            asked.addAll(next);
            census.replies.putAll(new Request.Look().sendToAll(transport, next, TIMEOUT));
            next = census.standings()
                    .flatMap(standing -> standing.group().members().stream())
                    .filter(peer -> !asked.contains(peer))
                    .distinct()
                    .toList();
        }
        return census;
    }

    boolean answers(Peer node) {
        return replies.containsKey(node);
    }

    void requireAnswers(List<Peer> nodes) throws IOException {
        for (Peer node : nodes) {
            if (!answers(node)) {
                throw new IOException("%s does not answer at %s:%d".formatted(node.name(), node.host(), node.port()));
            }
        }
    }

    Optional<Standing> leader() {
        return standings()
                .filter(standing -> standing.leads() && standing.admitted())
                .max(Comparator.comparingLong(Standing::term));
    }

    boolean majorityAnswers() {
        return isMajority(this::answers);
    }

    /** Tells whether enough members may vote to elect a leader without help. */
    boolean majorityCounts() {
        return isMajority(
                member -> standings().anyMatch(standing -> standing.member().equals(member) && standing.admitted()));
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
        return holders().max(Standing.BY_COMPLETENESS);
    }

    /** Tells whether a sound copy reaches a generation and a position, and no better one can be waited for. */
    boolean hasCopyThatReaches(long generation, Position position) {
        return replies.values().stream()
                .filter(reply -> !reply.damaged())
                .map(Request.Look.Reply::standing)
                .filter(Objects::nonNull)
                .max(Standing.BY_COMPLETENESS)
                .filter(best -> !best.last().equals(Position.NONE))
                .filter(best ->
                        best.group().generation() >= generation && best.last().compareTo(position) >= 0)
                .filter(best ->
                        leader().isPresent() || best.group().members().stream().allMatch(this::answers))
                .isPresent();
    }

    boolean holdsCopy(Peer node) {
        return holders().anyMatch(standing -> standing.member().name().equals(node.name()));
    }

    private boolean isMajority(Predicate<Peer> wanted) {
        List<Peer> members = mostComplete().map(best -> best.group().members()).orElse(List.of());
        return members.stream().filter(wanted).count() > members.size() / 2;
    }

    private Stream<Standing> holders() {
        return standings().filter(standing -> !standing.last().equals(Position.NONE));
    }

    private Stream<Standing> standings() {
        return replies.values().stream().map(Request.Look.Reply::standing).filter(Objects::nonNull);
    }
}
