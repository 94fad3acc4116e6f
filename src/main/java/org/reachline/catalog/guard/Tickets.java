package org.reachline.catalog.guard;

import java.util.HashMap;
import java.util.Map;

/** The tickets that a candidate holds of its voters (see {@link Guard}). Thread-safe. */
public final class Tickets {
    private final Map<String, Long> latest = new HashMap<>();
    private Map<String, Long> beforeElection = Map.of();
    private long electionTerm = -1;

    public synchronized void note(String voter, long ticket) {
        latest.put(voter, ticket);
    }

    /**
     * Returns the ticket that was held when the first vote of this term was asked for, or else one that no voter takes.
     */
    public synchronized long forElection(long term, String voter) {
        if (term > electionTerm) {
            electionTerm = term;
            beforeElection = Map.copyOf(latest);
        }
        return term == electionTerm ? beforeElection.getOrDefault(voter, 0L) : 0;
    }
}
