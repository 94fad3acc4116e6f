package org.reachline.cluster.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/**
 * The nodes that were lost under one piece of work, a run or a job's driver, since it last made progress. Nothing tells
 * whether they crashed or the work ended them. So work under suspicion is first kept from the catalog's majority, then
 * made to pause, and given up only if the losses follow it and nothing else.
 */
final class Suspicion {
    static final int MOST_LOSSES = 30;

    private static final int LOSSES_TO_SUSPECT = 2;

    /** From here on it pauses after each loss, and waits for a missing member however long that takes. */
    private static final int LOSSES_TO_RESTRAIN = 3;

    private static final long FIRST_PAUSE_MILLIS = 1_000;
    private static final long LONGEST_PAUSE_MILLIS = 60_000;

    /** Work that ends its nodes does so at about the same age. One that gets twice as old, and this much more, is cleared. */
    private static final long OUTLIVING_MILLIS = 10_000;

    private int losses;
    private long lostAtMillis;
    private long oldestLostMillis;
    private boolean lostAlone;

    /** Records the loss of a node on which the work had run for so long, and on no other if {@code alone}. */
    void blame(long ageMillis, boolean alone, long nowMillis) {
        losses++;
        lostAlone = alone;
        lostAtMillis = nowMillis;
        oldestLostMillis = Math.max(oldestLostMillis, ageMillis);
    }

    /** A node was lost that ran nothing under suspicion, so nodes crash for other reasons. */
    void excuseOne() {
        losses = Math.max(0, losses - 1);
    }

    void progressed() {
        losses = 0;
    }

    /** Notes that the work has run for so long on its present nodes. */
    void survived(long ageMillis) {
        if (ageMillis > 2 * oldestLostMillis + OUTLIVING_MILLIS) {
            progressed();
        }
    }

    boolean any() {
        return losses > 0;
    }

    /** Whether it is kept from nodes that it could otherwise have. */
    boolean confined() {
        return losses >= LOSSES_TO_SUSPECT;
    }

    boolean exhausted() {
        return losses >= MOST_LOSSES;
    }

    /** Returns the nodes on which the work may start now, if it needs so many cores. With none, it waits. */
    List<Host> mayStartOn(List<Host> usable, int leastCores, Fleet fleet, long nowMillis) {
        if (losses >= LOSSES_TO_RESTRAIN && nowMillis - lostAtMillis < pauseMillis()) {
            return List.of();
        }
        if (losses == 1 && lostAlone && leastCores <= 1 && !fleet.allMembersUp()) {
            List<Host> plain = plainNodes(usable);
            return plain.isEmpty() ? usable : plain;
        }
        return mayRunOn(usable, leastCores, fleet, nowMillis);
    }

    /** Returns the nodes that the work may have: no members, or as few as it needs, of which the leader comes last. */
    List<Host> mayRunOn(List<Host> usable, int leastCores, Fleet fleet, long nowMillis) {
        if (!confined()) {
            return usable;
        }
        List<Host> allowed = new ArrayList<>(plainNodes(usable));
        int missing = Math.max(1, leastCores) - Host.coresOf(allowed);
        if (missing > 0 && !mayRiskAMember(fleet, nowMillis)) {
            return List.of();
        }
        Iterator<Host> members = usable.stream()
                .filter(host -> host.catalogMember)
                .sorted(Comparator.comparing(fleet::leads))
                .iterator();
        while (missing > 0 && members.hasNext()) {
            allowed.add(members.next());
            missing -= allowed.getLast().cores();
        }
        return allowed;
    }

    /** The lost nodes are first given time to return. */
    private boolean mayRiskAMember(Fleet fleet, long nowMillis) {
        boolean waited = nowMillis - lostAtMillis >= LONGEST_PAUSE_MILLIS;
        return fleet.allMembersUp()
                ? fleet.catalogOutlivesALoss() || waited || !fleet.awaitsNodes(nowMillis)
                : waited && losses < LOSSES_TO_RESTRAIN;
    }

    private long pauseMillis() {
        return Math.min(LONGEST_PAUSE_MILLIS, FIRST_PAUSE_MILLIS << Math.min(MOST_LOSSES, losses - LOSSES_TO_RESTRAIN));
    }

    private static List<Host> plainNodes(List<Host> hosts) {
        return hosts.stream().filter(host -> !host.catalogMember).toList();
    }
}
