package org.reachline.catalog.leftover;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.reachline.catalog.protocol.FingerprintPage;
import org.reachline.catalog.protocol.NodeCall;
import org.reachline.catalog.protocol.ValuePage;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * A table on another node: a leftover that the leader merges, or the copy from which a member seeds a group. Calls block.
 *
 * @param keys makes the call for the keys with a prefix that come after a key
 * @param values makes the call for the values of some keys
 */
public record RemotePagedTable(
        Transport transport,
        Peer holder,
        BiFunction<String, String, NodeCall<FingerprintPage>> keys,
        Function<List<String>, NodeCall<ValuePage>> values)
        implements PagedTable {
    /** The first call has the holder read the copy's whole log. */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Override
    public FingerprintPage fingerprintPage(String prefix, String after) throws IOException {
        return keys.apply(prefix, after).call(transport, holder, TIMEOUT);
    }

    @Override
    public ValuePage valuePage(List<String> wanted) throws IOException {
        return values.apply(wanted).call(transport, holder, TIMEOUT);
    }
}
