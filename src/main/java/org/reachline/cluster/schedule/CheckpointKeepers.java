package org.reachline.cluster.schedule;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.jobs.LeadNumbering;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Report;
import org.reachline.platform.transport.Peer;

/**
 * Gives each run that has checkpoints, but no search under way, a node that replaces their lost copies. That takes no core. A keeper is heard only
 * until an attempt begins, so it never puts an old checkpoint before a newer one.
 *
 * <p>A keeper polls the holders, so a cluster whose nodes are all well appoints none for a run that waits only briefly.
 */
final class CheckpointKeepers {
    /** Files can also vanish from a node that is well. */
    private static final long ROUND_MILLIS = 600_000;

    private record Keeper(WorkerHost host, long number) {}

    private final CheckpointLedger checkpoints;
    private final LeadNumbering numbering;
    private final Fleet fleet;
    private final Runs runs;
    private final Attempts attempts;
    private final Orphans orphans;
    private final Map<String, Keeper> byRun = new LinkedHashMap<>();

    /** The runs that may have lost a copy. */
    private final Set<String> doubted = new LinkedHashSet<>();

    private List<WorkerHost> usableBefore = List.of();
    private long roundAtMillis = Long.MIN_VALUE;

    CheckpointKeepers(Lead lead, Fleet fleet, Runs runs, Attempts attempts, Orphans orphans) {
        this.checkpoints = lead.checkpoints();
        this.numbering = lead.numbering();
        this.fleet = fleet;
        this.runs = runs;
        this.attempts = attempts;
        this.orphans = orphans;
    }

    void review(long nowMillis) {
        List<WorkerHost> usable = fleet.usable(nowMillis);
        new LinkedHashMap<>(byRun).forEach((run, keeper) -> {
            if (!isHeard(run, keeper) || !usable.contains(keeper.host())) {
                byRun.remove(run);
                keeper.host().send(new LeaderOrder.DropAttempt(run, keeper.number()));
            }
        });
        if (nowMillis >= roundAtMillis || !usable.equals(usableBefore)) {
            roundAtMillis = nowMillis + ROUND_MILLIS;
            usableBefore = usable;
            doubted.addAll(checkpoints.runs());
            attempts.all().forEach(attempt -> doubted.add(attempt.run.task.name()));
        }
        doubted.removeIf(run -> !runs.needsFiles(run));
        for (String run : doubted) {
            if (!byRun.containsKey(run) && waits(run) && !usable.isEmpty()) {
                appoint(run, usable);
            }
        }
    }

    /** Takes a keeper's entry, and tells whether it was one. */
    boolean commit(Report.Commit commit) {
        Keeper keeper = byRun.get(commit.run());
        if (keeper == null || keeper.number() != commit.attempt() || !isHeard(commit.run(), keeper)) {
            return false;
        }
        CheckpointLedger.Mark mark = checkpoints.newest(commit.run()).orElseThrow();
        attempts.acknowledge(keeper.host(), commit, checkpoints.commit(commit.run(), mark, commit.entry()));
        return true;
    }

    private void appoint(String run, List<WorkerHost> usable) {
        List<WorkerHost> workers = fleet.offCatalog(usable);
        List<WorkerHost> choice = workers.isEmpty() ? usable : workers;
        Keeper keeper = new Keeper(choice.get(Math.floorMod(run.hashCode(), choice.size())), numbering.next());
        byRun.put(run, keeper);
        List<Peer> spares = fleet.spares(List.of(new AttemptSeat(keeper.host(), 0)), usable, run.hashCode());
        keeper.host().send(new LeaderOrder.Keep(run, keeper.number(), spares, checkpoints.entries(run)));
    }

    private boolean isHeard(String run, Keeper keeper) {
        return waits(run)
                && search(run)
                        .map(search -> search.lastAttempt < keeper.number())
                        .orElse(true);
    }

    private boolean waits(String run) {
        return checkpoints.runs().contains(run)
                && !orphans.has(run)
                && search(run).map(search -> search.attempt).isEmpty();
    }

    private Optional<Run> search(String run) {
        return runs.find(run).map(task -> task.runs().getFirst()).filter(first -> !first.composes());
    }
}
