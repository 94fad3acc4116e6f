package org.reachline.cluster.jobs;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.reachline.catalog.Catalog;
import org.reachline.catalog.leftover.PagedTable;

/** The part of the {@link LeftoverImporter} that concerns tokens. */
record TokenImporter(Catalog.Lead lead, TokenLedger tokens, LedgersThread thread) {
    /** Makes a change on the ledgers' thread, and waits for it. */
    interface LedgersThread {
        void run(Runnable change) throws IOException;
    }

    /** Takes the revocations, and never a token. One that cannot be read ends all tokens so far. Returns that, if it happened. */
    Optional<String> takeFrom(PagedTable leftover) throws IOException {
        Map<String, byte[]> lacking = new HashMap<>();
        boolean damaged = false;
        for (String key : leftover.fingerprints(TokenLedger.REVOCATION).keySet()) {
            if (lead.get(key).isEmpty()) {
                Optional<byte[]> record = leftover.readIfWhole(key);
                damaged |= record.isEmpty();
                lacking.put(key, record.orElseGet(TokenLedger::revocationOfEveryone));
            }
        }
        thread.run(() -> {
            var _ = tokens.addRevocations(lacking);
        });
        return damaged ? Optional.of("one of its revocations is damaged, so all tokens have ended") : Optional.empty();
    }
}
