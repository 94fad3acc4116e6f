package org.reachline.platform.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.platform.transport.Peer;

/**
 * Says which of some nodes should hold a value: its <i>homes</i>. It ranks them by rendezvous hashing, so a node that comes or
 * goes changes the homes of its own share only. Immutable.
 *
 * <p>Small values live on a few nodes, so that every node keeps its links to all of those. The pieces of large values live on all
 * nodes, since they need the room, and each is worth a new link.
 */
final class StoreLayout {
    static final int COPIES = 2;

    /** Enough to share a night's look-ups. */
    static final int NODES_FOR_SMALL_VALUES = 32;

    private final List<Peer> peers;
    private final List<Peer> forSmallValues;
    private final Map<Peer, Long> hashes;
    private final boolean severalMachines;

    /**
     * Where a value lives.
     *
     * @param durable whether the holders are as far apart as the cluster allows
     */
    record Choice(List<Peer> holders, boolean durable) {}

    StoreLayout(List<Peer> peers) {
        this.peers = List.copyOf(peers);
        hashes = Maps.toMap(peers, peer -> hash(peer.name()));
        severalMachines = peers.stream().map(Peer::machine).distinct().count() > 1;
        // By their names, so that the choice outlasts restarts and changes little as nodes come and go.
        List<Peer> byHash =
                peers.stream().sorted(Comparator.comparing(hashes::get)).toList();
        Set<String> machines = new HashSet<>();
        // The first node of each machine goes before any second, since a value needs two machines.
        forSmallValues = Stream.concat(
                        byHash.stream().filter(peer -> machines.add(peer.machine())).toList().stream(), byHash.stream())
                .distinct()
                .limit(NODES_FOR_SMALL_VALUES)
                .toList();
    }

    boolean isOf(List<Peer> nodes) {
        return peers.equals(nodes);
    }

    boolean has(Peer node) {
        return hashes.containsKey(node);
    }

    List<Peer> homes(String name) {
        return choose(name, _ -> false).holders();
    }

    /** Returns the homes, and then the nodes that take their place in turn, until it has about so many. */
    List<Peer> firstInLine(String name, int count) {
        List<Peer> line = new ArrayList<>();
        for (List<Peer> next = homes(name);
                !next.isEmpty() && line.size() < count;
                next = choose(name, line::contains).holders()) {
            line.addAll(next);
        }
        return line;
    }

    /** The next in line take the place of nodes that are passed over. */
    Choice choose(String name, Predicate<Peer> passedOver) {
        long ofName = hash(name);
        Comparator<Peer> rank = Comparator.comparingLong(peer -> weight(requireNonNull(hashes.get(peer)) ^ ofName));
        List<Peer> candidates = new ArrayList<>(EntryNames.isPiece(name) ? peers : forSmallValues);
        candidates.removeIf(passedOver);
        List<Peer> holders = new ArrayList<>();
        while (holders.size() < COPIES && !candidates.isEmpty()) {
            Peer holder = Collections.min(candidates, rank);
            holders.add(holder);
            candidates.removeIf(
                    peer -> severalMachines ? peer.machine().equals(holder.machine()) : peer.equals(holder));
        }
        return new Choice(holders, holders.size() == Math.min(COPIES, peers.size()));
    }

    private static long hash(String name) {
        return Hashing.farmHashFingerprint64()
                .hashString(name, StandardCharsets.UTF_8)
                .asLong();
    }

    private static long weight(long pair) {
        return new SplittableRandom(pair).nextLong();
    }
}
