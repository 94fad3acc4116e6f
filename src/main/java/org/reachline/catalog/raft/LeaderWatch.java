package org.reachline.catalog.raft;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.reachline.catalog.guard.Tickets;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.platform.concurrent.ThreadStarter;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has one member stand for election as soon as the leader's process is gone, where Ratis would wait for seconds. Thread-safe, but
 * for one caller of {@link #review}.
 *
 * <p>A member calls a leader that it has not heard for a moment. If that fails, it asks the others. It stands if a majority have lost the
 * leader too, and nobody objects. So only the best placed one stands, and no vote is split. A leader that is busy or cut off fails no call
 * in time, and is left to Ratis.
 *
 * <p>This changes only when an election starts: all votes still pass the guard. Ratis's own trial vote would not do for the asking,
 * since a member that grants one refuses the next for a whole timeout.
 */
final class LeaderWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWatch.class);
    private static final int LOOKS_PER_ELECTION_TIMEOUT = 6;

    /** Starts an election without a trial vote. */
    interface Candidacy {
        /** Returns false if the member has another leader or term by now. */
        boolean begin(Peer leader, Position last) throws IOException;
    }

    private record Contact(long heardNanos, boolean lostSince) {}

    private final Transport transport;
    private final Tickets tickets;
    private final Supplier<RunStanding> standing;
    private final Candidacy candidacy;
    private final long quietNanos;
    private final Ticker clock;
    private volatile Contact contact;
    private CompletableFuture<Void> look = CompletableFuture.completedFuture(null);

    LeaderWatch(
            Transport transport,
            Tickets tickets,
            Supplier<RunStanding> standing,
            Candidacy candidacy,
            Duration electionTimeout,
            Ticker clock) {
        this.transport = transport;
        this.tickets = tickets;
        this.standing = standing;
        this.candidacy = candidacy;
        this.clock = clock;
        quietNanos = electionTimeout.toNanos() / LOOKS_PER_ELECTION_TIMEOUT;
        contact = new Contact(clock.read(), false);
    }

    /** Notes a sign of life from a leader. */
    synchronized void heard() {
        contact = new Contact(clock.read(), false);
    }

    /** Gives way to a longer log, or to an equal one of an earlier name. */
    boolean supports(CatalogRequest.Canvass candidate) {
        RunStanding own = standing.get();
        int lead = candidate.last().compareTo(own.last());
        return contact.lostSince()
                && candidate.group().equals(own.group())
                && candidate.term() == own.term()
                && (lead == 0 ? candidate.name().compareTo(transport.self().name()) < 0 : lead > 0);
    }

    /** Looks for the leader that this member follows, on another thread, if that is due. Returns the latest look. */
    CompletableFuture<Void> review(Peer leader) {
        Contact latest = contact;
        if (look.isDone() && clock.read() - latest.heardNanos() > quietNanos) {
            look = CompletableFuture.runAsync(() -> lookFor(leader, latest), ThreadStarter::startVirtual);
        }
        return look;
    }

    private void lookFor(Peer leader, Contact before) {
        RunStanding own = standing.get();
        var canvass = new CatalogRequest.Canvass(transport.self().name(), own.group(), own.term(), own.last());
        if (answers(leader, canvass)) {
            heard();
        } else if (loseUnlessHeardSince(before)
                && othersAgree(canvass, own.members().members(), leader)
                && contact.lostSince()) {
            try {
                if (candidacy.begin(leader, own.last())) {
                    LOG.info("The leader {} is gone, and this member stands for election", leader.name());
                }
            } catch (IOException e) {
                LOG.debug("Could not stand for election early", e);
            }
        }
    }

    private synchronized boolean loseUnlessHeardSince(Contact before) {
        contact = new Contact(contact.heardNanos(), contact.equals(before));
        return contact.lostSince();
    }

    /** The first call may meet a link that the network has reset. The second opens a new one. */
    private boolean answers(Peer leader, CatalogRequest.Canvass canvass) {
        for (int call = 0; call < 2; call++) {
            if (!ask(List.of(leader), canvass).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private boolean othersAgree(CatalogRequest.Canvass canvass, List<Peer> members, Peer leader) {
        List<Boolean> replies = ask(
                members.stream()
                        .filter(member ->
                                !List.of(canvass.name(), leader.name()).contains(member.name()))
                        .toList(),
                canvass);
        return replies.size() >= members.size() / 2 && !replies.contains(false);
    }

    private List<Boolean> ask(List<Peer> members, CatalogRequest.Canvass canvass) {
        var replies = canvass.sendToAll(transport, members, RaftLinks.TIMEOUT);
        replies.forEach((member, reply) -> tickets.note(member.name(), reply.ticket()));
        return replies.values().stream()
                .map(CatalogRequest.Canvass.Reply::supports)
                .toList();
    }
}
