package org.reachline.cluster.jobs;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.catalog.Catalog;
import org.reachline.catalog.HistoryGaps;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.raft.Salvage;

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
        for (String key : standInsForLostRevocations(leftover)) {
            if (lead.get(key).isEmpty()) {
                damaged = true;
                lacking.put(key, TokenLedger.revocationOfEveryone());
            }
        }
        thread.run(() -> {
            var _ = tokens.importRevocations(lacking);
        });
        return damaged ? Optional.of("its damage may hide a revocation, so all tokens have ended") : Optional.empty();
    }

    /**
     * Nothing tells what a hole in a log held. It can hide a revocation only if the copy has gone its own way, which a gap or a record of tokens
     * that the catalog lacks shows, since those are never deleted.
     */
    private List<String> standInsForLostRevocations(PagedTable leftover) throws IOException {
        if (leftover.fingerprints(Salvage.INCOMPLETE).isEmpty()) {
            return List.of();
        }
        return Sets.union(
                        leftover.fingerprints(HistoryGaps.PREFIX).keySet(),
                        leftover.fingerprints(TokenLedger.PREFIX).keySet())
                .stream()
                .filter(key -> lead.get(key).isEmpty())
                .map(key -> TokenLedger.REVOCATION + Hashing.sha256().hashString(key, StandardCharsets.UTF_8))
                .toList();
    }
}
