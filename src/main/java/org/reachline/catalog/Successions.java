package org.reachline.catalog;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.reachline.catalog.protocol.Group;
import org.reachline.platform.store.Cbor;

/**
 * Which node has been added in place of which member. While a replacement is under way both are named, and only this
 * note in the table tells it from a request that would leave the catalog one member short. A node
 * has one note, so it takes the place of one member, however many commands name it at once.
 */
final class Successions {
    private static final String PREFIX = "catalog/replaced-by/";
    private static final int VERSION = 1;

    record Note(int version, String former) {}

    private Successions() {}

    /** Brings the note up to date with the named members, and tells whether the replacement may go on. */
    static CompletableFuture<Boolean> note(Catalog.Lead lead, Group group, String former, String successor) {
        String key = PREFIX + successor;
        boolean begun = lead.get(key)
                .filter(bytes -> Cbor.read(bytes, Note.class).former().equals(former))
                .isPresent();
        if (group.member(former).isEmpty()) {
            return lead.write(Map.of(), begun ? Set.of(key) : Set.of()).thenApply(_ -> true);
        }
        if (group.member(successor).isEmpty()) {
            return lead.write(Map.of(key, Cbor.write(new Note(VERSION, former))), Set.of())
                    .thenApply(_ -> true);
        }
        return lead.confirm().thenApply(_ -> begun);
    }
}
