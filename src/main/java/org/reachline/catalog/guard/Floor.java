package org.reachline.catalog.guard;

import org.reachline.catalog.protocol.Position;

/** The most that a member can have promised before it restarted: to follow no earlier term, and to keep a log. */
public record Floor(long term, Position log) {
    /**
     * Tells whether a candidate, which may be this member, can have its vote. It may have voted in the floor's term.
     */
    public boolean allowsVote(long electionTerm, Position candidateLog) {
        return electionTerm > term && candidateLog.compareTo(log) >= 0;
    }

    public boolean allowsLeader(long leaderTerm) {
        return leaderTerm >= term;
    }
}
