package org.reachline.explore.message;

import java.util.List;
import org.reachline.platform.transport.Peer;

/** A party of an attempt, and its node. No number is given twice in an attempt. */
public record SearchParty(int number, Peer node) {
    /** The number of the coordinator. Workers count from 0. */
    public static final int COORDINATOR = -1;

    public static List<Peer> nodesOf(List<SearchParty> seats) {
        return seats.stream().map(SearchParty::node).distinct().toList();
    }
}
