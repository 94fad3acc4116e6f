package org.reachline.cli.option;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.transport.Peer;
import org.slf4j.LoggerFactory;

/**
 * Where a node last ran, as its folder remembers. A member takes its address from the connection file, and needs this once
 * it has been replaced. A file that cannot be read or written only means that the operator must give the address.
 */
public final class LastAddress {
    private static final JsonMapper JSON = new JsonMapper();
    private static final int VERSION = 1;

    record Stored(int version, Peer node) {}

    private final Path file;

    public LastAddress(Path data) {
        file = data.resolve("address.json");
    }

    public void remember(Peer self) {
        try {
            if (!of(self.name()).equals(Optional.of(self))) {
                DurableFiles.write(file, JSON.writeValueAsBytes(new Stored(VERSION, self)));
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(LastAddress.class).warn("This node's address is not saved: {}", e.toString());
        }
    }

    Optional<Peer> of(String name) {
        try {
            return Optional.ofNullable(JSON.readValue(file.toFile(), Stored.class))
                    .filter(stored -> stored.version() == VERSION)
                    .map(Stored::node)
                    .filter(node -> name.equals(node.name()));
        } catch (IOException unknown) {
            return Optional.empty();
        }
    }
}
