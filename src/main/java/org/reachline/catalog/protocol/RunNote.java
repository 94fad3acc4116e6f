package org.reachline.catalog.protocol;

import com.google.common.collect.Comparators;
import java.util.List;
import java.util.stream.Stream;

/**
 * The most that a member's latest run on this machine has told anybody.
 *
 * @param log no entry beyond this was acknowledged by the member, or counted by it as the leader
 * @param tickets the latest that it has heard of from other members, from the newest
 * @param committed the last write that it knew to be committed, which may be of an earlier group
 * @param uptimeSeconds the machine's, when the run was last known to go on
 */
public record RunNote(
        GroupId group,
        Group members,
        long term,
        Position log,
        List<Long> tickets,
        Write committed,
        long uptimeSeconds) {
    private static final int MAX_TICKETS = 32;

    /**
     * A write, by its place in a group's log.
     *
     * @param latestMillis the latest date, by the leaders' clocks, of this write and those that were noted before it
     */
    public record Write(GroupId group, Position position, long latestMillis) {
        public static final Write NONE = new Write(GroupId.NONE, Position.NONE, 0);
    }

    public RunNote raisedTo(RunStanding run, Position told, Position applied, long changedAtMillis) {
        boolean isLater = applied.index() > Position.SEED_INDEX
                && (!committed.group.equals(group) || applied.compareTo(committed.position) > 0);
        return new RunNote(
                group,
                run.members(),
                Math.max(term, run.term()),
                Comparators.max(log, told),
                tickets,
                isLater ? new Write(group, applied, Math.max(committed.latestMillis, changedAtMillis)) : committed,
                uptimeSeconds);
    }

    public RunNote withTicket(long ticket) {
        if (tickets.contains(ticket)) {
            return this;
        }
        List<Long> latest = Stream.concat(Stream.of(ticket), tickets.stream())
                .limit(MAX_TICKETS)
                .toList();
        return new RunNote(group, members, term, log, latest, committed, uptimeSeconds);
    }

    public RunNote withoutTickets() {
        return new RunNote(group, members, term, log, List.of(), committed, uptimeSeconds);
    }

    public RunNote at(long uptime) {
        return new RunNote(group, members, term, log, tickets, committed, uptime);
    }

    /**
     * Tells whether another member has run without a break since this was noted, among the same members, and has answered
     * no survey.
     */
    public boolean isBorneOutBy(RunStanding other) {
        return other.group().equals(group)
                && other.caughtUp()
                && other.members().isSameAs(members)
                && tickets.contains(other.ticket());
    }
}
