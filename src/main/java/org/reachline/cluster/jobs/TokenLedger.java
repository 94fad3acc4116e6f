package org.reachline.cluster.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.OwnerNames;
import org.reachline.cluster.protocol.ClusterEnvironment;

/**
 * The tokens in the catalog, during one lead. One thread uses it.
 *
 * <p>A token counts only if it was made after every revocation of its owner, and it shows that by naming them. So a revocation
 * that is merged from another copy wins over a token that was made without knowing of it, whatever the clocks said.
 *
 * <p>No copy can show that a revocation never happened. So a grant never comes from a leftover copy, and lasts only while the
 * catalog has surely lost no write.
 */
public final class TokenLedger {
    /** The prefix of all keys. */
    static final String PREFIX = "tokens/";

    static final String REVOCATION = PREFIX + "revocation/";

    private static final String GRANT = PREFIX + "grant/";

    /** No token has this name. */
    private static final String EVERYONE = "\n";

    /** Is filed under the token's digest. It names by their keys the owner's revocations that came before it. */
    record Grant(String owner, long madeMillis, List<String> follows) {}

    /** Is filed under the digest of its request. */
    record Revocation(String owner, long madeMillis) {}

    private final Catalog.Lead lead;
    private final ClusterEnvironment environment;
    private final Map<String, Grant> grants = new HashMap<>();

    /** By the {@linkplain OwnerNames#comparable comparable} name. */
    private final SetMultimap<String, String> revocationsByOwner = HashMultimap.create();

    public TokenLedger(Catalog.Lead lead, ClusterEnvironment environment) {
        this.lead = lead;
        this.environment = environment;
        lead.scan(GRANT).forEach((key, record) -> grants.put(key, Records.read(record, Grant.class)));
        lead.scan(REVOCATION).forEach(this::noteRevocation);
    }

    /** Returns the record that stands in for a revocation whose name cannot be read. */
    static byte[] revocationOfEveryone() {
        return Records.write(new Revocation(EVERYONE, 0));
    }

    /** Nobody has the token until this completes, so it may count at once. */
    public CompletableFuture<Void> add(String owner, String digest) {
        Grant grant = grants.computeIfAbsent(
                GRANT + digest, _ -> new Grant(owner, environment.wallMillis(), List.copyOf(revocationsOf(owner))));
        return lead.write(Map.of(GRANT + digest, Records.write(grant)), Set.of());
    }

    /**
     * Is stored even for an owner without a token, who may have one in a catalog into which this one is yet to be merged. A repeated
     * request has the same key, which later tokens follow.
     */
    public CompletableFuture<Boolean> revoke(String owner, String request) {
        boolean known = grants.values().stream().anyMatch(grant -> OwnerNames.areSame(grant.owner(), owner));
        String key = REVOCATION + Hashing.sha256().hashString(owner + "\n" + request, UTF_8);
        return addRevocations(Map.of(key, Records.write(new Revocation(owner, environment.wallMillis()))))
                .thenApply(_ -> known);
    }

    public boolean admits(String digest) {
        Grant grant = grants.get(GRANT + digest);
        return grant != null && grant.follows().containsAll(revocationsOf(grant.owner()));
    }

    /** They may be those of a leftover copy, and count before they are durable. */
    CompletableFuture<Void> addRevocations(Map<String, byte[]> records) {
        records.forEach(this::noteRevocation);
        return lead.write(records, Set.of());
    }

    private Set<String> revocationsOf(String owner) {
        return Sets.union(revocationsByOwner.get(OwnerNames.comparable(owner)), revocationsByOwner.get(EVERYONE));
    }

    private void noteRevocation(String key, byte[] record) {
        String owner = Records.read(record, Revocation.class).owner();
        revocationsByOwner.put(owner.equals(EVERYONE) ? owner : OwnerNames.comparable(owner), key);
    }
}
