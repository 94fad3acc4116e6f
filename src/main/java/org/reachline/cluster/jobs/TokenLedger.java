package org.reachline.cluster.jobs;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.protocol.ClusterEnvironment;

/**
 * The tokens in the catalog, during one lead. One thread uses it.
 *
 * <p>Records are only ever added, so copies of the catalog merge by union. A token counts only if it was made after every
 * revocation of its owner, and it shows that by naming them. So a revocation wins over a token that another copy of
 * the catalog made without knowing of it, whatever the clocks said.
 */
public final class TokenLedger {
    /** The prefix of all keys. */
    static final String PREFIX = "tokens/";

    private static final String GRANT = PREFIX + "grant/";
    private static final String REVOCATION = PREFIX + "revocation/";

    /** Is filed under the token's digest. It names by their keys the owner's revocations that came before it. */
    record Grant(String owner, long madeMillis, List<String> follows) {}

    /** Is filed under a random name. */
    record Revocation(String owner, long madeMillis) {}

    private final Catalog.Lead lead;
    private final ClusterEnvironment environment;
    private final Map<String, Grant> grants = new HashMap<>();
    private final SetMultimap<String, String> revocationsByOwner = HashMultimap.create();

    TokenLedger(Catalog.Lead lead, ClusterEnvironment environment) {
        this.lead = lead;
        this.environment = environment;
        lead.scan(PREFIX).forEach(this::note);
    }

    /** Nobody has the token until this completes, so it may count at once. */
    public CompletableFuture<Void> add(String owner, String digest) {
        Grant grant = new Grant(owner, environment.wallMillis(), List.copyOf(revocationsByOwner.get(owner)));
        return store(Map.of(GRANT + digest, Records.write(grant)));
    }

    /** Is stored even for an owner without a token, who may have one in a copy that is yet to be merged. */
    public CompletableFuture<Boolean> revoke(String owner) {
        boolean known = grants.values().stream().anyMatch(grant -> grant.owner().equals(owner));
        Revocation revocation = new Revocation(owner, environment.wallMillis());
        return store(Map.of(REVOCATION + UUID.randomUUID(), Records.write(revocation)))
                .thenApply(_ -> known);
    }

    public boolean admits(String digest) {
        Grant grant = grants.get(GRANT + digest);
        return grant != null && grant.follows().containsAll(revocationsByOwner.get(grant.owner()));
    }

    /** Adds records, which may be those of a leftover copy. They count before they are durable. */
    CompletableFuture<Void> store(Map<String, byte[]> records) {
        // The revocations come first, in case a record cannot be read.
        ImmutableSortedMap.<String, byte[]>reverseOrder()
                .putAll(records)
                .buildOrThrow()
                .forEach(this::note);
        return lead.write(records, Set.of());
    }

    private void note(String key, byte[] record) {
        if (key.startsWith(GRANT)) {
            grants.put(key, Records.read(record, Grant.class));
        } else {
            revocationsByOwner.put(Records.read(record, Revocation.class).owner(), key);
        }
    }
}
