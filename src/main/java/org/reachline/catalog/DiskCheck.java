package org.reachline.catalog;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * What the nodes' disks can do for a recovery. A new generation would wait for ever for a member that cannot take its copy.
 *
 * @param freeBytes by name, of the nodes whose write has ended, and 0 if it failed
 * @param neededBytes the room that a member must have
 * @param overdue the nodes that run, and whose reply the census lacked
 */
record DiskCheck(Map<String, Long> freeBytes, long neededBytes, Set<Peer> overdue) {
    static final DiskCheck NONE = new DiskCheck(Map.of(), 1, Set.of());

    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    static DiskCheck take(Transport transport, Census census, List<Peer> additions) {
        Map<String, Long> freeBytes = new CatalogRequest.Probe()
                .sendToAll(transport, census.replies().keySet(), TIMEOUT).entrySet().stream()
                        .collect(Collectors.toMap(reply -> reply.getKey().name(), Map.Entry::getValue, Math::max));
        long neededBytes = census.mostComplete()
                .map(best -> neededBytes(transport, best, additions, freeBytes))
                .orElse(1L);
        return new DiskCheck(freeBytes, neededBytes, overdue(transport, census.silent()));
    }

    boolean finishesWrites(Peer node) {
        return freeBytesOf(node) > 0;
    }

    boolean canWrite(Peer node) {
        return freeBytesOf(node) >= neededBytes;
    }

    Peer roomiest(List<Peer> nodes) {
        return nodes.stream().max(Comparator.comparingLong(this::freeBytesOf)).orElseThrow();
    }

    /** Throws if a later census lacks a node that runs. It may have the best copy. */
    void requireRepliesIn(Census later) throws IOException {
        List<String> hung = later.silent().stream()
                .filter(overdue::contains)
                .map(Peer::name)
                .distinct()
                .sorted()
                .toList();
        if (!hung.isEmpty()) {
            throw new IOException(
                    ("nothing was changed, since these nodes run but do not tell what they hold, as when a disk hangs: %s. "
                                    + "Run this again once their disks answer, or stop them to give up the jobs and results that only they hold")
                            .formatted(hung));
        }
    }

    private long freeBytesOf(Peer node) {
        return freeBytes.getOrDefault(node.name(), 0L);
    }

    /** A new copy may be smaller than the best one's files. So if no node has room for those, all that can write may try. */
    private static long neededBytes(
            Transport transport, MemberStanding best, List<Peer> additions, Map<String, Long> freeBytes) {
        long bytes = new CatalogRequest.Measure(best.group().generation())
                .sendToAll(transport, List.of(best.member()), TIMEOUT)
                .getOrDefault(best.member(), 0L);
        boolean fits = Stream.concat(best.group().with(best.member()).members().stream(), additions.stream())
                .anyMatch(node -> freeBytes.getOrDefault(node.name(), 0L) >= bytes);
        return fits ? Math.max(1, bytes) : 1;
    }

    /** A node whose look fails has told that it has nothing to offer. */
    private static Set<Peer> overdue(Transport transport, List<Peer> silent) {
        Set<Peer> running = new HashSet<>(new CatalogRequest.Ping()
                .sendToAll(transport, silent, Census.TIMEOUT)
                .keySet());
        Set<Peer> failing = ConcurrentHashMap.newKeySet();
        var _ = new CatalogRequest.Look().sendToAll(transport, running, Census.TIMEOUT, (node, failure) -> {
            if (!(failure instanceof TimeoutException)) {
                failing.add(node);
            }
        });
        running.removeAll(failing);
        return running;
    }
}
