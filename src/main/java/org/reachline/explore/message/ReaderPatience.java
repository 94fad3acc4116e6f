package org.reachline.explore.message;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.reachline.platform.transport.Peer;

/**
 * How long the readers of a checkpoint wait for a node that does not answer.
 *
 * @param givenUp the nodes for which this attempt has already waited that long
 * @param absentMillis by name, for how long some nodes had been away when the attempt began. That counts as waiting, so that attempts
 *     which follow each other quickly do not each wait anew.
 */
public record ReaderPatience(long nanos, List<Peer> givenUp, Map<String, Long> absentMillis) {
    public static final ReaderPatience ENDLESS = new ReaderPatience(Long.MAX_VALUE, List.of(), Map.of());

    /** Whether a file has a holder that is not known to have been away for too long. */
    public boolean mayReach(StoredFile file) {
        return file.holders().stream()
                .anyMatch(holder -> !absentMillis.containsKey(holder.name()) || nanosFor(holder) > 0);
    }

    /** Returns for how long a node may still be silent, which is negative if it has been away for too long. */
    public long nanosFor(Peer node) {
        return nanos - TimeUnit.MILLISECONDS.toNanos(absentMillis.getOrDefault(node.name(), 0L));
    }
}
