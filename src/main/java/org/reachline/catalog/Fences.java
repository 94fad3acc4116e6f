package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.FenceFile;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Generations;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recoveries that are about to supersede this node's copy, which must acknowledge nothing meanwhile.
 *
 * <ul>
 *   <li>A fence holds from the moment it arrives, whatever the disk does, and is stored as soon as the disk allows.
 *   <li>It ends when the copy is superseded, or when its founder says that it has not made the generation and never will.
 *   <li>It does not run out, since a silent founder may return with the generation. Another recovery ends that wait.
 * </ul>
 *
 * <p>Any thread may add and ask. All else is for the keeper's.
 */
final class Fences {
    private static final Logger LOG = LoggerFactory.getLogger(Fences.class);
    private static final Duration ASK_EVERY = Duration.ofMillis(500);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(10);

    private final Transport transport;
    private final FenceFile file;
    private final Set<CatalogRequest.Fence> fences = ConcurrentHashMap.newKeySet();
    private final Stopwatch sinceAsking = Stopwatch.createStarted();
    private final Stopwatch sinceReport = Stopwatch.createStarted();

    /** Is not known after a write that failed. */
    private @Nullable Set<CatalogRequest.Fence> stored = Set.of();

    private boolean loaded;

    Fences(Transport transport, FenceFile file) {
        this.transport = transport;
        this.file = file;
    }

    void add(CatalogRequest.Fence fence) {
        fences.add(fence);
    }

    boolean cover(Roster copy) {
        return fences.stream().anyMatch(fence -> fence.covers(copy));
    }

    /** Returns the latest generation that may supersede a copy, or 0. */
    long latestOver(Roster copy) {
        return fences.stream()
                .filter(fence -> fence.covers(copy))
                .map(CatalogRequest.Fence::generation)
                .max(Generations::compare)
                .orElse(0L);
    }

    /** Must be called before a run starts. */
    void load() throws IOException {
        if (!loaded) {
            stored = file.read();
            fences.addAll(stored);
            loaded = true;
        }
    }

    /** Drops the fences that have ended, and stores the others. Is to be called often while a copy runs. */
    void maintain(Roster copy) throws IOException {
        fences.removeIf(fence -> !fence.covers(copy));
        if (fences.isEmpty()) {
            sinceReport.reset().start();
        } else if (sinceAsking.elapsed().compareTo(ASK_EVERY) >= 0) {
            sinceAsking.reset().start();
            fences.forEach(this::askFounder);
        }
        store();
    }

    /** Is to be called once the copy has been given up. */
    void clear() throws IOException {
        fences.clear();
        store();
    }

    private void askFounder(CatalogRequest.Fence fence) {
        var _ = new CatalogRequest.Outcome(fence.generation())
                .send(transport, fence.founder(), Census.TIMEOUT)
                .thenAccept(stands -> {
                    if (!stands) {
                        fences.remove(fence);
                    }
                });
        if (sinceReport.elapsed().compareTo(REPORT_EVERY) >= 0) {
            sinceReport.reset().start();
            LOG.warn(
                    "This catalog member serves nothing, and waits for the recovery that {} has begun. "
                            + "If that node is down, start it, or run 'catalog recover' again",
                    fence.founder().name());
        }
    }

    private void store() throws IOException {
        Set<CatalogRequest.Fence> present = Set.copyOf(fences);
        if (!present.equals(stored)) {
            stored = null;
            file.write(present);
            stored = present;
        }
    }
}
