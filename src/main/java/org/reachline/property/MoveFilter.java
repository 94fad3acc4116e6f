package org.reachline.property;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.ClaimScope;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Transition;

/**
 * Says which moves a path may take. Transitions are listed for each configuration. It can be sent as a message.
 *
 * @param fired a move must be a step that fires one transition of each of these
 * @param avoided a step must fire none of these; empty if there are none
 * @param steps whether it takes any step
 * @param barredSwitches the indexes of the switches that it does not take
 */
public record MoveFilter(
        List<List<List<Integer>>> fired,
        List<List<Integer>> avoided,
        boolean steps,
        Set<Integer> barredSwitches,
        Delay delay) {
    public static final MoveFilter ALL = new MoveFilter(List.of(), List.of(), true, Set.of(), Delay.ANY);

    static final MoveFilter SWITCHES = new MoveFilter(List.of(), List.of(), false, Set.of(), Delay.ANY);

    /**
     * Which moves must follow a wait. Only a single move can be asked for that, not a path. A switch may then be taken at each
     * moment of the wait, not only at the first that gives its target, and states at rest may be left out.
     */
    public enum Delay {
        ANY,
        BEFORE_SWITCHES,
        BEFORE_ALL
    }

    /** Takes a model's steps, and none of its switches. */
    public static MoveFilter stepsOf(Model model) {
        return stepsAnd(model, _ -> false);
    }

    /** Takes a model's steps, and the switches whose indexes a test accepts. */
    public static MoveFilter stepsAnd(Model model, IntPredicate switches) {
        Set<Integer> barred = IntStream.range(0, model.switches().size())
                .filter(switches.negate())
                .boxed()
                .collect(Collectors.toUnmodifiableSet());
        return new MoveFilter(List.of(), List.of(), true, barred, Delay.ANY);
    }

    /** Takes what can lie on a cycle that takes no time. A delayed transition resets a clock that is above 0, and only a wait raises one. */
    public MoveFilter inNoTime(Model model) {
        return avoiding(model, MoveFilter::isDelayed);
    }

    static boolean isDelayed(Transition transition) {
        return transition.takes().stream().anyMatch(take -> take.earliest() > 0);
    }

    /** Takes no step with a transition that a test accepts. */
    public MoveFilter avoiding(Model model, Predicate<Transition> unwanted) {
        return avoiding(Fires.where(model, unwanted));
    }

    public MoveFilter firing(Fires wanted) {
        return new MoveFilter(
                Stream.concat(fired.stream(), Stream.of(wanted.transitions())).toList(),
                avoided,
                steps,
                barredSwitches,
                delay);
    }

    public MoveFilter avoiding(Fires unwanted) {
        List<List<Integer>> all = avoided.isEmpty()
                ? unwanted.transitions()
                : Streams.zip(
                                avoided.stream(),
                                unwanted.transitions().stream(),
                                (one, other) -> Stream.concat(one.stream(), other.stream())
                                        .toList())
                        .toList();
        return unwanted.isEmpty() ? this : new MoveFilter(fired, all, steps, barredSwitches, delay);
    }

    /** Takes what a path may repeat for ever. */
    public MoveFilter withoutRare(ClaimScope scope) {
        return scope.rare().isEmpty() ? this : avoiding(Fires.anyOf(scope.rare()));
    }

    MoveFilter barring(Set<Integer> switches) {
        return new MoveFilter(fired, avoided, steps, Set.copyOf(Sets.union(barredSwitches, switches)), delay);
    }

    MoveFilter with(Delay other) {
        return new MoveFilter(fired, avoided, steps, barredSwitches, other);
    }

    /** Whether it takes a move from a state of a configuration. */
    public boolean takes(int configuration, Move move) {
        return switch (move) {
            case Move.Fire step ->
                takesStep(configuration, step.transitions()) && (step.delay() > 0 || delay != Delay.BEFORE_ALL);
            case Move.Reconfigure change ->
                takesSwitch(change.switchIndex()) && (change.delay() > 0 || delay == Delay.ANY);
        };
    }

    public boolean takesAllSteps() {
        return steps && fired.isEmpty() && avoided.isEmpty();
    }

    /** Leaves the wait aside. */
    public boolean takesStep(int configuration, List<Integer> transitions) {
        for (List<List<Integer>> wanted : fired) {
            if (Collections.disjoint(wanted.get(configuration), transitions)) {
                return false;
            }
        }
        return steps && Collections.disjoint(avoidedIn(configuration), transitions);
    }

    /** Leaves the wait aside. */
    public boolean takesSwitch(int index) {
        return fired.isEmpty() && !barredSwitches.contains(index);
    }

    public List<Integer> avoidedIn(int configuration) {
        return avoided.isEmpty() ? List.of() : avoided.get(configuration);
    }
}
