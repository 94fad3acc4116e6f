package org.reachline.proof.bottom;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;

/**
 * Proves in one mode that steps lead to a goal, by a choice of the {@code anytime} transitions that the path may take. Any choice is sound, since the
 * graph without the others has only real paths. Fewer leave fewer things that change for ever, and more leave fewer that stick. Not thread-safe.
 */
final class Policies {
    private final Net net;
    private final StepClauses steps;
    private final BottomSearch search;

    Policies(Net net, StepClauses steps, BottomSearch search) {
        this.net = net;
        this.steps = steps;
        this.search = search;
    }

    boolean proves(ReachClaim reach) {

        // No path leaves the region but through the goal. So a component without the goal lies within it.
        TokenCondition ends = TokenConditions.or(reach.state(), reach.from().negated());
        return leavingSteps(reach)
                .filter(leaving -> search.eachHas(reach.steps(), ends, leaving)
                        || sparing(reach, leaving).anyMatch(barred -> search.eachHas(reach.steps(), ends, barred)))
                .isPresent();
    }

    /** Returns the {@code anytime} starters that may leave the region before the goal, or nothing if one that falls due may. */
    private Optional<BitSet> leavingSteps(ReachClaim reach) {
        IntList assumptions = new IntArrayList(new int[] {
            steps.before.of(reach.from()),
            -steps.after.of(reach.from()),
            -steps.before.of(reach.state()),
            -steps.after.of(reach.state())
        });
        reach.steps().stream().forEach(goal -> assumptions.add(-steps.firing[goal]));
        BitSet leaving = new BitSet();
        while (steps.solver.isSatisfiable(assumptions)) {
            int starter = net.anytime.stream()
                    .filter(index -> steps.solver.holds(steps.firing[index]))
                    .findFirst()
                    .orElse(-1);
            if (starter < 0) {
                return Optional.empty();
            }
            leaving.set(starter);
            assumptions.add(-steps.firing[starter]);
        }
        return Optional.of(leaving);
    }

    /** Returns two larger sets to bar: all that the goal can do without but for the repairs, and those too. */
    private Stream<BitSet> sparing(ReachClaim reach, BitSet leaving) {
        BitSet barred = (BitSet) leaving.clone();
        for (int step : net.anytime.stream().toArray()) {
            if (!barred.get(step)) {
                barred.set(step);
                barred.set(
                        step,
                        !reach.steps().get(step) && search.mayDoWithout(step, reach.steps(), reach.state(), barred));
            }
        }
        BitSet withRepairs = (BitSet) barred.clone();
        barred.stream()
                .filter(step -> !leaving.get(step) && isRepair(net.transition(step), barred))
                .forEach(withRepairs::clear);
        return new LinkedHashSet<>(List.of(withRepairs, barred)).stream().filter(some -> !some.equals(leaving));
    }

    /** A repair takes a machine out of a state in which it does not begin, which it never leaves by itself, and into which no step of the operators that the goal needs has put it. */
    private boolean isRepair(Transition step, BitSet barred) {
        return step.takes().stream()
                .anyMatch(take -> net.mode.tokens().get(take.place()) == 0
                        && net.takers.get(take.place()).stream().allMatch(net.anytime::get)
                        && net.fillers.get(take.place()).stream()
                                .noneMatch(filler -> net.anytime.get(filler) && !barred.get(filler)));
    }
}
