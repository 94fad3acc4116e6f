package org.reachline.cli.checking;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.store.PinningStore;
import org.reachline.platform.store.Store;
import org.reachline.states.part.GraphSource;
import org.reachline.states.part.PartStore;

/** A {@link Venue} at which graphs are kept and read again. On this machine, what its checks keep stays until it is closed. */
public final class GraphVenue implements AutoCloseable {
    private final Venue venue;
    private final @Nullable PinningStore store;
    private final @Nullable ClusterClient client;

    /** Without {@code reuse}, it neither reads nor writes this machine's store. */
    public GraphVenue(Venue venue, boolean reuse) throws IOException {
        this.venue = venue;
        client = venue.connection().isGiven() ? venue.connection().open() : null;
        store = client == null ? new PinningStore(reuse ? venue.store() : Store.NONE, venue.folder()) : null;
    }

    public Checks open(CheckOptions options) {
        try {
            return store == null ? venue.open(options) : venue.openHere(options, null, store);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the cluster, if that is the venue. */
    public Optional<ClusterClient> cluster() {
        return Optional.ofNullable(client);
    }

    public GraphSource graphs() {
        return store == null ? requireNonNull(client).graphs() : new PartStore(store);
    }

    @Override
    public void close() {
        Optional.ofNullable(store).ifPresent(PinningStore::close);
        Optional.ofNullable(client).ifPresent(ClusterClient::close);
    }
}
