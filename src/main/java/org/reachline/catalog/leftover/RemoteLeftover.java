package org.reachline.catalog.leftover;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.reachline.catalog.protocol.FingerprintPage;
import org.reachline.catalog.protocol.ValuePage;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/** A leftover as the leader reaches it. Calls block. */
record RemoteLeftover(Transport transport, Peer holder, String handle) implements PagedTable {
    /** The first call has the holder read the copy's whole log. */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Override
    public FingerprintPage fingerprintPage(String prefix, String after) throws IOException {
        return new LeftoverCall.ListKeys(handle, prefix, after).call(transport, holder, TIMEOUT);
    }

    @Override
    public ValuePage valuePage(List<String> keys) throws IOException {
        return new LeftoverCall.ReadValues(handle, keys).call(transport, holder, TIMEOUT);
    }
}
