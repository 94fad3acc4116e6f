package org.reachline.states.part;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import java.util.Optional;
import org.reachline.platform.concurrent.Parallel;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.PiecewiseStore;
import org.reachline.platform.store.Store;

/**
 * The parts and manifests in a store. Thread-safe; calls may block.
 *
 * <p>The store may lose any of them. So a reader must expect that a part of a manifest is gone, and then has the graph computed again.
 */
public final class PartStore implements GraphSource {
    public static final PartStore NONE = new PartStore(Store.NONE);

    private static final byte[] PART = ("part " + GraphPart.VERSION + " ").getBytes(US_ASCII);
    private static final byte[] MANIFEST = ("manifest " + GraphPart.VERSION + " ").getBytes(US_ASCII);
    private static final int PIECE_BYTES = 4 << 20;
    private static final int READERS = 4;

    private final Store store;

    public PartStore(Store store) {
        this.store = new PiecewiseStore(store, PIECE_BYTES);
    }

    /** Returns whether the part is now durable and can be read. */
    public boolean put(PackedPart part) {
        return store.put(keyOf(part.name()), part.bytes());
    }

    /** Reads all parts of a graph to tell. One that is too large for the store evicts its own first parts. */
    public boolean holds(GraphManifest graph) {
        return !Parallel.map(graph.parts(), READERS, name -> get(name).isPresent())
                .contains(false);
    }

    @Override
    public GraphSource searching() {
        return new GraphSource() {
            @Override
            public Optional<GraphManifest> manifest(byte[] subject) {
                return store.search(Bytes.concat(MANIFEST, subject))
                        .map(bytes -> Cbor.read(bytes, GraphManifest.class));
            }

            @Override
            public Optional<PackedPart> get(PartName name) {
                return store.search(keyOf(name)).map(bytes -> new PackedPart(name, bytes));
            }
        };
    }

    @Override
    public Optional<PackedPart> get(PartName name) {
        return store.get(keyOf(name)).map(bytes -> new PackedPart(name, bytes));
    }

    /** Publishes a graph whose parts have all been put. It replaces an earlier one of that subject, such as a task. Returns whether it has. */
    public boolean putManifest(byte[] subject, GraphManifest manifest) {
        return store.put(Bytes.concat(MANIFEST, subject), Cbor.write(manifest));
    }

    @Override
    public Optional<GraphManifest> manifest(byte[] subject) {
        return store.getLatest(Bytes.concat(MANIFEST, subject)).map(bytes -> Cbor.read(bytes, GraphManifest.class));
    }

    private static byte[] keyOf(PartName name) {
        return Bytes.concat(PART, name.digest().getBytes(US_ASCII));
    }
}
