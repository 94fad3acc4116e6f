package org.reachline.catalog.leftover;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.Table;

/** Opens this node's leftovers for the leader, and keeps the last one open. For one thread. */
final class LeftoverReader {
    private record Opened(String handle, PagedTable table) {}

    private final HeldLeftovers held;
    private final LeftoverCopies copies;

    /** A digest of what each handle stood for when it was first opened. */
    private final Map<String, Long> contents = new HashMap<>();

    private @Nullable Opened opened;

    LeftoverReader(HeldLeftovers held, LeftoverCopies copies) {
        this.held = held;
        this.copies = copies;
    }

    /** Throws, and voids the handle, if its folder has come to hold something else than was read from it. */
    PagedTable open(String handle) throws IOException {
        Copy copy = held.copyOf(handle);
        if (opened == null || !opened.handle().equals(handle)) {
            closeTable();
            Table table = copies.open(copy);
            Long digest = table.digest();
            if (!contents.computeIfAbsent(handle, _ -> digest).equals(digest)) {
                held.forget(copy);
                throw new IOException(copy.folder() + " has changed");
            }
            opened = new Opened(handle, new LocalPagedTable(table));
        }
        return opened.table();
    }

    /** Deletes a copy if it still holds just what the leader has read. */
    LeftoverCall.Offer release(String handle) throws IOException {
        closeTable();
        var _ = open(handle);
        closeTable();
        contents.remove(handle);
        return held.release(handle);
    }

    /** Frees the heap that the open leftover takes. */
    void closeTable() {
        opened = null;
    }
}
