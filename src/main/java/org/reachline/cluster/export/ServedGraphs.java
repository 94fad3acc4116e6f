package org.reachline.cluster.export;

import java.util.Optional;
import java.util.function.Supplier;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.protocol.JobService;
import org.reachline.platform.store.StoreUnreachableException;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.GraphSource;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PartName;

/**
 * The kept graphs as a member serves them. A client that hears "absent" has the whole graph computed again, so a member that cannot know
 * sends it to another instead. Thread-safe.
 */
record ServedGraphs(GraphSource store, JobService jobs) implements GraphSource {
    @Override
    public Optional<GraphManifest> manifest(byte[] subject) {
        return serve(() -> store.manifest(subject));
    }

    @Override
    public Optional<PackedPart> get(PartName name) {
        return serve(() -> store.get(name));
    }

    private <T> Optional<T> serve(Supplier<Optional<T>> lookUp) {
        try {
            Optional<T> value = lookUp.get();
            if (value.isEmpty()) {
                // This fails without a leader. The nodes beyond a cut may have stored the value among themselves.
                var _ = jobs.status().join();
            }
            return value;
        } catch (StoreUnreachableException silence) {
            throw new UnavailableException(String.valueOf(silence.getMessage()));
        }
    }
}
