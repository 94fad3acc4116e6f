package org.reachline.walk;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Transition.Take;
import org.reachline.semantics.step.StepBuilder;

/** Draws a whole step for a spontaneous transition, among those that {@link StepBuilder} lists. One thread uses it at a time. */
final class WalkSteps {
    /** A start can have billions of completions. A draw mostly looks at the first few, and now and then at the first many. */
    private static final int FEW_COMPLETIONS = 32;

    private static final int MANY_COMPLETIONS = 1024;

    private final WalkState state;
    private final WalkAgenda agenda;
    private final @Nullable StepBuilder[] builders;
    private final StepBuilder.Completion weigher = this::weigh;
    private final int[] step;
    private int stepSize;
    private long wastedTries;

    /** These belong to the draw in progress. */
    private long moment;

    private int completionsLeft;
    private double totalWeight;
    private float[] weights = {};
    private SplittableRandom random = new SplittableRandom(0);

    WalkSteps(WalkState state, WalkAgenda agenda, int configurations, int mostTransitions) {
        this.state = state;
        this.agenda = agenda;
        builders = new StepBuilder[configurations];
        step = new int[mostTransitions];
    }

    /** Returns the array that a draw writes its transitions into. */
    int[] transitions() {
        return step;
    }

    /** Returns how many completions and dead ends its draws have looked at beside the steps that they gave. */
    long wastedTries() {
        return wastedTries;
    }

    /** Draws a step that starts with an entry of the agenda, which is open at the moment, and returns its size. */
    int draw(int entry, long at, WalkHabits habits, SplittableRandom source) {
        WalkNet net = state.net();
        int starter = agenda.transition(entry);
        if (!net.indexed.concurrent() && net.indexed.startsNothingElse(starter)) {
            step[0] = starter;
            return 1;
        }
        moment = at;
        random = source;
        weights = habits.weights();
        StepBuilder builder = builderOf(net);
        builder.moveTo(state.marking());
        builder.push(starter);
        int starters = 1 + (net.indexed.concurrent() ? addCompanions(builder, entry) : 0);
        totalWeight = 0;
        completionsLeft = random.nextInt(FEW_COMPLETIONS) == 0 ? MANY_COMPLETIONS : FEW_COMPLETIONS;
        wastedTries += completionsLeft - 1 - builder.wastedTries();
        builder.complete(weigher);
        wastedTries += builder.wastedTries() - completionsLeft;
        for (; starters > 0; starters--) {
            builder.pop();
        }
        return stepSize;
    }

    /** Under {@code firing concurrent}, adds some other open transitions, most often those planned for the same moment. */
    private int addCompanions(StepBuilder builder, int first) {
        int added = 0;
        double share = random.nextDouble();
        for (int entry = 0; entry < agenda.size(); entry++) {
            if (entry != first
                    && agenda.isOpen(entry, moment)
                    && random.nextDouble() < (agenda.plan(entry) == moment ? share : share / 8)
                    && builder.hasTokensFor(agenda.transition(entry))) {
                builder.push(agenda.transition(entry));
                added++;
            }
        }
        return added;
    }

    private boolean weigh(int[] transitions, int count) {
        double weight = 1;
        for (int index = 0; index < count; index++) {
            weight = Math.clamp(weight * weights[state.net().habits[transitions[index]]], 1e-100, 1e100);
        }
        totalWeight += weight;
        if (random.nextDouble() * totalWeight <= weight) {
            System.arraycopy(transitions, 0, step, 0, count);
            stepSize = count;
        }
        return --completionsLeft > 0;
    }

    private StepBuilder builderOf(WalkNet net) {
        StepBuilder builder = builders[net.configuration];
        if (builder == null) {
            builder = new StepBuilder(net.indexed, this::inWindow, null);
            builders[net.configuration] = builder;
        }
        return builder;
    }

    /** A stopped clock is past every bound of its arcs, so it need not be stopped here. */
    private boolean inWindow(Take take) {
        long clock = moment - state.resetTimes()[take.place()];
        return clock >= take.earliest() && clock <= take.latest();
    }
}
