package org.reachline.catalog;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.FingerprintPage;
import org.reachline.catalog.protocol.ValuePage;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/** The copy with a digest on another node, from which a member seeds a group. The lender writes nothing. */
record Loan(Transport transport, Peer lender, long digest) implements PagedTable {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Override
    public FingerprintPage fingerprintPage(String prefix, String after) throws IOException {
        return new CatalogRequest.ListKeys(digest, prefix, after).call(transport, lender, TIMEOUT);
    }

    @Override
    public ValuePage valuePage(List<String> keys) throws IOException {
        return new CatalogRequest.ReadValues(digest, keys).call(transport, lender, TIMEOUT);
    }
}
