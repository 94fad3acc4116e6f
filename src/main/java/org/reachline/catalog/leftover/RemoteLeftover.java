package org.reachline.catalog.leftover;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/** A leftover as the leader reaches it. Calls block. */
record RemoteLeftover(Transport transport, Peer holder, String handle) implements PagedTable {
    /** The first call has the holder read the copy's whole log. */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Override
    public FingerprintPage fingerprintPage(String prefix, String after) throws IOException {
        return call(new LeftoverCall.ListKeys(handle, prefix, after));
    }

    @Override
    public ValuePage valuePage(List<String> keys) throws IOException {
        return call(new LeftoverCall.ReadValues(handle, keys));
    }

    private <R> R call(LeftoverCall<R> call) throws IOException {
        try {
            return call.send(transport, holder, TIMEOUT).join();
        } catch (CompletionException e) {
            throw new IOException("it could not be read: " + Throwables.getRootCause(e), e);
        }
    }
}
