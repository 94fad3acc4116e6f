package org.reachline.catalog;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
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
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Departure;
import org.reachline.catalog.protocol.Generations;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.transport.OtherProtocolException;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * What an outsider sees of the catalog at one moment: the replies of some nodes, and of all members that they name. A
 * node that holds another cluster's copy counts as silent.
 *
 * @param ofOtherRelease the nodes that refused this version of the node protocol
 */
record Census(Map<Peer, CatalogRequest.Look.Reply> replies, Set<Peer> ofOtherRelease, Ownership ownership) {
    static final Duration TIMEOUT = Duration.ofSeconds(3);

    Census(Ownership ownership, Set<Peer> ofOtherRelease) {
        this(ownership.ownReplies(), ofOtherRelease, ownership);
    }

    static Census take(Transport transport, List<Peer> nodes) {
        Map<Peer, CatalogRequest.Look.Reply> replies = new HashMap<>();
        Set<Peer> ofOtherRelease = ConcurrentHashMap.newKeySet();
        Set<Peer> asked = new HashSet<>();
        List<Peer> next = nodes;
        while (!next.isEmpty()) {
            asked.addAll(next);
            replies.putAll(new CatalogRequest.Look().sendToAll(transport, next, TIMEOUT, (node, failure) -> {
                if (failure instanceof OtherProtocolException) {
                    ofOtherRelease.add(node);
                }
            }));
            next = replies.values().stream()
                    .flatMap(Census::namedIn)
                    .filter(peer -> !asked.contains(peer))
                    .distinct()
                    .toList();
        }
        return new Census(new Ownership(nodes, replies), ofOtherRelease);
    }

    private static Stream<Peer> namedIn(CatalogRequest.Look.Reply reply) {
        return Stream.concat(
                Stream.ofNullable(reply.standing()).flatMap(standing -> standing.group().members().stream()),
                reply.callers().stream());
    }

    boolean answers(Peer node) {
        return replies.containsKey(node);
    }

    /** Returns the nodes that were asked, and gave no reply at all. */
    List<Peer> silent() {
        Map<Peer, CatalogRequest.Look.Reply> all = ownership.replies();
        return Stream.concat(ownership.nodes().stream(), all.values().stream().flatMap(Census::namedIn))
                .filter(node -> !all.containsKey(node))
                .distinct()
                .toList();
    }

    /** Returns this if it shows a leader. Otherwise it adds the nodes that only an earlier one has heard from. */
    Census orFuller(Census earlier) {
        if (leader().isPresent()) {
            return this;
        }
        Map<Peer, CatalogRequest.Look.Reply> all = new HashMap<>(earlier.ownership.replies());
        all.putAll(ownership.replies());
        return new Census(
                new Ownership(ownership.nodes(), all),
                Sets.union(earlier.ofOtherRelease, ofOtherRelease).immutableCopy());
    }

    /** Returns what this would show if a node had no copy. */
    Census asIfWiped(Peer node) {
        Map<Peer, CatalogRequest.Look.Reply> all = new HashMap<>(ownership.replies());
        Stream.concat(all.keySet().stream(), silent().stream())
                .filter(named -> named.name().equals(node.name()))
                .toList()
                .forEach(named -> all.put(named, CatalogRequest.Look.Reply.of(null, false)));
        return new Census(new Ownership(ownership.nodes(), all), ofOtherRelease);
    }

    /** Throws unless it is clear which copies are this cluster's. */
    void requireOneCatalog() throws IOException {
        List<MemberStanding> copies = ownership.inDoubt();
        if (!copies.isEmpty()) {
            throw new IOException(
                    "nothing was changed, since these copies may be of different clusters, and none shows that it is this one's: "
                            + copies.stream().map(Census::describe).collect(Collectors.joining("; "))
                            + ". Stop the nodes whose disks are old or another cluster's, and run this again."
                            + " Of one cluster's copies, that of the latest generation is the newest");
        }
    }

    /** Throws if there are copies, but only calls have shown where. They may be another cluster's. */
    void requireKnownHolder() throws IOException {
        Optional<MemberStanding> best = mostComplete();
        if (best.isPresent()
                && ownership.nodes().stream()
                        .map(replies::get)
                        .allMatch(reply -> reply == null || reply.standing() == null)) {
            throw new IOException(
                    ("nothing was changed, since only nodes that the connection file does not name have a copy: %s. If that is this cluster's, "
                                    + "give all nodes and clients a file that names those members, such as the backup's. Otherwise stop that node")
                            .formatted(describe(best.get())));
        }
    }

    private static String describe(MemberStanding copy) {
        return "%s has generation %d up to entry %d, with the members %s"
                .formatted(
                        copy.member().name(),
                        copy.group().generation(),
                        copy.last().index(),
                        copy.group().names());
    }

    void requireAnswers(List<Peer> nodes) throws IOException {
        for (Peer node : nodes) {
            if (!answers(node) && ownership.replies().containsKey(node)) {
                throw new IOException(("%s answers at %s:%d, but its copy of the catalog may be another cluster's. "
                                + "If nobody needs that copy, stop the node, empty its data folder and start it again")
                        .formatted(node.name(), node.host(), node.port()));
            }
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

    Optional<MemberStanding> leader() {
        return standings()
                .filter(standing -> standing.leads() && counts(standing))
                .max(Comparator.comparing(
                                (MemberStanding leader) -> leader.group().generation(), Generations::compare)
                        .thenComparingLong(MemberStanding::term));
    }

    /** A member must store its vote, so one whose disk finishes no write makes no majority. */
    boolean needsRecovery(DiskCheck disks) {
        return leader().isEmpty() && !majorityCounts(disks::finishesWrites);
    }

    /** Returns the latest that a node has told of its copy, whoever's that is. */
    Optional<MemberStanding> toldBy(Peer node) {
        return ownership.replies().values().stream()
                .map(CatalogRequest.Look.Reply::standing)
                .filter(copy -> copy != null && copy.member().name().equals(node.name()))
                .max(Comparator.comparing((MemberStanding copy) -> copy.group().generation(), Generations::compare)
                        .thenComparing(MemberStanding::last));
    }

    /** Tells whether a recovery has gone on from a copy's generation, or from a later one. */
    boolean supersedes(MemberStanding copy) {
        return holders()
                .anyMatch(other -> other.group().isLaterThan(copy.group())
                        && other.roster().sharesCatalogWith(copy.roster()));
    }

    boolean majorityAnswers() {
        return isMajority(this::answers);
    }

    /** Tells whether enough members may vote to elect a leader without help. */
    boolean majorityCounts() {
        return majorityCounts(_ -> true);
    }

    private boolean majorityCounts(Predicate<Peer> able) {
        return !isBestOnlyOutside()
                && isMajority(member -> able.test(member)
                        && standings()
                                .anyMatch(standing -> isReachedAs(member, standing.member()) && counts(standing)));
    }

    /** Members call each other at the stored addresses, so one that has moved from there helps to elect nobody. */
    private boolean isReachedAs(Peer stored, Peer node) {
        return node.name().equals(stored.name())
                && (answers(stored) || (node.host().equals(stored.host()) && node.port() == stored.port()));
    }

    private boolean counts(MemberStanding copy) {
        return copy.admitted() && !copies().isStale(copy) && !hasMoved(copy);
    }

    /** The only member leads at any address, but requests go to the one that its copy has stored. */
    private boolean hasMoved(MemberStanding copy) {
        return copy.group().names().equals(List.of(copy.member().name()))
                && !copy.group().meets(List.of(copy.member()))
                && !answers(copy.group().members().getFirst());
    }

    /**
     * Tells whether, in one generation, a node that has left is being added again, or is a member for one that knows that
     * it had left.
     */
    boolean recalls(Peer node, Departure departure, long generation) {
        return standings()
                .filter(standing -> standing.group().generation() == generation)
                .anyMatch(standing -> standing.group().contains(node)
                        ? departure.isKnownTo(standing)
                        : standing.invited().contains(node));
    }

    /** A superseded copy tells, in place of its term, the rank of the generation that has superseded it. */
    Stream<Long> ranksAndTerms() {
        return standings()
                .flatMap(standing -> Stream.of(Generations.rank(standing.group().generation()), standing.term()));
    }

    Optional<MemberStanding> mostComplete() {
        return mostComplete(_ -> true);
    }

    Optional<MemberStanding> mostComplete(Predicate<Peer> preferred) {
        return copies().best(copy -> preferred.test(copy.member())).filter(MemberStanding::holdsLog);
    }

    /** Tells whether a sound copy reaches a generation and a position, and no better one can be waited for. */
    boolean hasCopyThatReaches(long generation, Position position) {
        return soundCopyThatReaches(generation, position)
                .filter(best ->
                        leader().isPresent() || best.group().members().stream().allMatch(this::answers))
                .isPresent();
    }

    Optional<MemberStanding> soundCopyThatReaches(long generation, Position position) {
        return new Census(Maps.filterValues(replies, reply -> !reply.damaged()), ofOtherRelease, ownership)
                .mostComplete()
                .filter(best -> !copies().isStale(best))
                .filter(best -> !Generations.isLater(generation, best.group().generation())
                        && best.last().compareTo(position) >= 0);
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

    private Stream<MemberStanding> holders() {
        return standings().filter(MemberStanding::holdsLog);
    }

    private Stream<MemberStanding> standings() {
        return replies.values().stream()
                .map(CatalogRequest.Look.Reply::standing)
                .filter(Objects::nonNull);
    }
}
