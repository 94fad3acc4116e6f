package org.reachline.cluster.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps each job off the catalog's majority, from eight nodes on. The members that a job works on, and those that are down, are together a
 * minority. So a job that crashes all its nodes leaves the catalog running, while many jobs still use every member.
 *
 * <p>Several jobs can crash a member each. So once two members have crashed, all jobs share one minority for a while. Work under which
 * nodes were lost always does.
 *
 * <p>The shield falls if only members are left. Nodes that have crashed lately still count, or a job that has crashed them all would get
 * the members next. See {@code journal/shielded-members.md}. For one thread.
 */
final class MemberShield {
    private static final int LEAST_NODES = 8;

    /** The crashed nodes count until none has crashed for this long. Silent crashes may have any cause, and must hold up no job for longer. */
    private static final long RETURN_MILLIS = 120_000;

    /** The crashed members count until none has crashed for this long. */
    private static final long WARY_MILLIS = 300_000;

    private static final int MEMBERS_TO_BE_WARY = 2;

    private final String leader;

    /** The names of the members that have crashed lately, also before this lead. */
    private final Set<String> crashedMembers = new HashSet<>();

    /** The names of those that were told to stop, so that their return tells of no crash. */
    private final Set<String> stoppedMembers = new HashSet<>();

    /** The cores of the nodes that have crashed in a large cluster, by name. */
    private final Map<String, Integer> crashed = new HashMap<>();

    /** The nodes last asked about, and the shielded among them. */
    private List<WorkerHost> asked = List.of();

    private List<WorkerHost> askedMembers = List.of();

    /** Those nodes without some members, since thousands of waiting runs get the same few answers. */
    private final Map<Set<WorkerHost>, List<WorkerHost>> answers = new HashMap<>();

    /** The members in session, the leader last. There are none while the shield is down. */
    private List<WorkerHost> shielded = List.of();

    /** Those of them that are known to be alive. */
    private List<WorkerHost> alive = List.of();

    /** As many of those as the catalog can spare, chosen by name. The leader is not among them, since what it knows of crashes would be lost. */
    private List<WorkerHost> expendable = List.of();

    private int majority;
    private long memberCrashedAtMillis;
    private long crashedAtMillis;

    /** Whether a member has broken down. The crashed nodes then count until some node joins. */
    private boolean memberBrokeDown;

    MemberShield(String leader) {
        this.leader = leader;
    }

    /**
     * Takes in the nodes and the passing of time.
     *
     * @param members how many the catalog has, in session or not
     * @param othersCanWork whether some node that is no member stays, and has room on its disk
     * @param heardSinceMillis a member that has been silent since then counts as down
     */
    void review(Fleet fleet, int members, boolean othersCanWork, long heardSinceMillis, long nowMillis) {
        forgetOldCrashes(nowMillis);
        majority = members / 2 + 1;
        boolean stands = isLarge(fleet.size()) && (othersCanWork || !crashed.isEmpty());
        shielded = fleet.all().stream()
                .filter(host -> stands && host.catalogMember)
                .sorted(Comparator.comparing(this::leads))
                .toList();
        remember(List.of());
        // A group notices the crash of a node before the leader does.
        alive = shielded.stream()
                .filter(host -> host.heardMillis > Math.max(heardSinceMillis, host.attemptBrokeMillis))
                .toList();
        expendable = alive.stream()
                .filter(host -> !leads(host))
                .sorted(Comparator.comparing(host -> host.peer().name()))
                .limit(Math.max(0, alive.size() - majority))
                .toList();
    }

    /**
     * Returns those of some nodes that a job may have: all that are no members, the members that it works on, and as many further ones as the
     * catalog can spare. The caller must not change the list afterwards.
     *
     * @param suspect whether nodes were lost under this work. Its further members are then the expendable ones.
     */
    List<WorkerHost> openTo(ScheduledJob job, boolean suspect, List<WorkerHost> offered) {
        remember(offered);
        if (askedMembers.isEmpty()) {
            return offered;
        }
        List<WorkerHost> own = new ArrayList<>();
        List<WorkerHost> further = new ArrayList<>();
        alive.forEach(member -> (member.worksFor(job) ? own : further).add(member));
        int spare = alive.size() - majority - own.size();
        Set<WorkerHost> barred = new HashSet<>(shielded);
        if (crashedMembers.size() >= MEMBERS_TO_BE_WARY) {
            expendable.forEach(barred::remove);
        } else if (spare >= 0) {
            own.forEach(barred::remove);
            further.stream()
                    .filter(member -> (!suspect || expendable.contains(member)) && askedMembers.contains(member))
                    .sorted(Comparator.comparing(member -> member.freeCores() == 0))
                    .limit(spare)
                    .forEach(barred::remove);
        }
        return askedWithout(barred);
    }

    boolean covers(WorkerHost host) {
        return shielded.contains(host);
    }

    /** Leaves out the shielded members, unless only they are offered. */
    List<WorkerHost> preferOthers(List<WorkerHost> offered) {
        List<WorkerHost> others = offered.stream().filter(host -> !covers(host)).toList();
        return others.isEmpty() ? offered : others;
    }

    @SuppressWarnings("ReferenceEquality")
    private void remember(List<WorkerHost> offered) {
        if (offered != asked) {
            asked = offered;
            askedMembers = shielded.stream().filter(offered::contains).toList();
            answers.clear();
        }
    }

    private List<WorkerHost> askedWithout(Set<WorkerHost> barred) {
        return answers.computeIfAbsent(
                barred,
                _ -> asked.stream().filter(host -> !barred.contains(host)).toList());
    }

    /** Notes the loss of one of so many nodes. */
    void noteLost(WorkerHost host, int nodes, long nowMillis) {
        forgetOldCrashes(nowMillis);
        if (host.catalogMember && host.leaving()) {
            stoppedMembers.add(host.peer().name());
        } else if (host.catalogMember) {
            noteCrashOf(host, nowMillis);
        }
        if (isLarge(nodes) && !host.leaving()) {
            crashed.put(host.peer().name(), host.cores());
            crashedAtMillis = nowMillis;
            memberBrokeDown |= host.catalogMember && host.causeOfLoss() == NodeLoss.Cause.FAILED;
        }
    }

    /** Notes that a member's process is younger than some unfinished jobs of an earlier lead, which may have ended the one before it. */
    void noteRestarted(WorkerHost member, long nowMillis) {
        if (!stoppedMembers.remove(member.peer().name())) {
            forgetOldCrashes(nowMillis);
            noteCrashOf(member, nowMillis);
        }
    }

    private void noteCrashOf(WorkerHost member, long nowMillis) {
        crashedMembers.add(member.peer().name());
        memberCrashedAtMillis = nowMillis;
    }

    void noteJoined(WorkerHost host) {
        crashed.remove(host.peer().name());
        memberBrokeDown = false;
    }

    int crashedNodes() {
        return crashed.size();
    }

    int crashedCores() {
        return crashed.values().stream().mapToInt(Integer::intValue).sum();
    }

    private void forgetOldCrashes(long nowMillis) {
        if (nowMillis - crashedAtMillis >= RETURN_MILLIS && !memberBrokeDown) {
            crashed.clear();
        }
        if (nowMillis - memberCrashedAtMillis >= WARY_MILLIS) {
            crashedMembers.clear();
        }
    }

    private boolean leads(WorkerHost host) {
        return host.peer().name().equals(leader);
    }

    private boolean isLarge(int nodes) {
        return nodes + crashed.size() >= LEAST_NODES;
    }
}
