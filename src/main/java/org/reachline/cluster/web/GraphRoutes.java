package org.reachline.cluster.web;

import io.javalin.config.RoutesConfig;
import java.util.Optional;
import java.util.function.Function;
import org.reachline.platform.store.Cbor;
import org.reachline.states.part.GraphSource;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PartName;

/** Serves the manifests and parts of kept graphs, for an export. A reply without a body says that the store lacks the value. Thread-safe. */
final class GraphRoutes {
    static final String MANIFEST = ApiRoutes.ROOT + "/bulk/1/graph/manifest";
    static final String PART = ApiRoutes.ROOT + "/bulk/1/graph/part";

    /** Few parts are larger. */
    private static final int PART_BYTES = 8 << 20;

    private final GraphSource graphs;
    private final Uploads uploads = new Uploads();
    private final ReplyRoom room = new ReplyRoom("parts of graphs", 8 * PART_BYTES);

    GraphRoutes(GraphSource graphs) {
        this.graphs = graphs;
    }

    void addTo(RoutesConfig routes) {
        add(routes, MANIFEST, subject -> graphs.manifest(subject).map(Cbor::write));
        add(
                routes,
                PART,
                name -> graphs.get(BulkRoutes.read(name, PartName.class)).map(PackedPart::bytes));
    }

    private void add(RoutesConfig routes, String path, Function<byte[], Optional<byte[]>> value) {
        routes.post(path, ApiErrors.guarded(context -> {
            try (ReplyRoom.Share _ = room.reserve(PART_BYTES)) {
                BulkRoutes.reply(context, uploads.receive(context, value).orElse(new byte[0]));
            }
        }));
    }
}
