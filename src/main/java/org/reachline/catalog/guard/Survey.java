package org.reachline.catalog.guard;

import java.util.Map;
import java.util.Optional;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.platform.transport.Peer;

/**
 * What the other members of a group told one that wants to rejoin it, since that one's last run has ended.
 *
 * @param others by their names
 */
public record Survey(GroupId group, Map<String, RunStanding> others) {
    /**
     * Returns a leader beyond whose term a majority of the whole group, not counting the asker, has not moved. No later
     * leader was elected, then, and this one holds all that the asker ever acknowledged.
     */
    public Optional<RunStanding> confirmedLeader() {
        return others.values().stream()
                .filter(leader -> leader.leads() && leader.group().equals(group))
                .filter(leader -> leader.members().hasMajority(member -> confirms(member, leader)))
                .findFirst();
    }

    private boolean confirms(Peer member, RunStanding leader) {
        RunStanding run = others.get(member.name());
        return run != null && run.group().equals(group) && run.term() <= leader.term();
    }
}
