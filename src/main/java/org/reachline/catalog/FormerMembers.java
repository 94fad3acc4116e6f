package org.reachline.catalog;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.catalog.disk.Changes;
import org.reachline.catalog.disk.Table;
import org.reachline.store.Cbor;
import org.reachline.transport.Peer;

/**
 * The members that recoveries went on without. They may return with their copies and know none of the present members,
 * so the leader keeps calling on them. The list is in the table, and so passes to every later member.
 */
record FormerMembers(int version, List<Peer> peers) {
    private static final String KEY = "catalog/former-members";
    private static final int VERSION = 1;
    private static final int MOST = 20;

    static List<Peer> in(Table table) throws IOException {
        return table.get(KEY)
                .map(bytes -> Cbor.read(bytes, FormerMembers.class).peers())
                .orElse(List.of());
    }

    /** Adds to the list of a table that is about to start a generation. The earliest give way. */
    static void add(Table table, List<Peer> absent) throws IOException {
        List<Peer> peers = Stream.concat(absent.stream(), in(table).stream())
                .distinct()
                .limit(MOST)
                .toList();
        byte[] value = Cbor.write(new FormerMembers(VERSION, peers));
        table.apply(Changes.encode(Map.of(KEY, value), Set.of()), table.changedAtMillis());
    }
}
