package org.reachline.cluster.schedule;

import org.reachline.explore.Assignment;

/** One node's place in an attempt. */
record Seat(Host host, int threads) {
    Assignment.Member member() {
        return new Assignment.Member(host.peer(), threads);
    }
}
