package org.reachline.compose;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.compose.diagram.LabelledPaths;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.compose.diagram.Saturation;
import org.reachline.property.MoveFilter;

/** The steps and switches that a filter takes, whatever their waits. Its relations are made when first needed, and last until it is closed. */
final class FilteredActions implements AutoCloseable {
    final MoveFilter filter;

    private final SymbolicTask task;
    private final Relations relations;
    private final Map<Integer, Relation> steps = new HashMap<>();
    private final Map<Integer, Saturation> saturations = new HashMap<>();

    FilteredActions(SymbolicTask task, MoveFilter filter) {
        this.task = task;
        this.filter = filter;
        relations = new Relations(task.forest);
    }

    Relation step(SymbolicConfiguration mode) {
        return takesAllSteps(mode)
                ? mode.dynamics().step()
                : steps.computeIfAbsent(
                        mode.index(), _ -> narrowed(mode.dynamics().step(), mode));
    }

    /** The filter only avoids some transitions and switches. */
    Saturation saturation(SymbolicConfiguration mode) {
        return takesAllSteps(mode)
                ? mode.saturation()
                : saturations.computeIfAbsent(
                        mode.index(), _ -> new Saturation(task.forest, relations, stepsByLevel(mode)));
    }

    /** The filter only avoids some transitions and switches. */
    List<Optional<Relation>> stepsByLevel(SymbolicConfiguration mode) {
        return mode.dynamics().stepsByLevel().stream()
                .map(level -> level.map(relation -> narrowed(relation, mode)))
                .toList();
    }

    private boolean takesAllSteps(SymbolicConfiguration mode) {
        return filter.steps()
                && filter.fired().isEmpty()
                && filter.avoidedIn(mode.index()).isEmpty();
    }

    private Relation narrowed(Relation all, SymbolicConfiguration mode) {
        Relation left = filter.steps()
                ? LabelledPaths.without(all, filter.avoidedIn(mode.index()), relations)
                : relations.union(List.of());
        for (List<List<Integer>> wanted : filter.fired()) {
            left = LabelledPaths.of(left, wanted.get(mode.index()), relations);
        }
        return left;
    }

    @Override
    public void close() {
        relations.close();
    }
}
