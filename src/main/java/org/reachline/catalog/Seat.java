package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkState;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.guard.Guard;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Lineage;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;

/**
 * What a node has agreed to: the newest list of members, and the one group that it waits for or runs in. It is kept in
 * memory, so a call changes it at once whatever the disk does, and a restart voids every pledge. Thread-safe.
 */
final class Seat {
    /** A founder's last call, which the supervisor has yet to carry out under this guard. */
    record Order(CatalogRequest.Start start, Guard guard) {}

    private final Listing listing;
    private @Nullable Roster roster;
    private @Nullable Guard guard;
    private boolean awaitsStart;
    private @Nullable Order order;

    Seat(Listing listing) {
        this.listing = listing;
    }

    Listing listing() {
        return listing;
    }

    synchronized Optional<Roster> roster() {
        return Optional.ofNullable(roster);
    }

    synchronized Lineage lineage() {
        return roster == null ? Lineage.FIRST : roster.lineage();
    }

    /** Returns the guard of the group that this node waits for or runs in. */
    synchronized Optional<Guard> guard() {
        return Optional.ofNullable(guard).filter(held -> !held.isClosed());
    }

    long pledge() {
        return guard().map(Guard::group).orElse(0L);
    }

    /** Takes a list from this node's disk. Even another cluster's stands until a better one is heard. */
    synchronized void restore(Roster stored) {
        roster = roster == null ? stored : listing.choose(roster, stored);
    }

    /** Takes note of a list. A new catalog closes this member, and so do other members that its own group has not issued. */
    synchronized void learn(@Nullable Roster heard) {
        if (heard == null || (roster == null && listing.trustIn(heard) == Listing.Trust.FOREIGN)) {
            return;
        }
        Roster before = roster;
        restore(heard);
        if (guard != null && (before == null || !fits(before, guard.group()))) {
            guard.close();
        }
    }

    /** Closes any run, and waits for a new group. */
    synchronized void pledge(CatalogRequest.Close close) {
        if (roster != null && listing.trustIn(roster) != Listing.Trust.PROVEN && !roster.isAkinTo(close.roster())) {
            // The founder has found that the members hold no other cluster's copy.
            roster = close.roster();
        }
        learn(close.roster());
        checkState(
                fits(close.roster(), close.group()),
                "there is a newer list of members, or this node is of another catalog");
        take(new Guard(close.group()));
        awaitsStart = true;
    }

    synchronized void accept(CatalogRequest.Start start) {
        Guard pledged = guard().filter(
                        held -> awaitsStart && held.group() == start.group().random())
                .orElseThrow(() -> new IllegalStateException("this member is no longer pledged to that group"));
        learn(start.roster());
        awaitsStart = false;
        order = new Order(start, pledged);
    }

    synchronized Optional<Order> takeOrder() {
        Optional<Order> taken = Optional.ofNullable(order);
        order = null;
        return taken;
    }

    /** Notes that the catalog of a group in which this node runs has started. A recovery that has come since has closed that run. */
    synchronized void noteServed(GroupId group) {
        if (roster != null && pledge() == group.random()) {
            roster = roster.served();
        }
    }

    /** Tells whether this node waits for a founder's last call. */
    synchronized boolean isPledged() {
        return awaitsStart && guard().isPresent();
    }

    /** Tells whether this node has been admitted to a group, and so runs or is about to. */
    synchronized boolean isAdmitted() {
        return !awaitsStart && guard().isPresent();
    }

    /**
     * Goes over to a leader's group, and tells whether it did. It does not if a founder has called, or other members
     * were heard of, since the survey began.
     *
     * @param before the guard at that time
     */
    synchronized boolean rejoin(Optional<Guard> before, Guard next, Roster leaders) {
        boolean unchanged = guard().equals(before) && order == null && fits(leaders, next.group());
        if (unchanged) {
            take(next);
        }
        return unchanged;
    }

    /** Tells whether the newest list allows a group that knows another list to go on. */
    synchronized boolean fits(Roster known, long group) {
        return roster != null
                && listing.allows(roster)
                && roster.hasIdOf(known)
                && (roster.group().isSameAs(known.group()) || roster.madeIn() == group);
    }

    private void take(Guard next) {
        if (guard != null) {
            guard.close();
        }
        guard = next;
        awaitsStart = false;
        order = null;
    }
}
