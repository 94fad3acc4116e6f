package org.reachline.catalog.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.platform.store.Cbor;

/** Notes, in a node's folder for the catalog, the recoveries that its copy waits for. For one thread at a time. */
public record FenceFile(Path folder) {
    private static final int VERSION = 1;

    /** A note that is damaged counts as lost, as on an older disk. */
    public Set<CatalogRequest.Fence> read() throws IOException {
        try {
            return Set.of(ChecksummedFile.read(
                    file(), VERSION, (_, body) -> Cbor.read(body.readAllBytes(), CatalogRequest.Fence[].class)));
        } catch (DamageException _) {
            return Set.of();
        }
    }

    public void write(Set<CatalogRequest.Fence> fences) throws IOException {
        if (fences.isEmpty()) {
            Files.deleteIfExists(file());
        } else {
            ChecksummedFile.write(
                    file(), VERSION, body -> body.write(Cbor.write(fences.toArray(CatalogRequest.Fence[]::new))));
        }
    }

    private Path file() {
        return folder.resolve("fence");
    }
}
