package org.reachline.cluster.web;

import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import org.reachline.platform.store.Cbor;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.GraphSource;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PartName;

/** The client's side of the {@link GraphRoutes}. */
record RemoteGraphs(Failover members) implements GraphSource {
    @Override
    public Optional<GraphManifest> manifest(byte[] subject) {
        return fetch(GraphRoutes.MANIFEST, subject, WholeReplies::isWhole)
                .map(bytes -> Cbor.read(bytes, GraphManifest.class));
    }

    @Override
    public Optional<PackedPart> get(PartName name) {
        return fetch(GraphRoutes.PART, Cbor.write(name), reply -> WholeReplies.isPart(reply, name))
                .map(bytes -> new PackedPart(name, bytes));
    }

    private Optional<byte[]> fetch(String path, byte[] request, Predicate<HttpResponse<byte[]>> isWhole) {
        return Optional.of(ClusterClient.bulkBody(members.send(path, request, request, Duration.ZERO, isWhole)))
                .filter(body -> body.length > 0);
    }
}
