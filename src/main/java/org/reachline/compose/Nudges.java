package org.reachline.compose;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.LabelledPaths;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.property.MoveFilter;

/**
 * What a {@link Funnel} does although the line need not: at most one {@code anytime} transition or switch for each configuration. It is
 * one that sets a resting line going, or after which a line runs into a smaller configuration, as when an order is ended. Any choice is sound.
 */
final class Nudges implements AutoCloseable {
    private static final double LEAST_SHARE = 0.002;

    private final SymbolicTask task;
    private final Forest forest;
    private final ConfinedWalks walks;
    private final Relations relations;
    private final FilteredActions undisturbed;
    private final Map<Integer, Nudge> chosen = new HashMap<>();

    private record Nudge(Relation guard, SymbolicConfiguration target, IntUnaryOperator image) {}

    Nudges(SymbolicTask task, ConfinedWalks walks) {
        this.task = task;
        this.walks = walks;
        forest = task.forest;
        relations = new Relations(forest);
        undisturbed = new FilteredActions(task, MoveFilter.undisturbed(task.model));
    }

    /** Tries them on one moment of each configuration that has many. Returns whether any such configuration has a nudge. */
    boolean chooseFor(TaskSet moments, double size) {
        boolean any = false;
        for (SymbolicConfiguration mode : task.modes) {
            if (task.counter.size(moments.in(mode)).doubleValue() > LEAST_SHARE * size) {
                if (!chosen.containsKey(mode.index())) {
                    choose(Visit.at(mode, forest.first(moments.in(mode))));
                }
                any |= chosen.containsKey(mode.index());
            }
        }
        return any;
    }

    /** Adds to a set what the nudge makes of some moments, and returns those that it does not apply to. */
    int apply(SymbolicConfiguration mode, int moments, TaskSet results) {
        Nudge nudge = chosen.get(mode.index());
        if (nudge == null) {
            return moments;
        }
        results.add(nudge.target, nudge.image.applyAsInt(moments));
        return forest.difference(moments, task.images.image(moments, nudge.guard));
    }

    private void choose(Visit sample) {
        int own = forest.singleton(sample.state);
        int best = task.settled(sample.mode, own) == own
                        && task.images.image(own, undisturbed.step(sample.mode)) == Forest.EMPTY
                ? Integer.MAX_VALUE
                : walks.fewestLevels(sample, undisturbed);
        for (Nudge nudge : all(sample.mode)) {
            int next = nudge.image.applyAsInt(own);
            int levels = next == Forest.EMPTY
                    ? Integer.MAX_VALUE
                    : walks.fewestLevels(Visit.at(nudge.target, forest.first(next)), undisturbed);
            if (levels < best) {
                best = levels;
                chosen.put(sample.mode.index(), nudge);
            }
        }
    }

    private List<Nudge> all(SymbolicConfiguration mode) {
        Stream<Nudge> switches = task.leaving(mode).stream()
                .filter(passage -> passage.carry().isPresent() && !undisturbed.filter.takesSwitch(passage.index()))
                .map(passage ->
                        new Nudge(passage.guard(), task.modes.get(passage.target()), set -> task.cross(passage, set)));
        Stream<Nudge> steps = undisturbed.filter.avoidedIn(mode.index()).stream()
                .map(transition -> LabelledPaths.of(mode.dynamics().step(), List.of(transition), relations))
                .map(step -> new Nudge(
                        relations.test(step, (_, value) -> value), mode, set -> task.images.image(set, step)));
        return Stream.concat(switches, steps).toList();
    }

    @Override
    public void close() {
        undisturbed.close();
        relations.close();
    }
}
