package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Edition;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps asking other nodes where they stand, and exchanges lists of members with them. It waits for no answer, so a dead
 * address holds nothing up. For one thread, but any may give a hint.
 */
final class CensusPoller {
    private static final Logger LOG = LoggerFactory.getLogger(CensusPoller.class);
    private static final Duration WHILE_UNSETTLED = Duration.ofMillis(100);

    /** Even a member that follows a leader must learn that it was replaced, or that there is a newer list. */
    private static final Duration AT_REST = Duration.ofSeconds(2);

    /** There may be a thousand nodes that are no members. Beside an only member each has an {@link OlderDiskWatch}, and asks more often. */
    private static final Duration AS_BYSTANDER = Duration.ofSeconds(30);

    /** What this node has to do with the catalog, which tells whom it asks and how often. */
    enum Part {
        BYSTANDER,
        UNSETTLED,
        FOLLOWER,
        LEADER
    }

    private static final class Contact {
        final Stopwatch sinceCall = Stopwatch.createUnstarted();
        volatile @Nullable MemberStanding answer;
        volatile boolean waiting;
        volatile boolean tried;
        boolean reportedAsRival;
    }

    private final Transport transport;
    private final Seat seat;
    private final Map<Peer, Contact> contacts = new HashMap<>();
    private final Cache<Peer, Boolean> hints =
            CacheBuilder.newBuilder().maximumSize(16).expireAfterWrite(AT_REST).build();
    private Census last = new Census(Map.of());
    private @Nullable Edition passedOn;
    private Part lastPart = Part.UNSETTLED;

    CensusPoller(Transport transport, Seat seat) {
        this.transport = transport;
        this.seat = seat;
    }

    /** Has a node asked soon, whose group takes this one for a member. */
    void hint(Peer caller) {
        hints.put(Group.addressOf(caller), true);
    }

    /** Makes the calls that are due, and returns the latest answers. */
    Census poll(MemberStanding own, Part part) {
        if (part == Part.UNSETTLED && (lastPart == Part.FOLLOWER || lastPart == Part.LEADER)) {
            // Answers from a time of rest are too old to act on.
            contacts.clear();
        }
        lastPart = part;
        Map<Peer, Duration> pauses = pauses(own, part);
        pauses.remove(Group.addressOf(own.node()));
        contacts.keySet().retainAll(pauses.keySet());
        Roster roster = own.roster();
        Edition edition = roster == null ? null : roster.edition();
        if (!Objects.equals(edition, passedOn)) {
            passedOn = edition;
            contacts.values().forEach(contact -> contact.sinceCall.reset());
        }
        Map<Peer, MemberStanding> answers = new HashMap<>(Map.of(Group.addressOf(own.node()), own));
        pauses.forEach((node, pause) -> {
            Contact contact = contacts.computeIfAbsent(node, _ -> new Contact());
            if (!contact.waiting
                    && (!contact.sinceCall.isRunning()
                            || contact.sinceCall.elapsed().compareTo(pause) >= 0)) {
                call(node, contact, roster);
            }
            MemberStanding answer = contact.answer;
            if (answer != null && !areRivals(roster, answer.roster())) {
                answers.put(node, answer);
            } else if (answer != null && !contact.reportedAsRival) {
                contact.reportedAsRival = true;
                LOG.warn(
                        "{} belongs to a catalog that was recovered apart from this one, and counts as silent. Start it with this catalog's connection file, and its jobs are merged",
                        node.name());
            }
        });
        last = new Census(answers);
        return last;
    }

    Census last() {
        return last;
    }

    /** Tells whether every node that is known has had its chance to answer. */
    boolean hasTriedAll() {
        return contacts.values().stream().allMatch(contact -> contact.tried)
                && last.invited()
                        .allMatch(node -> last.of(node).isPresent() || contacts.containsKey(Group.addressOf(node)));
    }

    private static boolean areRivals(@Nullable Roster own, @Nullable Roster other) {
        return own != null
                && other != null
                && own.isAkinTo(other)
                && own.lineage().isRivalOf(other.lineage());
    }

    private Map<Peer, Duration> pauses(MemberStanding own, Part part) {
        Map<Peer, Duration> pauses = new HashMap<>();
        BiConsumer<Stream<Peer>, Duration> ask =
                (nodes, pause) -> nodes.forEach(node -> pauses.merge(Group.addressOf(node), pause, Comparators::min));
        Duration pause = switch (part) {
            case BYSTANDER ->
                own.roster() == null || own.roster().group().members().size() == 1 ? AT_REST : AS_BYSTANDER;
            case UNSETTLED -> WHILE_UNSETTLED;
            case FOLLOWER, LEADER -> AT_REST;
        };
        ask.accept(own.listing().members().stream(), pause);
        ask.accept(
                Stream.concat(
                        last.invited(), Stream.ofNullable(own.run()).flatMap(run -> run.invited().members().stream())),
                pause);
        ask.accept(hints.asMap().keySet().stream(), WHILE_UNSETTLED);
        Roster roster = own.roster();
        if (roster != null) {
            ask.accept(Stream.concat(roster.group().members().stream(), last.strangers(roster).stream()), pause);
            if (part == Part.LEADER || part == Part.UNSETTLED) {
                ask.accept(roster.seen().stream(), AT_REST);
            }
        }
        return pauses;
    }

    private void call(Peer node, Contact contact, @Nullable Roster roster) {
        contact.sinceCall.reset().start();
        contact.waiting = true;
        var _ = new CatalogRequest.Look(roster)
                .send(transport, node, Census.TIMEOUT)
                .whenComplete((answer, _) -> {
                    if (answer != null) {
                        seat.learn(answer.roster());
                    }
                    contact.answer = answer;
                    contact.tried = true;
                    contact.waiting = false;
                });
    }
}
