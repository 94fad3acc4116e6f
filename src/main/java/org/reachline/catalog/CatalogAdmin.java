package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Request;
import org.reachline.catalog.protocol.Standing;
import org.reachline.transport.Peer;
import org.reachline.transport.Transport;

/**
 * The operator's changes to the catalog's members. Calls block, and throw an IOException that says what is in the way.
 * Each is given nodes to ask first, and finds the other members through them.
 */
public final class CatalogAdmin {
    private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration PAUSE = Duration.ofMillis(200);

    /** Is more terms than the lost members can have gone through without the survivors. */
    private static final long TERM_LEAP = 1000;

    private final Transport transport;

    public CatalogAdmin(Transport transport) {
        this.transport = transport;
    }

    /** Replaces a member with a running node, and returns the members. After a failure, the same call carries on. */
    public List<Peer> replace(List<Peer> nodes, String formerName, Peer successor)
            throws IOException, InterruptedException {
        checkArgument(!formerName.equals(successor.name()), "a member cannot replace itself; restart it instead");
        requireRunning(look(List.of(successor)), List.of(successor));
        List<Peer> known = List.copyOf(Lists.asList(successor, nodes.toArray(Peer[]::new)));
        Stopwatch time = Stopwatch.createStarted();
        String obstacle = "";
        do {
            Standing leader = awaitLeader(known, _ -> true);
            Group group = leader.group();
            if (group.member(formerName).isEmpty()) {
                checkArgument(
                        group.contains(successor),
                        "%s is not one of the catalog's members %s",
                        formerName,
                        group.names());
                return group.members();
            }
            Group wanted = group.contains(successor) ? group.without(formerName) : group.with(successor);
            try {
                new Request.Regroup(wanted)
                        .send(transport, leader.member(), PATIENCE)
                        .get();
            } catch (ExecutionException e) {
                obstacle = String.valueOf(e.getCause());
                Thread.sleep(PAUSE);
            }
        } while (time.elapsed().compareTo(PATIENCE) < 0);
        throw new IOException("the catalog's members did not change: " + obstacle);
    }

    /**
     * Starts the catalog anew from the most complete copy that survives, on those of its members that answer and on the
     * given further nodes. Refuses while it has a leader. Former members that return give up their copies.
     */
    public Recovery recover(List<Peer> nodes, List<Peer> additions) throws IOException, InterruptedException {
        Map<Peer, Request.Look.Reply> replies =
                look(Stream.concat(nodes.stream(), additions.stream()).toList());
        requireRunning(replies, additions);
        List<Standing> standings = standings(replies);
        if (standings.stream().anyMatch(Standing::leads)) {
            throw new IOException(
                    "the catalog has a leader, so it needs no recovery; replace its dead members instead");
        }
        Optional<Standing> best = standings.stream()
                .filter(standing -> !standing.last().equals(Position.NONE))
                .max(Standing.BY_COMPLETENESS);
        List<Peer> former = best.map(
                        standing -> standing.invited().with(standing.member()).members())
                .orElse(nodes);
        List<Peer> members = Stream.concat(former.stream().filter(replies::containsKey), additions.stream())
                .distinct()
                .toList();
        if (members.isEmpty()) {
            throw new IOException("none of the catalog's members answers; name running nodes to take their place");
        }
        // The clock orders this generation after one of which no trace is left here.
        long lastTerm = standings.stream().mapToLong(Standing::term).max().orElse(0);
        Group successors =
                new Group(Math.max(lastTerm + TERM_LEAP, Instant.now().getEpochSecond()), members);
        Peer source = best.map(Standing::member).orElse(members.getFirst());
        long changedAtMillis;
        try {
            changedAtMillis = new Request.Restart(successors)
                    .send(transport, source, PATIENCE)
                    .get();
        } catch (ExecutionException e) {
            throw new IOException("the catalog was not recovered: " + e.getCause(), e);
        }
        awaitLeader(members, leader -> leader.group().generation() == successors.generation());
        List<Peer> unheard = former.stream()
                .filter(member -> standings.stream()
                        .noneMatch(standing -> standing.member().equals(member)
                                && !standing.last().equals(Position.NONE)))
                .toList();
        return new Recovery(
                best.map(Standing::member),
                Optional.of(changedAtMillis).filter(millis -> millis > 0).map(Instant::ofEpochMilli),
                unheard,
                successors.members());
    }

    /** Waits for a leader with no change of members under way. */
    private Standing awaitLeader(List<Peer> nodes, Predicate<Standing> wanted)
            throws IOException, InterruptedException {
        Stopwatch time = Stopwatch.createStarted();
        do {
            Optional<Standing> leader = standings(look(nodes)).stream()
                    .filter(standing -> standing.leads() && standing.admitted())
                    .max(Comparator.comparingLong(Standing::term))
                    .filter(standing -> standing.joining() == null && wanted.test(standing));
            if (leader.isPresent()) {
                return leader.get();
            }
            Thread.sleep(PAUSE);
        } while (time.elapsed().compareTo(PATIENCE) < 0);
        throw new IOException(
                "the catalog has no leader; start its members, or recover it if too many are gone for good");
    }

    /** Asks the nodes, and then the members that they name. */
    private Map<Peer, Request.Look.Reply> look(List<Peer> nodes) {
        Map<Peer, Request.Look.Reply> replies = new HashMap<>();
        Set<Peer> asked = new HashSet<>();
        for (List<Peer> next = nodes; !next.isEmpty(); ) {
            asked.addAll(next);
            replies.putAll(new Request.Look().sendToAll(transport, next, LOOK_TIMEOUT));
            next = standings(replies).stream()
                    .flatMap(standing -> standing.group().members().stream())
                    .filter(peer -> !asked.contains(peer))
                    .distinct()
                    .toList();
        }
        return replies;
    }

    private static List<Standing> standings(Map<Peer, Request.Look.Reply> replies) {
        return replies.values().stream()
                .map(Request.Look.Reply::standing)
                .filter(Objects::nonNull)
                .toList();
    }

    private static void requireRunning(Map<Peer, Request.Look.Reply> replies, List<Peer> nodes) throws IOException {
        for (Peer node : nodes) {
            if (!replies.containsKey(node)) {
                throw new IOException("%s does not answer at %s:%d".formatted(node.name(), node.host(), node.port()));
            }
        }
    }
}
