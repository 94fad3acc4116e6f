package org.reachline.compose;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Transition;
import org.reachline.property.MoveFilter;

/**
 * Chooses transitions that a {@link Funnel} holds back, since the way to its goal is a rival's, as when only the longer of two repairs
 * saves a part. It goes by trial runs of a few moments. Use once.
 */
final class Restraints {
    private static final int SAMPLES = 6;

    private final SymbolicTask task;
    private final ConfinedWalks walks;
    private final TaskSet goal;
    private final PlaceLineages lineages;

    Restraints(SymbolicTask task, TaskSet through, TaskSet goal) {
        this.task = task;
        this.goal = goal;
        walks = new ConfinedWalks(task, through);
        lineages = new PlaceLineages(task.model);
    }

    /** Returns some moves, less those without which the trials get to the goal twice as soon, as far as this much work tells. */
    MoveFilter narrow(MoveFilter moves, TaskSet starts, long work) {
        long end = task.forest.meter.work() + work;
        SplittableRandom random = new SplittableRandom(0);
        MoveFilter chosen = moves;
        for (SymbolicConfiguration mode : task.modes) {
            if (starts.in(mode) == Forest.EMPTY) {
                continue;
            }
            List<Visit> samples = Stream.generate(
                            () -> Visit.at(mode, task.forest.choose(starts.in(mode), random::nextInt)))
                    .limit(SAMPLES)
                    .toList();
            int length = length(samples, chosen, Integer.MAX_VALUE);
            for (Transition transition : mode.configuration().transitions()) {
                if (length >= ConfinedWalks.TRIAL_MOVES
                        && task.forest.meter.work() < end
                        && hasRival(mode, transition)) {
                    MoveFilter fewer = chosen.avoiding(everywhere(mode, transition));
                    int shorter = length(samples, fewer, length / 2);
                    if (shorter < length / 2) {
                        length = shorter;
                        chosen = fewer;
                    }
                }
            }
        }
        return chosen;
    }

    private int length(List<Visit> samples, MoveFilter moves, int enough) {
        try (FilteredActions actions = new FilteredActions(task, moves)) {
            int sum = 0;
            for (Visit sample : samples) {
                sum += sum < enough ? walks.eagerMoves(sample, actions, goal) : 0;
            }
            return sum;
        }
    }

    private static boolean hasRival(SymbolicConfiguration mode, Transition transition) {
        return transition.fallsDue()
                && mode.configuration().transitions().stream()
                                .filter(other ->
                                        other.fallsDue() && !Collections.disjoint(taken(transition), taken(other)))
                                .count()
                        > 1;
    }

    private static Set<Integer> taken(Transition transition) {
        return Set.copyOf(
                transition.takes().stream().map(Transition.Take::place).toList());
    }

    /** Returns a transition and those of other configurations on the same places. */
    private Fires everywhere(SymbolicConfiguration own, Transition transition) {
        List<Integer> places = lineagesOf(own, transition);
        return new Fires(task.modes.stream()
                .map(mode -> IntStream.range(
                                0, mode.configuration().transitions().size())
                        .filter(index -> lineagesOf(
                                        mode, mode.configuration().transitions().get(index))
                                .equals(places))
                        .boxed()
                        .toList())
                .toList());
    }

    private List<Integer> lineagesOf(SymbolicConfiguration mode, Transition transition) {
        task.forest.meter.spend(
                1 + transition.takes().size() + transition.puts().size());
        return transition
                .touchedPlaces()
                .mapToObj(place -> lineages.of(mode.index(), place))
                .toList();
    }
}
