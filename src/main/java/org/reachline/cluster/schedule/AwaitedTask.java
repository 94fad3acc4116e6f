package org.reachline.cluster.schedule;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.RunRole;
import org.reachline.check.plan.Forecast;
import org.reachline.check.plan.RaceTerms;
import org.reachline.cluster.policy.FruitlessWork;
import org.reachline.cluster.policy.MethodRace;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Sightings;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.NoVerdictException;

/**
 * A task that jobs wait for, and the runs that work on it. Unless its options force a method, it has a search and a composition, and
 * perhaps further compositions. The first whole answer counts, and the task fails only once neither method can answer.
 */
final class AwaitedTask {
    /** The failures of a search that need not be those of a composition. */
    private static final Set<NoVerdictException.Reason> LACKS_OF_ROOM = EnumSet.of(
            NoVerdictException.Reason.STATE_LIMIT,
            NoVerdictException.Reason.OUT_OF_MEMORY,
            NoVerdictException.Reason.DISK_FULL,
            NoVerdictException.Reason.OVER_BUDGET,
            NoVerdictException.Reason.TOO_MANY_PATHS);

    final TaskSpec spec;

    /** Its first is read in each dispatch, and this set finds that with fewer reads than the JDK's. */
    final SequencedSet<ScheduledJob> waiters = new ObjectLinkedOpenHashSet<>(1);

    final @Nullable MethodRace race;

    /** Its own work since its last verdict, if it is the deciders'. */
    final FruitlessWork deciding = new FruitlessWork();

    /** Whether some job cannot end without it. */
    boolean confirmed;

    /** When its race was last looked at. */
    long reviewedAtMillis;

    /** Whether any of its runs has had an attempt. */
    boolean begun;

    /** When the first of them began. */
    long begunAtMillis;

    /** The breakdown of the last leader, if it had a part in that. */
    @Nullable
    NodeLoss inheritedLoss;

    /** By their lanes. Each dispatch goes through those of every task, so they are in the list that takes the fewest reads. */
    private List<Run> runs = List.of();

    private @Nullable Sightings sightings;

    private boolean tracesLackRoom;

    /** Those of its spec, with any forecast that has come since. */
    private @Nullable RaceTerms terms;

    /** Stands in for a forecast until there is one. */
    private long leastMillis;

    AwaitedTask(TaskSpec spec, long nowMillis) {
        this.spec = spec;
        terms = spec.race();
        reviewedAtMillis = nowMillis;
        race = spec.race() == null
                ? null
                : new MethodRace(spec.race(), spec.options().maxStates());
    }

    String name() {
        return spec.run();
    }

    /** Takes what a similar task has taken. */
    void expect(Forecast similar) {
        terms = requireNonNull(terms).expecting(similar);
        requireNonNull(race).expect(similar);
        leastMillis = 0;
        runs.forEach(run -> run.history.expect(run.estimate().cpuMillis()));
    }

    /** Takes what a similar task has had so far, by either method. */
    void expectAtLeast(long millis) {
        leastMillis = millis;
        runs.forEach(run -> run.history.expect(millis));
    }

    /** Returns what to expect of a composition, or else of a search. */
    Estimate estimate(boolean composed) {
        return terms == null ? spec.estimate() : terms.estimate(composed);
    }

    /** Returns the exact number of nodes that the user asked for, or 0. That number binds the count, and must cost no trace. */
    int spread() {
        return tracesLackRoom ? 0 : spec.options().spread();
    }

    /** Notes why an attempt of its search has ended. */
    void searchFailed(NoVerdictException.Reason reason) {
        tracesLackRoom |= LACKS_OF_ROOM.contains(reason)
                && sightings != null
                && sightings.interim() != null
                && sightings.undecidedClaims() == 0;
    }

    /** Whether its search has lacked room after the states were counted and the claims judged. */
    boolean tracesLackRoom() {
        return tracesLackRoom;
    }

    /** Returns the job that its work is charged to. */
    ScheduledJob payer() {
        return waiters.getFirst();
    }

    /** Returns those that it has needed so far, the search first. */
    List<Run> runs() {
        return runs;
    }

    boolean hasRun(int lane) {
        return find(lane) != null;
    }

    /** Returns the run in a {@link RunRole#lane}, which may be new. */
    Run run(int lane, long nowMillis) {
        Run run = find(lane);
        if (run == null) {
            run = new Run(this, lane, nowMillis);
            run.history.expect(Math.max(leastMillis, run.estimate().cpuMillis()));
            if (inheritedLoss != null) {
                run.suspicion.blame(inheritedLoss, 0, true);
            }
            runs = List.copyOf(Stream.concat(runs.stream(), Stream.of(run))
                    .sorted(Comparator.comparingInt(one -> one.lane))
                    .toList());
        }
        return run;
    }

    private @Nullable Run find(int lane) {
        for (Run run : runs) {
            if (run.lane == lane) {
                return run;
            }
        }
        return null;
    }

    /** Returns what users see: the states that were explored, and the phase of a run that is at work. */
    Progress progress() {
        List<Run> working = runs().stream().filter(run -> run.attempt != null).toList();
        Progress all = sum(runs());
        Progress shown = working.isEmpty() ? all : sum(working);
        return new Progress(
                        all.states(),
                        shown.frontier(),
                        shown.phase(),
                        all.cpuMillis(),
                        shown.usefulCores(),
                        shown.memoryBytes(),
                        shown.time(),
                        shown.judging())
                .withZones(all.zones());
    }

    private static Progress sum(Collection<Run> runs) {
        return runs.stream()
                .map(run -> run.composes() ? run.history.progress().withoutStates() : run.history.progress())
                .reduce(Progress::plus)
                .orElse(Progress.NONE);
    }

    /** Takes the processor time that one of its runs has had. */
    void spend(long cpuMillis) {
        deciding.spend(cpuMillis);
        waiters.forEach(job -> job.counting.spend(cpuMillis));
    }

    /** Notes that it has a further verdict, its counts, or its end. */
    void noteGain() {
        deciding.noteGain();
        for (ScheduledJob job : waiters) {
            job.hasNews |= job.driver == null && spec.decides();
            if (!spec.decides()) {
                job.counting.noteGain();
            }
        }
    }

    /** Passes on what a run has met to the jobs, and what it has judged to the other runs. */
    void sighted(Run finder, Sightings latest) {
        if (finder.sightings != null
                && latest.interim() != null
                && latest.undecidedClaims() < finder.sightings.undecidedClaims()) {
            finder.suspicion.progressed();
        }
        if (latest.interim() != null
                && (sightings == null
                        || sightings.interim() == null
                        || latest.undecidedClaims() < sightings.undecidedClaims())) {
            noteGain();
        }
        finder.sightings = finder.sightings == null ? latest : finder.sightings.orMore(latest);
        sightings = sightings == null ? latest : sightings.orMore(latest);
        waiters.forEach(this::tellSightings);
        for (Run run : runs()) {
            if (run.attempt != null && !run.equals(finder)) {
                run.attempt.tellVerdicts(latest);
            }
        }
    }

    void tellSightings(ScheduledJob waiter) {
        tellSightings(waiter, false);
    }

    private void tellSightings(ScheduledJob waiter, boolean retracted) {
        if (sightings != null && waiter.driver != null) {
            waiter.driver.send(new LeaderOrder.Sighted(waiter.id(), name(), sightings, retracted));
        }
    }

    /** Tells a new attempt what all before it have judged. */
    void tellVerdicts(Attempt attempt) {
        runs().stream().flatMap(run -> Stream.ofNullable(run.sightings)).forEach(attempt::tellVerdicts);
    }

    /** Forgets all counts and verdicts so far, since they may come from a run with a defect. */
    void distrust() {
        runs().forEach(run -> run.sightings = null);
        sightings = sightings == null ? null : new Sightings(sightings.count(), sightings.packed(), null, 0);
        waiters.forEach(waiter -> tellSightings(waiter, true));
    }

    /** Takes the last word of one run, and returns that of the task unless another run may do better. */
    Optional<TaskEnding> after(Run run, TaskEnding ending) {
        run.ending = ending;
        if (race == null) {
            return Optional.of(ending);
        }
        if (ending instanceof TaskEnding.Answered answered && !answered.leavesPaths()) {
            return Optional.of(answered.took() == null ? answered : answered.withTook(race.lesson(answered.took())));
        }
        boolean binding = !run.composes()
                && ending instanceof TaskEnding.NoVerdict none
                && !LACKS_OF_ROOM.contains(none.reason());
        return binding || (endingOf(RunRole.SEARCH) != null && endingOf(RunRole.COMPOSITION) != null)
                ? Optional.of(lastResort())
                : Optional.empty();
    }

    /**
     * Returns, once the search has ended, an answer that lacks some paths, or else the search's failure. One that only hits a limit
     * cannot say why, but the cause that ended the composition often does.
     */
    TaskEnding lastResort() {
        TaskEnding searched = requireNonNull(endingOf(RunRole.SEARCH));
        for (Run run : runs()) {
            if (run.ending instanceof TaskEnding.Answered answered) {
                return answered;
            }
        }
        return searched instanceof TaskEnding.NoVerdict limit
                        && (limit.reason() == NoVerdictException.Reason.STATE_LIMIT
                                || limit.reason() == NoVerdictException.Reason.OUT_OF_MEMORY)
                        && endingOf(RunRole.COMPOSITION) instanceof TaskEnding.NoVerdict cause
                        && cause.reason() == NoVerdictException.Reason.OVER_BUDGET
                ? new TaskEnding.NoVerdict(limit.reason(), limit.message() + "; " + cause.message(), limit.witnesses())
                : searched;
    }

    private @Nullable TaskEnding endingOf(RunRole role) {
        Run run = find(role.lane());
        return run == null ? null : run.ending;
    }
}
