package org.reachline.cluster.web;

import java.time.Duration;
import java.util.Optional;
import org.reachline.platform.store.Cbor;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.GraphSource;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PartName;

/** The client's side of the {@link GraphRoutes}. */
record RemoteGraphs(Failover members) implements GraphSource {
    @Override
    public Optional<GraphManifest> manifest(byte[] subject) {
        return fetch(GraphRoutes.MANIFEST, subject).map(bytes -> Cbor.read(bytes, GraphManifest.class));
    }

    @Override
    public Optional<PackedPart> get(PartName name) {
        return fetch(GraphRoutes.PART, Cbor.write(name)).map(bytes -> new PackedPart(name, bytes));
    }

    private Optional<byte[]> fetch(String path, byte[] request) {
        return Optional.of(ClusterClient.bulkBody(members.send(path, request, Duration.ZERO)))
                .filter(body -> body.length > 0);
    }
}
