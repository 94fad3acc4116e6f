package org.reachline.catalog;

import java.io.IOException;
import java.util.List;
import org.reachline.catalog.protocol.Group;
import org.reachline.platform.transport.Peer;

/** The catalog needs no recovery, but none of the nodes in the connection file is a running member. */
public final class MovedCatalogException extends IOException {
    private final transient List<Peer> members;

    private final String catalogId;

    MovedCatalogException(Group members, String catalogId) {
        super("the catalog needs no recovery: it has moved to " + members.names());
        this.members = members.members();
        this.catalogId = catalogId;
    }

    public String catalogId() {
        return catalogId;
    }

    public List<Peer> members() {
        return members;
    }
}
