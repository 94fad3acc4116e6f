package org.reachline.compose;

import com.google.common.math.LongMath;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.compose.layout.TaskLayouts;
import org.reachline.model.Instance;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.TimeScale;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.WaitingClaims;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.semantics.space.SpaceLimitException;

/**
 * One composition. One layout of the levels can cost thousands of times more than another, and nothing tells which but
 * trying. So the favourite's search is interrupted at ever longer intervals, for shorter trials of the others. The first
 * to finish wins. Otherwise one that has found states faster becomes the favourite, and starts again. The orders of a plain
 * net are judged by their {@link Standings}, and those of components in a {@link Knockout}. An order that known states have
 * brought is also challenged once all states are found, by a whole race without them.
 */
final class VariableOrderRace {
    private static final int INTERVAL_GROWTH = 4;
    private static final int PLACES_HANDICAP = 2;
    private static final int FIRST_TRIAL_HANDICAP = 3;
    private static final int PLACES_EARLIER = 8;

    private static final int COMPONENTS_INTERVAL_GROWTH = 8;
    private static final int FIRST_UPSIDE_DOWN_HANDICAP = 4;
    private static final int KNOCKOUT_LATER = 12;
    private static final int COMPONENTS_HANDICAP = 8;
    private static final int AFRESH_HANDICAP = 4;
    private static final double SLOWEST_FIRST_LEAD = 1.3;
    private static final int KNOWN_WORK_FACTOR = 2;
    private static final int HUB_HANDICAP = 24;
    private static final double HUB_LEAD = 3;

    private final TimeScale scale;

    private final Task task;
    private Workshop workshop;
    private final Budget budget;
    private final CountSharing counts;
    private final List<ComponentUse> components = new ArrayList<>();
    private final TaskLayouts layouts;
    private final Standings standings = new Standings();
    private List<CountedCluster.Known> known;

    /** What an earlier composition had found in the favourite's layout. */
    private @Nullable SavedCount saved;

    private int favourite;
    private int layoutsTried = 1;
    private long nextChallenge;
    private long nextKnockout;
    private long nextRaceAfresh;
    private long statesKnown;
    private boolean awaitsKnockout = true;
    private boolean hasCounts;
    private boolean polling;
    private boolean begun;
    private boolean hasUnreportedTrials;
    private Optional<WaitingClaims> waiting = Optional.empty();
    private @Nullable Composition challengersOutcome;

    /** Unwinds an attempt that is no longer wanted. */
    private static final class Dismissed extends RuntimeException {
        Dismissed() {
            super(null, null, false, false);
        }
    }

    /** Unwinds a whole race that has had its work. */
    private static final class Spent extends RuntimeException {
        Spent() {
            super(null, null, false, false);
        }
    }

    VariableOrderRace(Task task, Workshop workshop, Budget budget, CountSharing counts) {
        this.counts = counts;
        known = counts.known();
        scale = TimeScale.of(task.model());
        this.task = ConstantTests.decided(scale.shrink(task));
        this.workshop = workshop;
        this.budget = budget;
        layouts = new TaskLayouts(
                this.task.model(), workshop.spaces(), workshop.tuning().grain());
        scheduleTrials();
        budget.savedCount().ifPresent(this::goOnFrom);
    }

    /** The order of known clusters, or the usual one on the same line, has stood its trials for as long as those took. */
    private void scheduleTrials() {
        long stoodWork = Math.max(Restoration.workOf(known), counts.usualOrderWork());
        nextChallenge = Math.max(workshop.tuning().challengeWork(), KNOWN_WORK_FACTOR * stoodWork);
        // A race that gets less than the known clusters took cannot get far.
        nextRaceAfresh = Math.max(nextChallenge, AFRESH_HANDICAP * KNOWN_WORK_FACTOR * stoodWork);
        nextKnockout = Math.max(
                nextChallenge, LongMath.saturatedMultiply(workshop.tuning().challengeWork(), KNOCKOUT_LATER));
    }

    /** Its layout has won the trials that were due until then, so those are not repeated. A first knockout is still held. */
    private void goOnFrom(SavedCount count) {
        saved = count;
        known = List.of();
        favourite = count.order().layout();
        awaitsKnockout = count.order().awaitsKnockout();
        begun = true;
        nextChallenge = Math.max(nextChallenge, LongMath.saturatedMultiply(count.work(), COMPONENTS_INTERVAL_GROWTH));
        nextKnockout = awaitsKnockout ? nextKnockout - count.work() : Math.max(nextKnockout, nextChallenge);
    }

    Composition run() {
        budget.poll(0);
        Composition won = null;
        while (won == null) {
            LevelLayout.Observer observer = components.isEmpty() ? this::used : (_, _) -> {};
            try {
                if (!begun && counts.way().lifted) {
                    settleOnLiftedOrder();
                } else if (!begun && budget.seeksOrderFirst() && awaitsFirstTrials()) {
                    seekOrder();
                }
                begun = true;
                won = attemptFavourite(observer);
            } catch (Dismissed _) {
                won = challengersOutcome;
            } catch (NoVerdictException failure) {
                while (waiting.isPresent()) {
                    waiting = NoVerdictException.unlessOverBudget(() -> judge(waiting.orElseThrow()))
                            .flatMap(rest -> rest);
                }
                throw failure;
            }
        }
        return new Composition(ofWholeTask(won.outcome()), List.copyOf(components), won.graph());
    }

    /** Gives an attempt's outcome the task's own times, and the work on components. */
    private Outcome ofWholeTask(Outcome outcome) {
        long built = components.stream().filter(ComponentUse::built).count();
        Work work = outcome.work().plus(new Work(0, built, components.size() - built, 0, 0, 0));
        List<Witness> witnesses =
                outcome.witnesses().stream().map(scale::stretch).toList();
        List<Verdict> verdicts = scale.stretch(task.claims(), outcome.verdicts());
        return new Outcome(true, outcome.shares(), witnesses, work, verdicts, outcome.knowsTimeLocks());
    }

    /**
     * Returns null if a search for a path runs out of memory. That leaves the sets unfit for use, so they are to be made
     * again, and the counts and verdicts are then given without that search. If the search was for time locks, it then comes last.
     */
    private @Nullable Composition attemptFavourite(LevelLayout.Observer observer) {
        Restoration restoration = newRestoration();
        CountSaver saver = new CountSaver(budget, () -> new SavedCount.Order(favourite, awaitsKnockout), saved);
        CompositionAttempt attempt =
                new CompositionAttempt(workshop, own -> pollFavourite(own, restoration), saver, counts);
        try {
            return attempt.run(task, meter -> layouts.build(favourite, meter, observer), restoration, scaledSharing());
        } catch (NoVerdictException failure) {
            if (polling || failure.reason() != NoVerdictException.Reason.OUT_OF_MEMORY) {
                throw failure;
            }
            CompositionTuning tuning = workshop.tuning();
            if (attempt.failedInTracing()) {
                tuning = tuning.withoutTracingOnSets();
                budget.lacksMemoryForPaths();
            } else if (attempt.failedInEarlyTimeLocks()) {
                tuning = tuning.withTimeLocksLast();
            } else {
                waiting = attempt.waitingClaims(scaledSharing());
                throw failure;
            }
            workshop = new Workshop(workshop.spaces(), workshop.pools(), tuning);
            return null;
        }
    }

    /**
     * Shows the verdicts of the claims that waited behind one that lacked memory, from sets that are made again. Returns those that
     * still wait if one of them lacks memory too.
     */
    private Optional<WaitingClaims> judge(WaitingClaims claims) {
        CompositionAttempt attempt = new CompositionAttempt(workshop, own -> {
            report(own);
            if (own.hasJudged()) {
                throw new Dismissed();
            }
        });
        try {
            Composition partial =
                    attempt.run(task, meter -> layouts.build(favourite, meter, (_, _) -> {}), newRestoration(), claims);
            budget.interim(ofWholeTask(partial.outcome()), List.copyOf(components));
            return Optional.empty();
        } catch (Dismissed _) {
            return Optional.empty();
        } catch (NoVerdictException failure) {
            if (polling || failure.reason() != NoVerdictException.Reason.OUT_OF_MEMORY) {
                throw failure;
            }
            return attempt.waitingClaims(claims);
        }
    }

    private Restoration newRestoration() {
        return saved == null ? new Restoration(known, counts) : new Restoration(saved);
    }

    private ClaimSharing scaledSharing() {
        return new ScaledSharing(budget.sharing(), scale, task.claims());
    }

    private void used(Instance instance, boolean built) {
        components.add(new ComponentUse(instance.path(), built));
    }

    private void pollFavourite(CompositionAttempt attempt, Restoration restoration) {
        report(attempt);
        if (attempt.searched() && hasUnreportedTrials) {
            hasUnreportedTrials = false;
            // An edit can change the best order of a single line. That of several products stays.
            LongSummaryStatistics work = attempt.clusterWork();
            boolean usualStood = favourite == 0 && !restoration.hasReordered() && 2 * work.getMax() < work.getSum();
            counts.ordersTried(usualStood ? work.getSum() : 0);
        }
        if (restoration.hasReordered() && attempt.besideSearch() && attempt.work() >= nextRaceAfresh) {
            nextRaceAfresh = 2 * attempt.work();
            raceAfresh(attempt);
        }
        if (!attempt.searching()) {
            return;
        }
        if (restoration.restsOnRefutedLemmas()) {
            known = known.stream().filter(CountedCluster.Known::isExact).toList();
            scheduleTrials();
            throw new Dismissed();
        }
        int leader = layouts.byPlaces() ? leaderOfPlaces(attempt) : leaderOfComponents(attempt);
        if (leader != favourite) {
            favourite = leader;
            // Known states would bring their own order back.
            known = List.of();
            saved = null;
            throw new Dismissed();
        }
    }

    /**
     * Tries the task without the known states, for a part of the work that the favourite has had. If that gets further, the
     * known states are given up. The trial is then repeated, with all the memory and no limit.
     */
    private void raceAfresh(CompositionAttempt attempt) {
        Budget brief = new Budget() {
            private long workLeft = attempt.work() / AFRESH_HANDICAP;

            @Override
            public void poll(long states) {
                report(attempt);
                workLeft -= Meter.WORK_BETWEEN_POLLS;
                if (workLeft < 0 || known.isEmpty()) {
                    throw new Spent();
                }
            }

            @Override
            public void interim(Outcome outcome, List<ComponentUse> used) {
                if (outcome.undecidedClaims() < attempt.undecidedClaims()) {
                    known = List.of();
                }
            }

            @Override
            public ClaimSharing sharing() {
                return scaledSharing();
            }
        };
        if (tried(() -> new VariableOrderRace(task, workshop, brief, CountSharing.ALONE).run()) != null
                || known.isEmpty()) {
            known = List.of();
            throw new Dismissed();
        }
    }

    private int leaderOfPlaces(CompositionAttempt attempt) {
        long work = attempt.work();
        if (work < nextChallenge / PLACES_EARLIER) {
            return favourite;
        }
        nextChallenge *= INTERVAL_GROWTH;
        standings.record(favourite, work, attempt.statesFound());
        standings.repeats(favourite, work / PLACES_HANDICAP).forEach(this::challenge);
        while (layouts.has(layoutsTried)) {
            challenge(new Standings.Trial(layoutsTried++, work / FIRST_TRIAL_HANDICAP));
        }
        return standings.leader();
    }

    private void seekOrder() {
        // Which layouts there are shows only once one has been built.
        challenge(new Standings.Trial(favourite, 0));
        if (!layouts.byPlaces()) {
            favourite = knockOut(workshop.tuning().challengeWork() * COMPONENTS_HANDICAP);
        }
    }

    /** Whether no trials have taken place, and nothing is known that puts them off. */
    private boolean awaitsFirstTrials() {
        return nextChallenge == workshop.tuning().challengeWork();
    }

    /** A plain net has no lifted orders, and takes one of its others. */
    private void settleOnLiftedOrder() {
        challenge(new Standings.Trial(favourite, 0));
        layouts.putClocksLast();
        if (layouts.byPlaces()) {
            int other = counts.way().wholeSets ? 2 : 3;
            favourite = layouts.has(other) ? other : 1;
        } else {
            favourite = Knockout.winner(
                    TaskLayouts.HUB_ON_TOP,
                    layoutsFrom(TaskLayouts.HUB_ON_TOP + 1).toList(),
                    2 * workshop.tuning().challengeWork(),
                    this::statesFound);
        }
        nextChallenge = Long.MAX_VALUE;
        nextKnockout = Long.MAX_VALUE;
    }

    private Stream<Integer> layoutsFrom(int first) {
        return IntStream.iterate(first, layouts::has, layout -> layout + 1).boxed();
    }

    private int leaderOfComponents(CompositionAttempt attempt) {
        long work = attempt.work();
        if (work >= nextChallenge) {
            boolean first = awaitsFirstTrials();
            hasUnreportedTrials = true;
            nextChallenge = work * COMPONENTS_INTERVAL_GROWTH;
            int withHub = first ? leaderWithHubOnTop(attempt) : favourite;
            if (withHub != favourite) {
                // Other layouts often lead this one early and lose in the end, so it meets no knockout.
                nextKnockout = Long.MAX_VALUE;
                awaitsKnockout = false;
                return withHub;
            }
            if (first && favourite != TaskLayouts.SLOWEST_FIRST && slowestFirstLeads(attempt)) {
                // It has just won a trial, and another fresh start so soon would cost more than it gains.
                nextKnockout = LongMath.saturatedMultiply(nextKnockout, INTERVAL_GROWTH);
                return TaskLayouts.SLOWEST_FIRST;
            }
            long trial = Math.max(
                    workshop.tuning().challengeWork() / FIRST_UPSIDE_DOWN_HANDICAP, work / COMPONENTS_HANDICAP);
            // The right way up may show few states until just before its end, which a knockout would miss.
            challenge(new Standings.Trial(favourite == 1 ? 0 : 1, trial));
        }
        return work >= nextKnockout ? knockOut(work + (saved == null ? 0 : saved.work())) : favourite;
    }

    /**
     * Returns the better layout with the hub on top if it leads by far in a very short trial, and then passes the favourite with a
     * part of its work. Otherwise returns the favourite.
     */
    private int leaderWithHubOnTop(CompositionAttempt attempt) {
        long shortest = attempt.work() / HUB_HANDICAP;
        int leader = favourite;
        double toBeat = HUB_LEAD * statesFound(favourite, shortest);
        for (int layout : List.of(TaskLayouts.HUB_ON_TOP, TaskLayouts.HUB_ON_TOP + 1)) {
            double states = layout == favourite ? 0 : statesFound(layout, shortest);
            if (states > toBeat) {
                leader = layout;
                toBeat = states;
            }
        }
        boolean confirmed = leader != favourite
                && statesFound(leader, attempt.work() / FIRST_UPSIDE_DOWN_HANDICAP)
                        > attempt.statesFound().doubleValue();
        return confirmed ? leader : favourite;
    }

    /** Unlike the others, this layout gains on the favourite as the sets grow, so a small lead is enough if it lasts. */
    private boolean slowestFirstLeads(CompositionAttempt attempt) {
        long brief = attempt.work() / FIRST_UPSIDE_DOWN_HANDICAP;
        return statesFound(TaskLayouts.SLOWEST_FIRST, brief) > statesFound(favourite, brief)
                && statesFound(TaskLayouts.SLOWEST_FIRST, attempt.work())
                        > SLOWEST_FIRST_LEAD * attempt.statesFound().doubleValue();
    }

    private double statesFound(int layout, long work) {
        challenge(new Standings.Trial(layout, work));
        return standings.states(layout).doubleValue();
    }

    private int knockOut(long work) {
        awaitsKnockout = false;
        nextKnockout = LongMath.saturatedMultiply(work, COMPONENTS_INTERVAL_GROWTH);
        List<Integer> challengers =
                layoutsFrom(0).filter(layout -> layout != favourite).toList();
        long allTrials = Math.max(workshop.tuning().challengeWork(), work / COMPONENTS_HANDICAP);
        return Knockout.winner(favourite, challengers, allTrials, this::statesFound);
    }

    /** Dismisses the favourite if the trial answers the task. */
    private void challenge(Standings.Trial trial) {
        challengersOutcome = outcomeOf(trial);
        if (challengersOutcome != null) {
            throw new Dismissed();
        }
    }

    private @Nullable Composition outcomeOf(Standings.Trial trial) {
        // One that runs out of room stays last.
        standings.record(trial.layout(), trial.work(), BigInteger.ZERO);
        CompositionAttempt challenger = new CompositionAttempt(
                workshop,
                attempt -> {
                    report(attempt);
                    // In a poor order, even the relations of a net can cost more than the whole task does in a good
                    // one.
                    if ((attempt.searching() || (layouts.byPlaces() && attempt.unfinished()))
                            && attempt.work() > trial.work()) {
                        standings.record(trial.layout(), trial.work(), attempt.statesFound());
                        throw new Dismissed();
                    }
                },
                CountSaver.none(),
                counts);
        return tried(() -> challenger.run(
                task,
                meter -> layouts.build(trial.layout(), meter, (_, _) -> {}),
                Restoration.none(),
                scaledSharing()));
    }

    private @Nullable Composition tried(Supplier<Composition> trial) {
        try {
            return trial.get();
        } catch (Dismissed | SpaceLimitException _) {
            return null;
        } catch (RuntimeException | VirtualMachineError failure) {
            if (polling) {
                throw failure;
            }
            if (!(failure instanceof Spent)) {
                OptionalWork.giveUp("a trial of another order", failure);
            }
            return null;
        }
    }

    /** Leaves {@code polling} set if the budget throws, which tells its verdict from a challenger's own failure. */
    private void report(CompositionAttempt attempt) {
        if (begun || attempt.searched()) {
            statesKnown = Math.max(statesKnown, attempt.statesKnown());
        }
        if (attempt.searched()) {
            budget.allStatesKnown();
        }
        attempt.takeInterim().ifPresent(outcome -> budget.interim(ofWholeTask(outcome), List.copyOf(components)));
        budget.judging(attempt.judging());
        polling = true;
        budget.poll(statesKnown);
        hasCounts |= attempt.hasCounts();
        if (!hasCounts) {
            counts.pollWhileCounting();
        }
        polling = false;
    }
}
