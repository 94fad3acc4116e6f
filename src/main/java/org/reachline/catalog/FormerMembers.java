package org.reachline.catalog;

import java.io.IOException;
import java.util.List;
import org.reachline.catalog.disk.Table;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/** The members that recoveries went on without, as a table holds them if it is older than the roster. */
record FormerMembers(int version, List<Peer> peers) {
    private static final String KEY = "catalog/former-members";

    static List<Peer> in(Table table) throws IOException {
        return table.get(KEY)
                .map(bytes -> Cbor.read(bytes, FormerMembers.class).peers())
                .orElse(List.of());
    }
}
