package org.reachline.property;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.reachline.model.Formula;
import org.reachline.model.State;

/**
 * How a set of reachable states follows from the model and from other sets, which are named by their numbers. Each can
 * be sent as a message. Every result holds only reachable states of the graph, never the moments passed while waiting.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface SetOperation {
    /** The states whose marking satisfies the formula of their configuration. */
    record Marking(List<Formula> formulas) implements SetOperation {}

    /** The states with an edge that fires one of some transitions, which are listed for each configuration. */
    record Fires(List<List<Integer>> transitions) implements SetOperation {}

    /** The states in which nothing ever falls due and no urgent switch is open. Any other state has an edge. */
    record AtRest() implements SetOperation {}

    /** The states in which one of some places, which are listed for each configuration, is marked and has a clock that has not stopped. */
    record Running(List<List<Integer>> places) implements SetOperation {}

    /** Some reachable states, few enough for one message. */
    record Listed(List<State> states) implements SetOperation {}

    record Intersection(int left, int right) implements SetOperation {}

    record Union(int left, int right) implements SetOperation {}

    record Difference(int left, int right) implements SetOperation {}

    /** The states with one of some moves into the targets. */
    record Predecessors(int targets, MoveFilter moves) implements SetOperation {}

    /**
     * The states of a set from which steps alone lead to none in which time can pass, all clocks have stopped or an urgent
     * switch is open. The set holds whole configurations.
     */
    record TimeLocked(int among) implements SetOperation {}

    /** The states of a set in which no time can pass, since something is due or an urgent switch is open. */
    record Frozen(int among) implements SetOperation {}

    /** The largest part of a {@link Frozen} set in which each state has a step to one of that part. */
    record EndlessSteps(int within) implements SetOperation {}

    /** The least set that holds the goal, and each state of {@code through} with one of some moves into the set. */
    record SomePath(int through, int goal, MoveFilter moves) implements SetOperation {}

    /**
     * The least set that holds the goal, and each state of {@code through} from which all of some moves lead into the set, or
     * which has none of them. If they are {@link MoveFilter#ALL}, each state of {@code through} has an edge.
     */
    record EveryPath(int through, int goal, MoveFilter moves) implements SetOperation {}
}
