package org.reachline.cluster.schedule;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.reachline.check.RunRole;
import org.reachline.cluster.policy.Entitlement;
import org.reachline.cluster.policy.MethodRace;

/** Has each task's {@link MethodRace} say what its runs are entitled to, and ends the attempts of those that are entitled to nothing.
 * Deciders that no job needs yet get only idle cores, and none beside a count that has hardly begun. */
final class MethodTurns {
    private final Fleet fleet;
    private final Runs runs;
    private final Attempts attempts;

    MethodTurns(Fleet fleet, Runs runs, Attempts attempts) {
        this.fleet = fleet;
        this.runs = runs;
        this.attempts = attempts;
    }

    /** {@code idleCores} are those that the runs which are due have left. */
    void review(int idleCores, long nowMillis) {
        for (AwaitedTask task : List.copyOf(runs.awake())) {
            if (task.race != null) {
                review(task, task.race, task.confirmed ? idleCores : 0, nowMillis);
            } else if (task.spec.decides()) {
                entitle(task.runs().getFirst(), entitlementOfDeciders(task), false, nowMillis);
            }
        }
        runs.lullWaitingTasks();
    }

    private static Entitlement entitlementOfDeciders(AwaitedTask task) {
        if (task.confirmed) {
            return Entitlement.DUE;
        }
        return task.begun || task.waiters.stream().anyMatch(ScheduledJob::hasLastingCount)
                ? Entitlement.IDLE_CORES
                : Entitlement.NONE;
    }

    private void review(AwaitedTask task, MethodRace race, int idleCores, long nowMillis) {
        if (task.runs().stream().anyMatch(run -> run.attempt != null && run.attempt.unheard)) {
            return;
        }
        Run search = task.run(RunRole.SEARCH.lane(), nowMillis);
        Run composition = task.run(RunRole.COMPOSITION.lane(), nowMillis);
        race.observe(
                search.attempt == null ? search.history.progress() : search.attempt.progress,
                search.attempt == null ? 0 : search.attempt.cores(),
                Optional.ofNullable(composition.attempt).map(attempt -> attempt.progress),
                idleCores,
                nowMillis - task.reviewedAtMillis);
        task.reviewedAtMillis = nowMillis;
        List<Entitlement> lanes = race.decide(circumstancesOf(search, composition), idleCores);
        if (search.ending != null && !lanes.contains(Entitlement.DUE)) {
            attempts.finish(task, task.payer(), task.lastResort());
            return;
        }
        boolean hasCore = task.runs().stream().anyMatch(Run::holdsCores);
        boolean mayHaveIdleCores = task.confirmed && task.runs().stream().noneMatch(run -> run.suspicion.blamed());
        for (int lane = 0; lane < lanes.size(); lane++) {
            // A task that may have ended a node starts nothing on idle cores, but its compositions that are under way
            // keep their work.
            boolean helps = task.confirmed
                    && lane > RunRole.COMPOSITION.lane()
                    && task.hasRun(lane)
                    && task.run(lane, nowMillis).attempt != null;
            Entitlement entitlement = lanes.get(lane) == Entitlement.DUE || mayHaveIdleCores || helps
                    ? lanes.get(lane)
                    : Entitlement.NONE;
            if (entitlement != Entitlement.NONE || task.hasRun(lane)) {
                entitle(task.run(lane, nowMillis), entitlement, hasCore, nowMillis);
            }
        }
    }

    private Set<MethodRace.Circumstance> circumstancesOf(Run search, Run composition) {
        Set<MethodRace.Circumstance> circumstances = EnumSet.allOf(MethodRace.Circumstance.class);
        circumstances.removeIf(circumstance -> !switch (circumstance) {
            case SEARCH_FAILED -> search.ending != null;
            case COMPOSITION_FAILED -> composition.ending != null;
            case SEARCH_LACKS_ROOM -> search.retries.maySpill();
            case SEARCH_IS_SPREAD ->
                search.attempt != null
                        && search.attempt.seats().size() > 1
                        && 2 * search.history.progress().memoryBytes()
                                < fleet.size() * search.attempt.coordinator().memoryBytes();
            case ROOM_FOR_ONE -> fleet.size() == 1 && (search.hasLackedMemory() || composition.hasLackedMemory());
        });
        return circumstances;
    }

    private void entitle(Run run, Entitlement entitlement, boolean taskHasCore, long nowMillis) {
        if (entitlement != run.entitlement) {
            run.entitlement = entitlement;
            run.inheritsTurn =
                    entitlement == Entitlement.DUE && taskHasCore && run.attempt == null && !run.hasLackedMemory();
            if (run.attempt == null) {
                run.history.beginWaiting(run.inheritsTurn, nowMillis);
            }
        }
        Attempt attempt = run.attempt;
        if (attempt != null
                && (entitlement == Entitlement.NONE || (entitlement != Entitlement.DUE && crowdsOthers(attempt)))) {
            attempts.yieldCores(attempt);
        }
    }

    private static boolean crowdsOthers(Attempt attempt) {
        return attempt.hosts().stream().anyMatch(host -> host.attempts.size() > 1 && !attempt.run.maySpeculateOn(host));
    }
}
