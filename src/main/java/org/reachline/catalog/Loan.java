package org.reachline.catalog;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/** Carries the contents of a copy to the members that seed a group from it. The lender writes nothing. */
final class Loan {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final int TRIES = 3;
    private static final int PAGE_KEYS = 20_000;

    private final Transport transport;
    private final Peer lender;
    private final long digest;

    Loan(Transport transport, Peer lender, long digest) {
        this.transport = transport;
        this.lender = lender;
        this.digest = digest;
    }

    static CatalogRequest.ListKeys.Reply answer(CatalogRequest.ListKeys call, Table lent) {
        SortedMap<String, Long> rest = lent.fingerprints("").tailMap(call.from());
        SortedMap<String, Long> page = new TreeMap<>();
        Iterables.limit(rest.entrySet(), PAGE_KEYS).forEach(entry -> page.put(entry.getKey(), entry.getValue()));
        return new CatalogRequest.ListKeys.Reply(page);
    }

    static byte[][] answer(CatalogRequest.ReadValues call, Table lent) throws IOException {
        byte[][] values = new byte[call.keys().size()][];
        for (int i = 0; i < values.length; i++) {
            values[i] = lent.get(call.keys().get(i)).orElseThrow();
        }
        return values;
    }

    SortedMap<String, Long> fingerprints() throws IOException {
        SortedMap<String, Long> all = new TreeMap<>();
        SortedMap<String, Long> page;
        do {
            page = ask(new CatalogRequest.ListKeys(digest, all.isEmpty() ? "" : all.lastKey() + '\0'))
                    .fingerprints();
            all.putAll(page);
        } while (page.size() == PAGE_KEYS);
        return all;
    }

    byte[][] values(List<String> keys) throws IOException {
        return ask(new CatalogRequest.ReadValues(digest, keys));
    }

    /** A call fails if the lender sets the copy aside just then. */
    private <R> R ask(CatalogRequest<R> request) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return request.call(transport, lender, TIMEOUT);
            } catch (IOException e) {
                if (tries == TRIES || Throwables.getRootCause(e) instanceof TimeoutException) {
                    throw new IOException(lender.name() + " could not hand over its copy: " + e.getMessage(), e);
                }
                Uninterruptibles.sleepUninterruptibly(PAUSE);
            }
        }
    }
}
