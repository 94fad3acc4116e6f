package org.reachline.catalog.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.transport.Peer;

/**
 * Where a member stands at one moment.
 *
 * @param group the roster's members, or those of a later entry of its log, which need not be committed
 * @param joining the node that this member, as the leader, is adding to the group
 * @param strangers the nodes that its connection file names, and its roster has not seen
 * @param last the end of its log
 * @param acknowledged the last write that it knew to be committed, even if its log has since lost that
 * @param admitted whether its votes and acknowledgements count again since it last started
 */
public record MemberStanding(
        Peer member,
        Roster roster,
        Group group,
        @Nullable Peer joining,
        List<Peer> strangers,
        long term,
        Position last,
        Position acknowledged,
        boolean admitted,
        boolean leads) {
    /** Returns the members and the node that is joining them. */
    public Group invited() {
        return joining == null ? group : group.with(joining);
    }

    /** Tells the rank of a generation in place of its term, so that the next recovery ranks above that. */
    public MemberStanding notBefore(long generation) {
        return new MemberStanding(
                member,
                roster,
                group,
                joining,
                strangers,
                Math.max(term, Generations.rank(generation)),
                last,
                acknowledged,
                admitted,
                leads);
    }

    public MemberStanding endingAt(Position end) {
        return new MemberStanding(member, roster, group, joining, strangers, term, end, acknowledged, admitted, leads);
    }

    /** Tells whether the members that it knows do not include itself. */
    public boolean standsOutside() {
        return !group.contains(member);
    }

    public boolean holdsLog() {
        return !last.equals(Position.NONE);
    }

    /** Tells whether it is of a later generation, or its log ends later. */
    public boolean isAheadOf(MemberStanding other) {
        int order = Generations.compare(group.generation(), other.group.generation());
        return order == 0 ? last.compareTo(other.last) > 0 : order > 0;
    }

    /** Tells whether it holds nothing but what {@code cluster form} wrote. */
    public boolean wasOnlyFormed() {
        return group.generation() == Group.FIRST_GENERATION && last.equals(group.start());
    }

    /**
     * Tells whether this copy may be an old disk of a catalog with which it has no certificate in common: it is of an
     * earlier generation and has stored none, or it has only just been formed.
     */
    public boolean mayBePastOf(Roster other) {
        boolean unproven = roster.presumed() ? other.group().isLaterThan(group) : wasOnlyFormed();
        return unproven && group.meets(other.seen());
    }

    /** Returns where a member would stand that had lost its disk, and had then been called by one with this roster. */
    public static MemberStanding wiped(Peer member, Roster roster) {
        return new MemberStanding(
                member, roster, roster.group(), null, List.of(), 0, Position.NONE, Position.NONE, false, false);
    }

    /** Tells whether its log has come as far as the change of members that it knows of. */
    public boolean reachesRoster() {
        return last.compareTo(roster.since()) >= 0;
    }

    /**
     * Tells whether it has missed the change to a roster's members. It may have that in its log if it holds a change
     * that it has not applied, or has lost its own roster.
     */
    public boolean lacks(Roster other) {
        return other.outdates(roster)
                && group.equals(roster.group())
                && !roster.since().equals(Position.NONE);
    }

    /** Tells whether it has missed the change to a roster's members, and holds entries that are later. */
    public boolean wentOnWithout(Roster other) {
        return lacks(other) && last.compareTo(other.since()) >= 0;
    }
}
