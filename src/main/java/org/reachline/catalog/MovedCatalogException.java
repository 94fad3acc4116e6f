package org.reachline.catalog;

import java.io.IOException;
import java.util.List;
import org.reachline.catalog.protocol.Group;
import org.reachline.platform.transport.Peer;

/** The catalog needs no recovery, but none of the nodes in the connection file is a running member. */
public final class MovedCatalogException extends IOException {
    private final transient List<Peer> members;

    MovedCatalogException(Group members) {
        super("the catalog needs no recovery: it has moved to " + members.names());
        this.members = members.members();
    }

    public List<Peer> members() {
        return members;
    }
}
