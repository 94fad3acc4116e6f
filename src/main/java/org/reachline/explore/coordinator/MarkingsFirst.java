package org.reachline.explore.coordinator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.explore.shard.FiredTransitions;
import org.reachline.explore.shard.SetOrder;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.property.Headway;
import org.reachline.property.MoveFilter;
import org.reachline.property.ReachableSets;
import org.reachline.property.SetOperation;
import org.reachline.semantics.warning.InstantCycles;

/**
 * Finds the states that have a path to a goal, and looks at clocks only for what the markings leave open.
 *
 * <p>{@link SetOrder.SurePaths} stop at each cycle of markings. So it then takes the open markings a configuration at a time. If steps
 * surely lead from each of those to the goal or to {@link Headway}, they lead from each to the goal in the end.
 */
final class MarkingsFirst {
    private final OwnedSets sets;
    private final Model model;
    private final boolean seeksHeadway;
    private final MoveFilter dueSteps;
    private final List<Integer> made = new ArrayList<>();

    MarkingsFirst(OwnedSets sets, Model model, boolean seeksHeadway) {
        this.sets = sets;
        this.model = model;
        this.seeksHeadway = seeksHeadway;
        dueSteps = MoveFilter.stepsOf(model).avoiding(model, Transition::anytime);
    }

    /** The paths go through whole markings. */
    void compute(int set, SetOperation.SomePath paths) {
        int sure = surePaths(paths.through(), paths.goal(), paths.moves(), MoveFilter.ALL);
        int open = of(new SetOperation.Difference(paths.through(), sure));
        boolean goesOn = seeksHeadway
                && paths.moves().takesAllSteps()
                && !sets.isEmpty(open)
                && (InstantCycles.areRuledOut(model) || !sets.mayStepForEver(open, dueSteps.inNoTime(model)));
        while (goesOn) {
            BitSet settled = settled(open, sure);
            if (!settled.isEmpty()) {
                int whole = where(StateFormula.in(model.configurations().size(), settled::get)
                        .formulas());
                sure = surePaths(
                        paths.through(), of(new SetOperation.Union(sure, whole)), paths.moves(), MoveFilter.ALL);
                open = of(new SetOperation.Difference(paths.through(), sure));
            }
            goesOn = !settled.isEmpty() && !sets.isEmpty(open);
            releaseAllBut(Set.of(sure, open));
        }
        sets.tell(new SetOrder.Compute(
                set,
                sets.isEmpty(open)
                        ? new SetOperation.Union(sure, open)
                        : new SetOperation.SomePath(paths.through(), sure, paths.moves())));
        releaseAllBut(Set.of());
    }

    /** Returns the configurations that have open states, and whose states all lead to sure ones. No steps among the open go round in no time. */
    private BitSet settled(int open, int sure) {
        Headway headway = new Headway(model);

        FiredTransitions fired = sets.firedWithin(open, dueSteps);
        List<Formula> coming = new ArrayList<>();
        List<List<Integer>> onward = new ArrayList<>();
        for (int index = 0; index < model.configurations().size(); index++) {
            Configuration net = model.configurations().get(index);
            BitSet loops = fired.loops(model, index);
            coming.add(fired.configurations().contains(index) ? headway.isComing(index, loops) : Formula.always());
            onward.add(IntStream.range(0, net.transitions().size())
                    .filter(transition -> !loops.get(transition))
                    .boxed()
                    .toList());
        }
        int near = of(new SetOperation.Union(sure, of(new SetOperation.Intersection(open, where(coming)))));
        int advancing = surePaths(open, near, dueSteps, MoveFilter.ALL.avoiding(new StateFormula.Fires(onward)));
        BitSet settled = new BitSet();
        fired.configurations().forEach(settled::set);
        sets.firedWithin(of(new SetOperation.Difference(ReachableSets.ALL, advancing)), dueSteps)
                .configurations()
                .forEach(settled::clear);
        // An urgent switch may stop the time that the headway needs.
        model.switches().stream().filter(Switch::urgent).forEach(change -> settled.clear(change.source()));
        return settled;
    }

    private int surePaths(int through, int goal, MoveFilter moves, MoveFilter staying) {
        made.add(sets.newNumber());
        sets.tell(new SetOrder.SurePaths(made.getLast(), new SetOperation.SomePath(through, goal, moves), staying));
        return made.getLast();
    }

    private int where(List<Formula> formulas) {
        return of(new SetOperation.Marking(formulas));
    }

    private int of(SetOperation operation) {
        int set = sets.newNumber();
        made.add(set);
        sets.compute(set, operation);
        return set;
    }

    private void releaseAllBut(Set<Integer> kept) {
        made.stream().filter(set -> !kept.contains(set)).forEach(sets::release);
        made.retainAll(kept);
    }
}
