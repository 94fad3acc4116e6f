package org.reachline.cluster.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.hash.Hashing;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.Catalog;
import org.reachline.catalog.HistoryGaps;
import org.reachline.cluster.OwnerNames;
import org.reachline.cluster.Token;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens in the catalog, during one lead. One thread uses it.
 *
 * <p>A token counts only until it expires, and only if its grant names every revocation of its owner as an earlier one. So a revocation that is
 * imported ends all of its owner's tokens, whatever the clocks said.
 *
 * <p>No copy can show that a revocation never happened. So a grant never comes from a leftover copy, and each of the
 * {@link HistoryGaps} counts as a revocation of everyone.
 */
public final class TokenLedger {
    private static final Logger LOG = LoggerFactory.getLogger(TokenLedger.class);

    /** The prefix of all keys. */
    static final String PREFIX = "tokens/";

    static final String REVOCATION = PREFIX + "revocation/";

    private static final String GRANT = PREFIX + "grant/";

    /** No token has this name. */
    private static final String EVERYONE = "\n";

    /**
     * Is filed under the token's digest.
     *
     * @param follows the keys of the owner's revocations that came before it
     * @param expiresMillis a date, since an old disk would take any other measure of time back. Releases up to 0.6.0 stored none.
     */
    record Grant(
            String owner,
            long madeMillis,
            List<String> follows,
            @Nullable Long expiresMillis) {
        /** One without a date lasts the default from when it was made. Time from the upgrade would begin anew with each old disk. */
        Instant expiry() {
            return expiresMillis == null
                    ? Instant.ofEpochMilli(madeMillis).plus(Token.DEFAULT_LIFETIME)
                    : Instant.ofEpochMilli(expiresMillis);
        }
    }

    /**
     * Is filed under the digest of its request.
     *
     * @param ends the keys of the owner's grants that came before it. Release 0.5.0 stored none, and went by the exact name.
     */
    record Revocation(
            String owner, long madeMillis, @Nullable List<String> ends) {
        /** Keeps the rule under which releases up to 0.6.0 made their grants, so that an upgrade neither ends nor revives one. */
        boolean mayFollow(String key, Grant grant) {
            boolean named = ends == null ? owner.equals(EVERYONE) || owner.equals(grant.owner()) : ends.contains(key);
            return named || grant.madeMillis() <= madeMillis;
        }
    }

    private final Catalog.Lead lead;
    private final ClusterEnvironment environment;
    private final Map<String, Grant> grants = new HashMap<>();

    /** By the {@linkplain OwnerNames#comparable comparable} name, and then by the key. */
    private final Table<String, String, Revocation> revocations = HashBasedTable.create();

    public TokenLedger(Catalog.Lead lead, ClusterEnvironment environment) {
        this.lead = lead;
        this.environment = environment;
        lead.scan(GRANT).forEach((key, record) -> grants.put(key, Records.read(record, Grant.class)));
        lead.scan(REVOCATION).forEach(this::noteRevocation);
    }

    /** Returns the record that stands in for a revocation whose name cannot be read. */
    static byte[] revocationOfEveryone() {
        return Records.write(new Revocation(EVERYONE, 0, null));
    }

    /** Nobody has the token until this completes, so it may count at once. A repeated request keeps the first expiry, and gets it. */
    public CompletableFuture<Instant> add(String owner, String digest, Instant expiry) {
        Grant grant = grants.computeIfAbsent(
                GRANT + digest,
                _ -> new Grant(
                        owner,
                        environment.wallMillis(),
                        revocationsOf(owner).map(Map.Entry::getKey).toList(),
                        expiry.toEpochMilli()));
        return lead.write(Map.of(GRANT + digest, Records.write(grant)), Set.of())
                .thenApply(_ -> grant.expiry());
    }

    /**
     * Is stored even for an owner without a token, who may have one in a catalog into which this one is yet to be imported. A repeated
     * request changes nothing.
     */
    public CompletableFuture<Boolean> revoke(String owner, String request) {
        List<String> ends = grantsOf(owner);
        String key = REVOCATION + Hashing.sha256().hashString(owner + "\n" + request, UTF_8);
        CompletableFuture<Void> durable = revocations.containsColumn(key)
                ? lead.confirm()
                : addRevocations(Map.of(key, Records.write(new Revocation(owner, environment.wallMillis(), ends))));
        return durable.thenApply(_ -> !ends.isEmpty());
    }

    /** Returns until when a token counts, or nothing if it is unknown or revoked. */
    public Optional<Instant> expiryOf(String digest) {
        return Optional.ofNullable(grants.get(GRANT + digest))
                .filter(grant -> revocationsOf(grant.owner())
                        .filter(revocation -> !grant.follows().contains(revocation.getKey()))
                        .allMatch(revocation -> grant.expiresMillis() == null
                                && !revocation.getValue().mayFollow(GRANT + digest, grant)))
                .map(Grant::expiry);
    }

    /**
     * Takes the revocations of a leftover copy. Each ends all tokens that its owner has here, since only clocks could tell those that were made
     * after it. They count before they are durable.
     */
    CompletableFuture<Void> importRevocations(Map<String, byte[]> records) {
        return addRevocations(Map.copyOf(Maps.transformValues(records, this::adopted)));
    }

    private byte[] adopted(byte[] record) {
        Revocation foreign = Records.read(record, Revocation.class);
        List<String> ends = grantsOf(foreign.owner());
        if (ends.isEmpty()) {
            return record;
        }
        LOG.warn("A merged copy has revoked the tokens of {}, so any that were made here have ended", foreign.owner());
        return Records.write(new Revocation(foreign.owner(), foreign.madeMillis(), ends));
    }

    private CompletableFuture<Void> addRevocations(Map<String, byte[]> records) {
        records.forEach(this::noteRevocation);
        return lead.write(records, Set.of());
    }

    private List<String> grantsOf(String owner) {
        return List.copyOf(Maps.filterValues(grants, grant -> OwnerNames.areSame(grant.owner(), owner))
                .keySet());
    }

    private Stream<Map.Entry<String, Revocation>> revocationsOf(String owner) {
        // A witness may add a gap during the lead.
        for (String gap : HistoryGaps.of(lead)) {
            if (!revocations.contains(EVERYONE, gap)) {
                noteRevocation(gap, revocationOfEveryone());
            }
        }
        return Stream.of(OwnerNames.comparable(owner), EVERYONE)
                .flatMap(name -> revocations.row(name).entrySet().stream());
    }

    private void noteRevocation(String key, byte[] record) {
        Revocation revocation = Records.read(record, Revocation.class);
        String owner = revocation.owner();
        revocations.put(owner.equals(EVERYONE) ? owner : OwnerNames.comparable(owner), key, revocation);
    }
}
