package org.reachline.explore.witness;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.PathSearch;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;

/**
 * Finds the paths to some sighted goals, a slice at a time. It has a witness for each goal at any moment, so a lack of
 * memory or time costs only traces. One thread uses it at a time.
 */
public final class Tracer implements PathSearch {
    private final Task task;
    private final List<Sighting> sightings;
    private final MemoryPool memory;
    private final int mostMoves;
    private @Nullable WitnessSearch search;
    private boolean finished;

    /** Each sighting is of a reachable state. The paths may have {@code mostMoves} between them. */
    public Tracer(Task task, List<Sighting> sightings, MemoryPool memory, int mostMoves) {
        this.task = task;
        this.sightings = new ArrayList<>(sightings);
        this.memory = memory;
        this.mostMoves = mostMoves;
        finished = sightings.isEmpty();
    }

    @Override
    public boolean advance() {
        if (finished) {
            return false;
        }
        try {
            if (search == null) {
                search = new WitnessSearch(task, sightings, memory, mostMoves);
            }
            search.advance();
            finished = search.finished();
        } catch (NoVerdictException failure) {
            if (failure.reason() != NoVerdictException.Reason.OUT_OF_MEMORY) {
                throw failure;
            }
            finished = true;
        } catch (OutOfMemoryError | StackOverflowError failure) {
            Defects.note("the search for a trace", failure);
            finished = true;
        }
        return !finished;
    }

    @Override
    public boolean join(List<Sighting> more) {
        boolean joins = !finished && search != null && search.join(more);
        if (joins) {
            sightings.addAll(more);
        }
        return joins;
    }

    @Override
    public long visits() {
        return search == null ? 0 : search.visits();
    }

    @Override
    public List<Witness> witnesses() {
        Map<Goal, Witness> byGoal = new LinkedHashMap<>();
        if (search != null) {
            search.found().forEach(witness -> byGoal.put(witness.goal(), witness));
        }
        sightings.forEach(sighting ->
                byGoal.putIfAbsent(sighting.goal(), Witness.untraced(sighting.goal(), Witness.Path.NOT_FOUND)));
        return List.copyOf(byGoal.values());
    }

    @Override
    public void close() {
        if (search != null) {
            search.close();
        }
    }
}
