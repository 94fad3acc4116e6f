package org.reachline.compose;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.compose.diagram.Saturation;
import org.reachline.model.Formula;
import org.reachline.property.MoveFilter;

/** Follows the moves of a filter forwards, among the markings that satisfy a formula. Each method may tidy the forest. */
final class WaitingMoves implements AutoCloseable {
    private final SymbolicTask task;
    private final Forest forest;
    private final TaskSet moments;
    private final List<Formula> waiting;
    private final FilteredActions actions;
    private final Relations relations;
    private final Map<Integer, Relation> filters = new HashMap<>();
    private final Map<Integer, Saturation> saturations = new HashMap<>();

    WaitingMoves(SymbolicTask task, TaskSet moments, List<Formula> waiting, MoveFilter moves) {
        this.task = task;
        this.moments = moments;
        this.waiting = waiting;
        forest = task.forest;
        actions = new FilteredActions(task, moves);
        relations = new Relations(forest);
    }

    /** Returns those of some moments that wait. It does not tidy the forest. */
    int waiting(SymbolicConfiguration mode, int among) {
        return among == Forest.EMPTY ? among : task.images.image(among, filter(mode));
    }

    /** Opens the bookmark of a loop that follows these moves from some starts. What it finds may also depend on further sets. */
    Bookmark open(String kind, TaskSet starts, TaskSet... further) {
        try (TaskSet all = new TaskSet(task, mode -> waiting(mode, moments.in(mode)))) {
            return task.bookmarks.open(
                    Bookmark.name(kind, actions.filter),
                    Stream.concat(Stream.of(starts, all), Stream.of(further)).toArray(TaskSet[]::new));
        }
    }

    /** Returns some waiting moments, and all that they lead to in no time. */
    TaskSet atOnce(TaskSet starts) {
        return closed(mode -> starts.in(mode) == Forest.EMPTY
                ? Forest.EMPTY
                : saturation(mode).close(starts.in(mode)));
    }

    /** Returns all that some waiting moments lead to in exactly one unit of time. */
    TaskSet afterOneUnit(TaskSet starts) {
        return closed(mode -> starts.in(mode) == Forest.EMPTY
                        || !mode.dynamics().timed()
                ? Forest.EMPTY
                : saturation(mode).closeImage(starts.in(mode), mode.dynamics().tick()));
    }

    /** Takes sets that are closed under steps. */
    private TaskSet closed(ToIntFunction<SymbolicConfiguration> stepped) {
        TaskSet found = new TaskSet(task, mode -> waiting(mode, stepped.applyAsInt(mode)));
        task.spread(found, actions.filter, (mode, entered) -> {
            int fresh = forest.difference(waiting(mode, entered), found.in(mode));
            return fresh == Forest.EMPTY
                    ? fresh
                    : waiting(mode, saturation(mode).close(waiting(mode, entered)));
        });
        return found;
    }

    private Relation filter(SymbolicConfiguration mode) {
        return filters.computeIfAbsent(mode.index(), index -> {
            Relation filter = mode.filters().of(waiting.get(index));
            return task.images.image(moments.in(mode), filter) == moments.in(mode) ? Relation.IDENTITY : filter;
        });
    }

    /**
     * The steps start at the top, so that they can test the formula. Saturation still fires each at the first level that it
     * changes.
     */
    private Saturation saturation(SymbolicConfiguration mode) {
        if (filter(mode) == Relation.IDENTITY) {
            return actions.saturation(mode);
        }
        return saturations.computeIfAbsent(mode.index(), _ -> {
            List<Optional<Relation>> byLevel = actions.stepsByLevel(mode);
            Optional<Relation> fromTop = relations.fromTop(byLevel);
            List<Optional<Relation>> guarded = new ArrayList<>();
            byLevel.forEach(_ -> guarded.add(Optional.empty()));
            guarded.set(0, fromTop.map(steps -> relations.where(steps, filter(mode))));
            return new Saturation(forest, relations, guarded);
        });
    }

    @Override
    public void close() {
        actions.close();
        relations.close();
    }
}
