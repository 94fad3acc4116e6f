package org.reachline.audit;

import java.util.List;

/**
 * Faults that overlapped, from the first until the cluster had recovered. The times are on the record's clock.
 *
 * @param log what the nodes have logged since the round before
 */
record Round(List<Fault> faults, long startNanos, long endNanos, String log) {
    boolean overlaps(Exchange exchange) {
        return startNanos <= exchange.repliedNanos() && exchange.sentNanos() <= endNanos;
    }
}
