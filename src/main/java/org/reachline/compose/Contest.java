package org.reachline.compose;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.layout.Layouts;
import org.reachline.model.Instance;
import org.reachline.space.SpaceLimitException;
import org.reachline.task.NoVerdictException;
import org.reachline.task.Outcome;
import org.reachline.task.Task;
import org.reachline.task.TimeScale;
import org.reachline.task.Verdict;
import org.reachline.task.Witness;
import org.reachline.task.Work;

/**
 * One composition. One layout of the levels can cost thousands of times more than another, and nothing tells which but
 * trying. So the favourite's search is interrupted at ever longer intervals, for shorter trials of the others. The first
 * to finish wins. For a plain net, one that finds more states with less work becomes the favourite.
 */
final class Contest {
    private static final int INTERVAL_GROWTH = 4;
    /** The layout of components is nearly always right, so its one challenger comes later and gets less. */
    private static final int COMPONENTS_HANDICAP = 4;

    private static final int PLACES_HANDICAP = 2;
    private static final int FIRST_TRIAL_HANDICAP = 3;
    private static final int PLACES_EARLIER = 8;

    private final TimeScale scale;
    private final Task task;
    private final Workshop workshop;
    private final Budget budget;
    private final List<ComponentUse> components = new ArrayList<>();
    private final Layouts layouts;
    private final Standings standings = new Standings();
    private int favourite;
    private int layoutsTried = 1;
    private long nextChallenge;
    private long statesKnown;
    private boolean polling;
    private @Nullable Composition challengersOutcome;

    /** Unwinds an attempt that is no longer wanted. */
    private static final class Dismissed extends RuntimeException {
        Dismissed() {
            super(null, null, false, false);
        }
    }

    Contest(Task task, Workshop workshop, Budget budget) {
        scale = TimeScale.of(task.model());
        this.task = ConstantTests.decided(scale.shrink(task));
        this.workshop = workshop;
        this.budget = budget;
        layouts = new Layouts(
                this.task.model(), workshop.spaces(), workshop.tuning().grain());
        nextChallenge = workshop.tuning().challengeWork();
    }

    Composition run(Map<Integer, KeptStates.Known> known) {
        budget.poll(0);
        Composition won = null;
        while (won == null) {
            try {
                won = new Attempt(workshop, this::pollFavourite)
                        .run(task, meter -> layouts.build(favourite, meter, this::used), new Restoration(known));
            } catch (Dismissed _) {
                won = challengersOutcome;
            }
        }
        Outcome outcome = won.outcome();
        long built = components.stream().filter(ComponentUse::built).count();
        Work work = outcome.work().plus(new Work(0, built, components.size() - built, 0, 0, 0));
        List<Witness> witnesses =
                outcome.witnesses().stream().map(scale::stretch).toList();
        List<Verdict> verdicts = scale.stretch(task.claims(), outcome.verdicts());
        return new Composition(
                new Outcome(true, outcome.shares(), witnesses, work, verdicts, outcome.knowsTimeLocks()),
                List.copyOf(components),
                won.graph());
    }

    private void used(Instance instance, boolean built) {
        components.add(new ComponentUse(instance.path(), built));
        budget.used(components.getLast());
    }

    private void pollFavourite(Attempt attempt) {
        report(attempt);
        long work = attempt.work();
        if (!attempt.searching() || work < nextChallenge / (layouts.byPlaces() ? PLACES_EARLIER : 1)) {
            return;
        }
        nextChallenge *= INTERVAL_GROWTH;
        standings.record(favourite, work, attempt.statesFound());
        int handicap = layouts.byPlaces() ? PLACES_HANDICAP : COMPONENTS_HANDICAP;
        standings.repeats(favourite, work / handicap).forEach(this::challenge);
        while (layouts.has(layoutsTried)) {
            challenge(new Standings.Trial(layoutsTried++, work / Math.max(handicap, FIRST_TRIAL_HANDICAP)));
        }
        if (layouts.byPlaces() && standings.leader() != favourite) {
            favourite = standings.leader();
            throw new Dismissed();
        }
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
        Attempt challenger = new Attempt(workshop, attempt -> {
            report(attempt);
            // In a poor order, even the relations of a net can cost more than the whole task does in a good one.
            if ((attempt.searching() || (layouts.byPlaces() && !attempt.searched())) && attempt.work() > trial.work()) {
                standings.record(trial.layout(), trial.work(), attempt.statesFound());
                throw new Dismissed();
            }
        });
        try {
            return challenger.run(task, meter -> layouts.build(trial.layout(), meter, (_, _) -> {}));
        } catch (Dismissed | SpaceLimitException _) {
            return null;
        } catch (NoVerdictException failure) {
            if (polling) {
                throw failure;
            }
            return null;
        }
    }

    /** Leaves {@code polling} set if the budget throws, which tells its verdict from a challenger's own failure. */
    private void report(Attempt attempt) {
        statesKnown = Math.max(statesKnown, attempt.statesKnown());
        if (attempt.searched()) {
            budget.allStatesKnown();
        }
        polling = true;
        budget.poll(statesKnown);
        polling = false;
    }
}
