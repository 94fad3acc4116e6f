package org.reachline.cluster.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which of the catalog's members are kept from work, so that no job can take the catalog down. Nodes that have crashed lately still count for
 * the cluster's size, or a job that has crashed them all would get the members next. See {@code journal/shielded-members.md}. For one thread.
 */
final class MemberShield {
    /** From this many nodes on, a majority of the members, and at least three, take only work that cannot do without them. */
    private static final int LEAST_NODES = 8;

    private static final int LEAST_MEMBERS = 3;

    /** The crashed nodes count until none has crashed for this long. Silent crashes may have any cause, and must hold up no job for longer. */
    private static final long RETURN_MILLIS = 120_000;

    /** A node that is restarted by itself is back within this time. */
    private static final long RESTART_MILLIS = 30_000;

    /** The cores of the nodes that have crashed in a large cluster, by name. */
    private final Map<String, Integer> crashed = new HashMap<>();

    private Set<String> shielded = Set.of();
    private long crashedAtMillis;
    private boolean restartIsOverdue;

    /** Whether a member has broken down too, after all other nodes. The rest then stay shielded until some node joins. */
    private boolean lostStandIn;

    /** Chooses the leader, and then the members that no leader has appointed. */
    void choose(Set<String> members, String leader, Set<String> appointed) {
        shielded = members.stream()
                .sorted(Comparator.<String, Boolean>comparing(name -> !name.equals(leader))
                        .thenComparing(appointed::contains)
                        .thenComparing(Comparator.naturalOrder()))
                .limit(Math.max(LEAST_MEMBERS, members.size() / 2 + 1))
                .collect(Collectors.toSet());
    }

    /** Tells whether a node is kept from work while so many are in session. */
    boolean covers(WorkerHost host, int nodes) {
        return isLarge(nodes) && shielded.contains(host.peer().name());
    }

    /** Notes the loss of one of so many nodes. */
    void noteLost(WorkerHost host, int nodes, long nowMillis) {
        review(nowMillis);
        if (isLarge(nodes) && !host.leaving()) {
            crashed.put(host.peer().name(), host.cores());
            crashedAtMillis = nowMillis;
            restartIsOverdue = false;
            lostStandIn |= nodes <= shielded.size() && host.causeOfLoss() == NodeLoss.Cause.FAILED;
        }
    }

    void noteJoined(WorkerHost host) {
        crashed.remove(host.peer().name());
        lostStandIn = false;
    }

    /** Is to be called as time passes. */
    void review(long nowMillis) {
        restartIsOverdue = nowMillis - crashedAtMillis >= RESTART_MILLIS;
        if (nowMillis - crashedAtMillis >= RETURN_MILLIS && !lostStandIn) {
            crashed.clear();
        }
    }

    int crashedNodes() {
        return crashed.size();
    }

    int crashedCores() {
        return crashed.values().stream().mapToInt(Integer::intValue).sum();
    }

    boolean restartIsOverdue() {
        return restartIsOverdue;
    }

    private boolean isLarge(int nodes) {
        return nodes + crashed.size() >= LEAST_NODES;
    }
}
