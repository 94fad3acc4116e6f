package org.reachline.explore.coordinator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Session;
import org.reachline.shard.Sighting;
import org.reachline.task.Goal;
import org.reachline.task.NoVerdictException;
import org.reachline.task.Witness;
import org.reachline.witness.WitnessSearch;

/** Has the paths to some sighted goals found, a slice at a time. Used by the coordinator's thread. */
final class Tracer implements AutoCloseable {
    private final Session session;
    private final List<Sighting> sightings;
    private final long mostVisits;
    private final Consumer<List<Witness>> then;
    private @Nullable WitnessSearch search;

    /** {@code then} gets the witnesses: with the traces that {@code mostVisits} were enough for. */
    Tracer(Session session, List<Sighting> sightings, long mostVisits, Consumer<List<Witness>> then) {
        this.session = session;
        this.sightings = sightings;
        this.mostVisits = mostVisits;
        this.then = then;
    }

    /** A goal was sighted, so if the search for its path runs out of memory, only the trace is left out. */
    void advance() {
        try {
            search();
        } catch (NoVerdictException failure) {
            if (failure.reason() != NoVerdictException.Reason.OUT_OF_MEMORY) {
                throw failure;
            }
            then.accept(foundOrWithoutTrace());
        }
    }

    private List<Witness> foundOrWithoutTrace() {
        Map<Goal, Witness> byGoal = new LinkedHashMap<>();
        found().forEach(witness -> byGoal.put(witness.goal(), witness));
        int entry = session.space().task().entries().getFirst();
        sightings.forEach(
                sighting -> byGoal.putIfAbsent(sighting.goal(), Witness.withoutTrace(sighting.goal(), entry)));
        return List.copyOf(byGoal.values());
    }

    private void search() {
        if (sightings.isEmpty()) {
            then.accept(List.of());
            return;
        }
        if (search == null) {
            search = new WitnessSearch(
                    session.space().task(), sightings, session.environment().memory());
        }
        search.advance();
        if (search.finished() || search.visits() > mostVisits) {
            then.accept(foundOrWithoutTrace());
        }
    }

    List<Witness> found() {
        return search == null ? List.of() : search.found();
    }

    @Override
    public void close() {
        if (search != null) {
            search.close();
        }
    }
}
