package org.reachline.catalog.leftover;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.reachline.catalog.protocol.CatalogRequest;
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

    private static final Duration FIRST_REPEAT = Duration.ofSeconds(2);

    /** Borrows the copy that has a digest, for a founding. */
    public static PagedTable ofCopy(Transport transport, Peer holder, long digest) {
        return new RemotePagedTable(
                transport,
                holder,
                (prefix, after) -> new CatalogRequest.ListKeys(digest, prefix, after),
                keys -> new CatalogRequest.ReadValues(digest, keys));
    }

    @Override
    public FingerprintPage fingerprintPage(String prefix, String after) throws IOException {
        return call(keys.apply(prefix, after));
    }

    @Override
    public ValuePage valuePage(List<String> wanted) throws IOException {
        return call(values.apply(wanted));
    }

    /** The catalog may serve nobody meanwhile, so a call that may be lost is repeated, ever more rarely. The first outcome counts. */
    private <R> R call(NodeCall<R> call) throws IOException {
        CompletableFuture<R> reply = call.send(transport, holder, TIMEOUT);
        for (Duration patience = FIRST_REPEAT; ; patience = patience.multipliedBy(2)) {
            try {
                return requireNonNull(Uninterruptibles.getUninterruptibly(reply, patience));
            } catch (TimeoutException _) {
                reply = reply.applyToEither(call.send(transport, holder, TIMEOUT), Function.identity());
            } catch (ExecutionException e) {
                throw new IOException(Throwables.getRootCause(e).getMessage(), e);
            }
        }
    }
}
