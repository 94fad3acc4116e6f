package org.reachline.compose;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Relation;
import org.reachline.model.task.Goal;

/**
 * Finds the states of a task that are no deadlocks, and from which no path leads to a step that falls due. Use once.
 *
 * <p>A path to a target ends in any state that waits into one of its moments. So the target leaves out the moments that
 * a state passes after it has missed a way out. If none is left, the standstills are given as a set of states.
 */
final class Standstills {
    private final SymbolicTask task;
    private final Forest forest;
    private final Reachability reachability;

    /** For each configuration, the moments from which no way to such a step is known. They only shrink. */
    private final TaskSet idle;

    /** Those that were taken out of {@link #idle}. */
    private final TaskSet escaped;

    /**
     * Each configuration that has a standstill is in one of the two.
     *
     * @param states those standstills that other states wait into as well, so that a path must end with an edge into them
     */
    record Found(List<Target> targets, Map<Goal, TaskSet> states) {}

    private Standstills(SymbolicTask task, Reachability reachability) {
        this.task = task;
        this.reachability = reachability;
        forest = task.forest;
        idle = new TaskSet(task, _ -> Forest.EMPTY);
        escaped = new TaskSet(task, _ -> Forest.EMPTY);
    }

    static Found of(SymbolicTask task, Reachability reachability) {
        Standstills standstills = new Standstills(task, reachability);
        try (TaskSet _ = standstills.idle;
                TaskSet _ = standstills.escaped) {
            return standstills.find();
        }
    }

    private Found find() {
        if (task.modes.stream().allMatch(this::endsInNoStandstill)) {
            return new Found(List.of(), Map.of());
        }
        task.modes.forEach(mode -> idle.root(mode).set(waitingInto(mode, idleEnds(mode))));
        boolean shrank = true;
        while (shrank) {
            shrank = false;
            for (SymbolicSwitch passage : task.passages) {
                shrank |= removeEscapes(passage);
            }
            for (SymbolicConfiguration mode : task.modes) {
                shrank |= removeEscapesByStep(mode);
            }
        }
        List<Target> targets = new ArrayList<>();
        Map<Goal, TaskSet> states = new LinkedHashMap<>();
        for (SymbolicConfiguration mode : task.modes) {
            if (idleWithEdge(mode) != Forest.EMPTY) {
                Goal goal = new Goal(Goal.Kind.STANDSTILL, mode.index(), 0);
                Forest.Root sure = forest.hold(task.closure(
                        escaped.in(mode),
                        moments -> task.images.image(moments, mode.dynamics().tick())));
                sure.set(forest.difference(idleWithEdge(mode), sure.get()));
                if (sure.get() != Forest.EMPTY) {
                    targets.add(new Target(goal, moments -> forest.intersection(moments, sure.get())));
                } else {
                    sure.close();
                    int own = idleStates(mode);
                    if (own != Forest.EMPTY) {
                        states.put(goal, TaskSet.within(task, mode, own));
                    }
                }
            }
        }
        return new Found(targets, states);
    }

    /** The last moment of a wait tells whether a state has an edge, unless steps can be missed. */
    private boolean endsInNoStandstill(SymbolicConfiguration mode) {
        int ends = idleEnds(mode);
        return (mode.canMissSteps() ? ends : withEdge(mode, ends)) == Forest.EMPTY;
    }

    private int idleStates(SymbolicConfiguration mode) {
        int waiting = waitingInto(mode, idleWithEdge(mode));
        return forest.intersection(forest.intersection(waiting, idle.in(mode)), reachability.states(mode));
    }

    private int idleWithEdge(SymbolicConfiguration mode) {
        return withEdge(mode, idle.in(mode));
    }

    /** Returns the last moments of the states without a step that falls due, unless a switch leads out to movement. */
    private int idleEnds(SymbolicConfiguration mode) {
        int moments = reachability.moments(mode);
        int urgent = forest.difference(moments, task.images.image(moments, mode.patient()));
        int ends = task.model.hasAnytimeOrUrgent()
                ? without(
                        forest.union(task.settled(mode, moments), urgent),
                        task.relations.test(mode.dynamics().dueStep(), (_, value) -> value))
                : task.stuck(mode, moments);
        for (SymbolicSwitch passage : task.leaving(mode)) {
            if (leadsToMovement(passage)) {
                ends = without(ends, passage.guard());
            }
        }
        return ends;
    }

    private int without(int moments, Relation filter) {
        return forest.difference(moments, task.images.image(moments, filter));
    }

    private boolean leadsToMovement(SymbolicSwitch passage) {
        return task.model.switches().get(passage.index()).leadsToMovement();
    }

    /** Returns whether the switch leads from some idle moments to ones that are not. */
    private boolean removeEscapes(SymbolicSwitch passage) {
        if (passage.carry().isEmpty()) {
            return false;
        }
        int source = idle.in(passage.source());
        int moving = forest.difference(task.cross(passage, source), idle.in(passage.target()));
        return remove(task.modes.get(passage.source()), task.uncross(passage, source, moving));
    }

    /** Likewise for the steps of idle moments, which are those of anytime transitions. */
    private boolean removeEscapesByStep(SymbolicConfiguration mode) {
        int moments = idle.in(mode);
        int moving =
                forest.difference(task.images.image(moments, mode.dynamics().step()), moments);
        return remove(mode, task.images.sources(moments, mode.dynamics().step(), moving));
    }

    private boolean remove(SymbolicConfiguration mode, int escapes) {
        int escaping = waitingInto(mode, escapes);
        idle.remove(mode, escaping);
        escaped.add(mode, escaping);
        return escaping != Forest.EMPTY;
    }

    /** Returns some moments, and all those that wait into them. It may tidy the forest. */
    private int waitingInto(SymbolicConfiguration mode, int ends) {
        return task.closure(
                ends,
                later -> task.images.sources(
                        reachability.moments(mode), mode.dynamics().tick(), later));
    }

    private int withEdge(SymbolicConfiguration mode, int moments) {
        return forest.difference(
                moments, task.withoutSwitches(mode, mode.saturation().blocked(moments)));
    }
}
