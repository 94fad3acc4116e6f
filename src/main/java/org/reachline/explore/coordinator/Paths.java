package org.reachline.explore.coordinator;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.PathSearch;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.witness.Tracer;
import org.reachline.model.task.FoundPaths;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;

/**
 * Finds the paths to a search's sightings, a slice at a time, beside the search and after it. Goals that are sighted
 * while one {@link Tracer} is at work join it, or else wait for the next. Used by the coordinator's thread.
 */
final class Paths implements AutoCloseable {
    private final Task task;
    private final MemoryPool memory;
    private final FoundPaths settled = new FoundPaths();

    /** The goals that have been given to a tracer. */
    private final Set<Goal> tried = new HashSet<>();

    private @Nullable PathSearch tracer;
    private boolean searchEnded;
    private @Nullable Function<List<Goal>, PathSearch> lastResort;

    Paths(Task task, MemoryPool memory) {
        this.task = task;
        this.memory = memory;
    }

    /** Works while the search runs, which has the first claim on the memory. Returns whether more can be done now. */
    boolean advanceBesideSearch(List<Sighting> sightings) {
        if (memory.usedBytes() > memory.limitBytes() / 2) {
            close();
            return false;
        }
        return advance(sightings);
    }

    /** Lets the goals for which memory was lacking be tried again, unless a tracer is at work. Returns whether it has. */
    boolean retry() {
        if (tracer == null) {
            tried.removeIf(goal -> !settled.has(goal));
        }
        return tracer == null;
    }

    /** Returns the sighted goals that have neither a path nor are known to lie too deep for one. */
    List<Goal> open(List<Sighting> sightings) {
        keepFound();
        return sightings.stream()
                .map(Sighting::goal)
                .filter(goal -> !settled.has(goal))
                .toList();
    }

    /** Takes a path that was found otherwise, so that no tracer seeks it further. */
    void add(Witness witness) {
        if (witness.path() == Witness.Path.WHOLE) {
            settled.add(witness);
            tried.add(witness.goal());
            if (tried.stream().allMatch(settled::has)) {
                close();
            }
        }
    }

    /** Works once the search has freed its memory, also on what lacked memory before. Returns whether more is left. */
    boolean advanceAfterSearch(List<Sighting> sightings) {
        searchEnded = searchEnded || retry();
        return advance(sightings) || !searchEnded || beginLastResort(open(sightings));
    }

    /** Sets the search for the goals that lack memory even after the search. */
    void fallBackOn(Function<List<Goal>, PathSearch> search) {
        lastResort = search;
    }

    private boolean beginLastResort(List<Goal> goals) {
        try {
            tracer = goals.isEmpty() || lastResort == null ? null : lastResort.apply(goals);
        } catch (NoVerdictException noRoom) {
            // It costs only the paths.
        }
        lastResort = null;
        return tracer != null;
    }

    /** Returns the effort that the tracer at work has made. */
    long visits() {
        return tracer == null ? 0 : tracer.visits();
    }

    /** Returns a witness for each sighting, with the paths that are found by now, in the order of their finding. */
    List<Witness> witnesses(List<Sighting> sightings) {
        keepFound();
        Set<Goal> sighted = sightings.stream().map(Sighting::goal).collect(Collectors.toSet());
        return Stream.concat(
                        settled.list().stream().filter(witness -> sighted.contains(witness.goal())),
                        open(sightings).stream().distinct().map(settled::of))
                .toList();
    }

    /** Ends the tracer at work, and keeps its paths. */
    @Override
    public void close() {
        if (tracer != null) {
            keepFound();
            tracer.close();
            tracer = null;
        }
    }

    /** Works with whatever memory is left. Returns whether more can be done now. */
    boolean advance(List<Sighting> sightings) {
        if (tracer == null || sightings.size() > tried.size()) {
            takeOnUntried(sightings);
        }
        if (tracer == null) {
            return false;
        }
        if (!tracer.advance()) {
            close();
        }
        return true;
    }

    private void takeOnUntried(List<Sighting> sightings) {
        List<Sighting> untried = sightings.stream()
                .filter(sighting -> !tried.contains(sighting.goal()))
                .toList();
        if (untried.isEmpty() || (tracer != null && !tracer.join(untried))) {
            return;
        }
        untried.forEach(sighting -> tried.add(sighting.goal()));
        if (tracer == null) {
            tracer = new Tracer(task, untried, memory, Witness.MAX_MOVES);
        }
    }

    private void keepFound() {
        if (tracer != null) {
            tracer.witnesses().stream()
                    .filter(witness -> witness.path() != Witness.Path.NOT_FOUND)
                    .forEach(settled::add);
        }
    }
}
