package org.reachline.platform.store;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.reachline.platform.transport.Peer;

/**
 * Chooses the nodes that hold a key, by rendezvous hashing, and passes over those that have just failed. Thread-safe.
 */
final class Homes {
    static final int COPIES = 2;

    private static final Duration SUSPICION = Duration.ofSeconds(10);

    private final Supplier<List<Peer>> peers;
    private final Map<String, Long> failedAtNanos = new ConcurrentHashMap<>();

    /**
     * Where a key lives.
     *
     * @param durable whether the holders are as far apart as the cluster allows
     */
    record Choice(List<Peer> holders, boolean durable) {}

    Homes(Supplier<List<Peer>> peers) {
        this.peers = peers;
    }

    void suspect(Peer peer) {
        failedAtNanos.put(peer.name(), System.nanoTime());
    }

    /** Also passes over the given nodes. */
    Choice choose(byte[] key, Set<Peer> passedOver) {
        long now = System.nanoTime();
        failedAtNanos.values().removeIf(failedAt -> now - failedAt > SUSPICION.toNanos());
        List<Peer> all = peers.get();
        boolean severalMachines = all.stream().map(Peer::machine).distinct().count() > 1;
        long fingerprint = Fingerprints.of(key).asLong();
        List<Peer> ranked = all.stream()
                .filter(peer -> !failedAtNanos.containsKey(peer.name()) && !passedOver.contains(peer))
                .map(peer -> Map.entry(weight(peer, fingerprint), peer))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
        Set<String> failureDomains = new HashSet<>();
        List<Peer> holders = new ArrayList<>();
        for (Peer peer : ranked) {
            if (holders.size() < COPIES && failureDomains.add(severalMachines ? peer.machine() : peer.name())) {
                holders.add(peer);
            }
        }
        return new Choice(holders, holders.size() == Math.min(COPIES, all.size()));
    }

    private static long weight(Peer peer, long fingerprint) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(fingerprint)
                .putString(peer.name(), StandardCharsets.UTF_8)
                .hash()
                .asLong();
    }
}
