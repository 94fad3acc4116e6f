package org.reachline.cluster.web;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import org.reachline.cluster.export.GraphService;
import org.reachline.cluster.export.StretchReply;
import org.reachline.cluster.export.StretchRequest;
import org.reachline.platform.store.Cbor;
import org.reachline.states.part.GraphSource;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PartName;

/**
 * Serves an export: the manifests and parts of kept graphs, and the files that nodes make of them. The status 204 says that the store
 * lacks the value. Thread-safe.
 */
final class GraphRoutes {
    static final String MANIFEST = ApiRoutes.ROOT + "/bulk/1/graph/manifest";
    static final String PART = ApiRoutes.ROOT + "/bulk/1/graph/part";

    static final String STRETCH = ApiRoutes.ROOT + "/bulk/1/graph/stretch";

    /** Few parts are larger. */
    private static final int PART_BYTES = 8 << 20;

    private final GraphService service;
    private final CredentialFilter filter;
    private final Uploads uploads = new Uploads();
    private final TransferRoom room = new TransferRoom("parts of graphs", 8 * PART_BYTES);

    private final TransferRoom stretchRoom = new TransferRoom("files of exports", 128 << 20);

    GraphRoutes(GraphService service, CredentialFilter filter) {
        this.service = service;
        this.filter = filter;
    }

    void addTo(RoutesConfig routes) {
        GraphSource graphs = service.graphs();
        routes.post(STRETCH, ApiErrors.guarded(this::relay));
        add(routes, MANIFEST, subject -> graphs.manifest(subject).map(Cbor::write));
        add(
                routes,
                PART,
                name -> graphs.get(BulkRoutes.read(name, PartName.class)).map(PackedPart::bytes));
    }

    /** A request waits for its node, so it takes its room only once it has the reply. */
    private void relay(Context context) throws IOException {
        StretchReply reply =
                service.ask(uploads.receive(context, request -> BulkRoutes.read(request, StretchRequest.class)));
        byte[] body = Cbor.write(
                reply instanceof StretchReply.Declined(String cause)
                        ? new StretchReply.Declined(filter.masked(cause))
                        : reply);
        try (TransferRoom.Share _ = stretchRoom.take(context, body.length)) {
            BulkRoutes.reply(context, body);
        }
    }

    private void add(RoutesConfig routes, String path, Function<byte[], Optional<byte[]>> value) {
        routes.post(path, ApiErrors.guarded(context -> {
            try (TransferRoom.Share _ = room.reserve(context, PART_BYTES)) {
                Optional<byte[]> found = uploads.receive(context, value);
                if (found.isPresent()) {
                    BulkRoutes.reply(context, found.get());
                } else {
                    context.status(HttpStatus.NO_CONTENT);
                }
            }
        }));
    }
}
