package org.reachline.explore.coordinator;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Session;
import org.reachline.shard.Sighting;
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

    /** {@code then} gets the witnesses: all of them, or those that {@code mostVisits} were enough for. */
    Tracer(Session session, List<Sighting> sightings, long mostVisits, Consumer<List<Witness>> then) {
        this.session = session;
        this.sightings = sightings;
        this.mostVisits = mostVisits;
        this.then = then;
    }

    /** Throws {@link NoVerdictException} if there is too little memory. */
    void advance() {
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
            then.accept(search.found());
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
