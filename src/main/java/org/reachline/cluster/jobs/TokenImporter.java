package org.reachline.cluster.jobs;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.reachline.catalog.Catalog;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.leftover.PagedTable;

/** The part of the {@link LeftoverImporter} that concerns tokens. */
record TokenImporter(Catalog.Lead lead, TokenLedger tokens, LedgersThread thread) {
    /** Makes a change on the ledgers' thread, and waits for it. */
    interface LedgersThread {
        void run(Runnable change) throws IOException;
    }

    /** Takes all or none, since a token must not come without its revocation. Returns why it took none. */
    Optional<String> takeFrom(PagedTable leftover) throws IOException {
        try {
            Map<String, byte[]> records = leftover.read(leftover.differing(TokenLedger.PREFIX, lead::get));
            thread.run(() -> {
                var _ = tokens.store(records);
            });
            return Optional.empty();
        } catch (DamageException e) {
            return Optional.of("its tokens and revocations cannot be merged: " + e.getMessage());
        }
    }
}
