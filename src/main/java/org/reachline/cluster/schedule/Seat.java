package org.reachline.cluster.schedule;

import java.util.List;
import org.reachline.explore.Assignment;

/** One node's place in an attempt. */
record Seat(Host host, int threads) {
    static int coresOf(List<Seat> seats) {
        return seats.stream().mapToInt(Seat::threads).sum();
    }

    static List<Assignment.Member> members(List<Seat> seats) {
        return seats.stream()
                .map(seat -> new Assignment.Member(seat.host.peer(), seat.threads))
                .toList();
    }
}
