package org.reachline.compose;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Instance;
import org.reachline.space.SpaceLimitException;
import org.reachline.task.NoVerdictException;
import org.reachline.task.Outcome;
import org.reachline.task.Task;
import org.reachline.task.TimeScale;
import org.reachline.task.Witness;
import org.reachline.task.Work;

/**
 * One composition. The same order of levels can cost tens of times more upside down, and the layout only guesses which
 * way is up. So a long attempt is interrupted at ever longer intervals, for a shorter one that runs the other way up.
 */
final class Contest {
    private static final int INTERVAL_GROWTH = 4;
    private static final int CHALLENGER_HANDICAP = 4;

    private final TimeScale scale;
    private final Task task;
    private final Workshop workshop;
    private final Budget budget;
    private final List<ComponentUse> components = new ArrayList<>();
    private long nextChallenge;
    private long statesKnown;
    private boolean polling;
    private @Nullable Outcome challengersOutcome;

    /** Unwinds an attempt that is no longer wanted. */
    private static final class Dismissed extends RuntimeException {
        Dismissed() {
            super(null, null, false, false);
        }
    }

    Contest(Task task, Workshop workshop, Budget budget) {
        scale = TimeScale.of(task.model());
        this.task = scale.shrink(task);
        this.workshop = workshop;
        this.budget = budget;
        nextChallenge = workshop.tuning().challengeWork();
    }

    Composition run() {
        budget.poll(0);
        Outcome outcome;
        try {
            outcome = new Attempt(workshop, this::pollFavourite).run(task, false, this::used);
        } catch (Dismissed _) {
            outcome = requireNonNull(challengersOutcome);
        }
        long built = components.stream().filter(ComponentUse::built).count();
        Work work = outcome.work().plus(new Work(0, built, components.size() - built, 0, 0, 0));
        List<Witness> witnesses =
                outcome.witnesses().stream().map(scale::stretch).toList();
        return new Composition(new Outcome(true, outcome.shares(), witnesses, work), List.copyOf(components));
    }

    private void used(Instance instance, boolean built) {
        components.add(new ComponentUse(instance.path(), built));
        budget.used(components.getLast());
    }

    private void pollFavourite(Attempt favourite) {
        report(favourite);
        if (favourite.searching() && favourite.work() >= nextChallenge) {
            nextChallenge *= INTERVAL_GROWTH;
            challengersOutcome = challenge(favourite.work() / CHALLENGER_HANDICAP);
            if (challengersOutcome != null) {
                throw new Dismissed();
            }
        }
    }

    private @Nullable Outcome challenge(long workLimit) {
        Attempt challenger = new Attempt(workshop, attempt -> {
            report(attempt);
            if (attempt.searching() && attempt.work() > workLimit) {
                throw new Dismissed();
            }
        });
        try {
            return challenger.run(task, true, (_, _) -> {});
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
        polling = true;
        budget.poll(statesKnown);
        polling = false;
    }
}
