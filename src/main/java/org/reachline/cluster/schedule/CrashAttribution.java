package org.reachline.cluster.schedule;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The nodes that were lost under one piece of work, a run or a job's driver, since it last made progress. They may have
 * crashed, or the work may have ended them. So work under suspicion is first kept from the catalog's majority, then
 * made to pause, and given up only if its nodes keep ending, and no others do.
 *
 * <p>Only nodes that are known to have broken down make it wait without a limit. Other losses end it only once a {@link LossTrail}
 * rules out chance, and a try on other nodes rules out bad ones.
 */
final class CrashAttribution {
    static final int MOST_ENDED_NODES = 30;

    private static final int LOSSES_TO_SUSPECT = 2;
    private static final int LOSSES_TO_PAUSE = 3;
    private static final int UNBLAMED_SHARED_LOSSES = 4;
    private static final int LOSSES_TO_TRY_OTHERS = 3;

    /** So many origins are not all bad. */
    private static final int ORIGINS_BEYOND_DOUBT = MOST_ENDED_NODES / LOSSES_TO_TRY_OTHERS;

    /** After so many losses of other nodes, a try on a member is worth an outage of the catalog. */
    private static final int LOSSES_TO_RISK_THE_CATALOG = 12;

    private static final long FIRST_PAUSE_MILLIS = 1_000;

    /** The pause doubles up to this, and stays so until the losses are so many that the work has most likely caused them. */
    private static final long USUAL_PAUSE_MILLIS = 60_000;

    private static final int LOSSES_TO_PAUSE_LONGER = 30;
    private static final long LONGEST_PAUSE_MILLIS = 1_800_000;

    /** Nodes of one machine that are lost this soon after each other are lost to one event. */
    private static final long ONE_EVENT_MILLIS = 30_000;

    /** A node that is restarted by itself is back within this time. */
    private static final long RESTART_MILLIS = 30_000;

    /** Work that ends its nodes does so at about the same age. One that gets twice as old, and this much more, is cleared. */
    private static final long OUTLIVING_MILLIS = 10_000;

    /** An origin whose nodes keep being lost is left out until it has lost none for this long. */
    private static final long SHUNNING_MILLIS = 60_000;

    private final List<NodeLoss> losses = new ArrayList<>();

    /** Those of them that have hit other jobs too, an idle driver, or a group, which the faults of all its nodes hit. */
    private final Set<NodeLoss> shared = new HashSet<>();

    /** All losses with the excused ones, which speak against their nodes though not against the work. */
    private final ListMultimap<String, NodeLoss> setbacksByOrigin = ArrayListMultimap.create();

    /** The nodes that were told to stop under it, which is never its doing. */
    private final Set<String> stoppedNodes = new HashSet<>();

    /** The origins that are more likely at fault than the work, and when it does without them. */
    private final Map<String, Shunning> shunned = new HashMap<>();

    private final LossTrail trail = new LossTrail();

    private LastResort lastResort = LastResort.UNASKED;
    private long shunsAnyUntilMillis = Long.MIN_VALUE;
    private long lostAtMillis;
    private long oldestLostMillis;
    private boolean lostAlone;
    private boolean anyTriedInVain;

    /** A try on a member that the catalog cannot spare even when all are up. */
    private enum LastResort {
        UNASKED,
        ALLOWED,
        /** An earlier leader allowed it, and is gone. */
        SPENT
    }

    private record Shunning(long sinceMillis, long untilMillis) {}

    /** Records the loss of a node on which the work had run for so long, and was at work on it and on no other if {@code alone}. */
    void blame(NodeLoss loss, long ageMillis, boolean alone) {
        oldestLostMillis = Math.max(oldestLostMillis, ageMillis);
        if (loss.stopped()) {
            if (!stoppedNodes.add(loss.node())) {
                shun(loss);
            }
        } else if (loss.failed() || losses.isEmpty() || !oneEvent(losses.getLast(), loss)) {
            losses.add(loss);
            if (!loss.failed() && (!alone || loss.jobs() > 1)) {
                shared.add(loss);
            }
            trail.add(loss, ageMillis);
            setbacksByOrigin.put(loss.origin(), loss);
            anyTriedInVain |= setbacksByOrigin.get(loss.origin()).size() >= LOSSES_TO_TRY_OTHERS;
            lostAlone = alone;
            lostAtMillis = loss.atMillis();
            if (losses.size() >= LOSSES_TO_SUSPECT && (!suspected() || lastOriginAloneFlaps())) {
                shun(loss);
            }
        }
    }

    /** Whether this work has most likely caused a loss that it was blamed for. */
    boolean explains(NodeLoss loss) {
        return trail.explains(loss);
    }

    /** Notes the loss of any node, whatever it ran, once that has been blamed. */
    void witness(NodeLoss loss, boolean explained) {
        trail.witness(loss, explained);
        if (shuns(loss.origin(), loss.atMillis())) {
            shun(loss);
        }
    }

    /** A node was lost that ran nothing under suspicion, so nodes crash for other reasons. */
    void excuse(NodeLoss other) {
        List<NodeLoss> excusable =
                losses.stream().filter(loss -> other.failed() || !loss.failed()).toList();
        List<NodeLoss> alike = excusable.stream()
                .filter(loss -> loss.origin().equals(other.origin()))
                .toList();
        if (!alike.isEmpty()) {
            shun(other);
            losses.removeAll(alike);
        } else if (!excusable.isEmpty()) {
            losses.remove(excusable.getFirst());
        }
    }

    void progressed() {
        shared.clear();
        losses.clear();
        setbacksByOrigin.clear();
        anyTriedInVain = false;
        stoppedNodes.clear();
    }

    /** Notes that the work has run for so long on its present nodes. */
    void survived(long ageMillis) {
        if (outlives(ageMillis, oldestLostMillis)) {
            progressed();
        }
    }

    static boolean outlives(long millis, long oldestLostMillis) {
        return millis > 2 * oldestLostMillis + OUTLIVING_MILLIS;
    }

    /** Asks for its last resort, once nothing else is left to tell it from bad nodes. */
    void seekLastResort(Fleet fleet, BooleanSupplier asking) {
        if (setbacksByOrigin.size() >= LOSSES_TO_RISK_THE_CATALOG
                && !endedANode()
                && fleet.allMembersUp()
                && !fleet.catalogOutlivesALoss()) {
            lastResort = asking.getAsBoolean() ? LastResort.ALLOWED : LastResort.SPENT;
        }
    }

    boolean any() {
        return !losses.isEmpty();
    }

    /** Whether any loss is held against it. */
    boolean blamed() {
        return blamedLosses() > 0;
    }

    /** Whether it is kept from the catalog's members. Silent losses that all have one origin speak only against that. */
    boolean confined() {
        return suspected() && (endedANode() || blamedLosses() >= LOSSES_TO_SUSPECT);
    }

    /**
     * A shared loss says little about this work, so the first few are not held against it. Work that does end its nodes is still found out in
     * a cluster where it never runs alone.
     */
    private int blamedLosses() {
        return losses.size()
                - (int) Math.min(
                        UNBLAMED_SHARED_LOSSES,
                        losses.stream().filter(shared::contains).count());
    }

    private boolean suspected() {
        return any()
                && (endedANode()
                        || losses.stream().map(NodeLoss::origin).distinct().count() >= LOSSES_TO_SUSPECT);
    }

    /** Whether some origin has been lost under it so often that only a try elsewhere can tell why. */
    boolean wasTriedInVain() {
        return anyTriedInVain;
    }

    /** Whether it is kept from any nodes that it could otherwise have. */
    boolean narrowed(long nowMillis) {
        return nowMillis < shunsAnyUntilMillis || anyTriedInVain || confined();
    }

    /**
     * Whether a node has broken down under it. It then risks no majority, even if other work was there too: to let all of that go on
     * would let the guilty part stop the whole cluster.
     */
    boolean endedANode() {
        return losses.stream().anyMatch(NodeLoss::failed);
    }

    boolean exhausted() {
        return losses.stream().filter(NodeLoss::failed).count() >= MOST_ENDED_NODES
                || (losses.size() >= MOST_ENDED_NODES && confined() && triedElsewhere() && trail.followsTheWork());
    }

    private boolean triedElsewhere() {
        return lastResort == LastResort.SPENT
                || setbacksByOrigin.keySet().size() >= ORIGINS_BEYOND_DOUBT
                || setbacksByOrigin.values().stream().anyMatch(NodeLoss::member);
    }

    /** Returns the nodes on which the work may start now. With none, it waits. */
    List<WorkerHost> mayStartOn(List<WorkerHost> usable, int leastCores, int spread, Fleet fleet, long nowMillis) {
        if (blamedLosses() >= LOSSES_TO_PAUSE && nowMillis - lostAtMillis < pauseMillis()) {
            return List.of();
        }
        List<WorkerHost> allowed = mayRunOn(usable, leastCores, spread, fleet, nowMillis);
        if (losses.size() == 1 && lostAlone && Math.max(leastCores, spread) <= 1 && !fleet.allMembersUp()) {
            List<WorkerHost> plain = plainNodes(allowed);
            return plain.isEmpty() ? allowed : plain;
        }
        return allowed;
    }

    /**
     * Returns the nodes that work may have which needs so many cores, and was told to spread over so many nodes. If it is
     * confined, they are no members, or as few as it needs, of which the leader comes last.
     */
    List<WorkerHost> mayRunOn(List<WorkerHost> usable, int leastCores, int spread, Fleet fleet, long nowMillis) {
        if (!narrowed(nowMillis)) {
            return usable;
        }
        int cores = Math.max(1, leastCores);
        List<WorkerHost> steady =
                usable.stream().filter(host -> !shuns(host, fleet, nowMillis)).toList();
        List<WorkerHost> hosts = WorkerHost.coresOf(steady) < cores ? usable : steady;
        if (endedANode()) {
            return sparingMembers(hosts, cores, 0, fleet, nowMillis);
        }
        List<WorkerHost> promising = notTriedInVain(hosts, cores, fleet);
        return confined() ? sparingMembers(promising, cores, spread, fleet, nowMillis) : promising;
    }

    /**
     * Leaves out the nodes that keep being lost, if the others are enough: only a try elsewhere tells them from work that ends its nodes.
     * For confined work a member stands in once, while the catalog can spare it. The leader does so only as the last resort, since what is known of the work would be lost with it.
     */
    private List<WorkerHost> notTriedInVain(List<WorkerHost> hosts, int cores, Fleet fleet) {
        if (hosts.stream().allMatch(host -> lossesOf(host, fleet) < LOSSES_TO_TRY_OTHERS)) {
            return hosts;
        }
        boolean confined = confined();
        List<WorkerHost> others = hosts.stream()
                .filter(host -> (host.catalogMember && confined)
                        ? (lossesOf(host, fleet) == 0 && mayStandIn(host, fleet))
                        : lossesOf(host, fleet) < LOSSES_TO_TRY_OTHERS)
                .toList();
        return WorkerHost.coresOf(others) < cores ? hosts : others;
    }

    private boolean mayStandIn(WorkerHost member, Fleet fleet) {
        return fleet.catalogOutlivesALoss()
                ? !fleet.leads(member)
                : (lastResort == LastResort.ALLOWED && fleet.allMembersUp());
    }

    /** Counts the losses of a node's origin, but not those that it has outlived. */
    private long lossesOf(WorkerHost host, Fleet fleet) {
        return setbacksByOrigin.get(fleet.originOf(host)).stream()
                .filter(loss -> loss.atMillis() <= host.joinedMillis)
                .count();
    }

    private List<WorkerHost> sparingMembers(List<WorkerHost> hosts, int cores, int nodes, Fleet fleet, long nowMillis) {
        List<WorkerHost> allowed = new ArrayList<>(plainNodes(hosts));
        int missing = cores - WorkerHost.coresOf(allowed);
        boolean anyMember = mayRiskAMember(fleet, nowMillis);
        if (!anyMember && !endsOnlyChildren(fleet, nowMillis)) {
            return missing > 0 ? List.of() : allowed;
        }
        Iterator<WorkerHost> members = hosts.stream()
                .filter(host -> host.catalogMember && (anyMember || host.isChild()))
                .sorted(Comparator.comparing(fleet::leads))
                .iterator();
        while ((missing > 0 || allowed.size() < nodes) && members.hasNext()) {
            allowed.add(members.next());
            missing -= allowed.getLast().cores();
        }
        return missing > 0 && !anyMember ? List.of() : allowed;
    }

    /** Whether all that has broken down under it are children that their members have replaced. Nodes that were lost otherwise are first given time to return. */
    private boolean endsOnlyChildren(Fleet fleet, long nowMillis) {
        return endedANode()
                && losses.stream()
                        .allMatch(loss -> loss.failed()
                                ? (loss.inChild() && fleet.find(loss.node()).isPresent())
                                : nowMillis - lostAtMillis >= RESTART_MILLIS);
    }

    /**
     * Whether the last two losses have one origin, and none was a breakdown. No second origin is left out for this, or work
     * that ends its nodes would be driven onto the members.
     */
    private boolean lastOriginAloneFlaps() {
        return !endedANode()
                && losses.getLast()
                        .origin()
                        .equals(losses.get(losses.size() - 2).origin())
                && lostAtMillis >= shunsAnyUntilMillis;
    }

    private void shun(NodeLoss loss) {
        shunsAnyUntilMillis = loss.atMillis() + SHUNNING_MILLIS;
        shunned.merge(
                loss.origin(),
                new Shunning(loss.atMillis(), shunsAnyUntilMillis),
                (former, next) -> next.sinceMillis() < former.untilMillis()
                        ? new Shunning(former.sinceMillis(), next.untilMillis())
                        : next);
    }

    boolean shuns(String origin, long nowMillis) {
        Shunning shunning = shunned.get(origin);
        return shunning != null && nowMillis < shunning.untilMillis();
    }

    /** A node that has stayed up while others of its machine were lost does not share their fault. */
    boolean shuns(WorkerHost host, Fleet fleet, long nowMillis) {
        Shunning shunning = shunned.get(fleet.originOf(host));
        return shunning != null && nowMillis < shunning.untilMillis() && host.joinedMillis >= shunning.sinceMillis();
    }

    /** The lost nodes are first given time to return. */
    private boolean mayRiskAMember(Fleet fleet, long nowMillis) {
        boolean waited = nowMillis - lostAtMillis >= RESTART_MILLIS;
        return fleet.catalogOutlivesALoss()
                || (fleet.allMembersUp() ? waited || !fleet.awaitsNodes(nowMillis) : waited && !endedANode());
    }

    private long pauseMillis() {
        int doublings = Math.min(LOSSES_TO_PAUSE_LONGER, losses.size() - LOSSES_TO_PAUSE);
        long mostMillis = Math.clamp(
                USUAL_PAUSE_MILLIS * (losses.size() - LOSSES_TO_PAUSE_LONGER),
                USUAL_PAUSE_MILLIS,
                LONGEST_PAUSE_MILLIS);
        return Math.min(mostMillis, FIRST_PAUSE_MILLIS << doublings);
    }

    private static boolean oneEvent(NodeLoss first, NodeLoss next) {
        return first.origin().equals(next.origin())
                && !first.node().equals(next.node())
                && next.atMillis() - first.atMillis() < ONE_EVENT_MILLIS;
    }

    private static List<WorkerHost> plainNodes(List<WorkerHost> hosts) {
        return hosts.stream().filter(host -> !host.catalogMember).toList();
    }
}
