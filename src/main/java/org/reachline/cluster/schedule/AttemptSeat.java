package org.reachline.cluster.schedule;

import java.util.List;
import org.reachline.explore.Assignment;

/** One node's place in an attempt. */
record AttemptSeat(WorkerHost host, int threads) {
    static int coresOf(List<AttemptSeat> seats) {
        return seats.stream().mapToInt(AttemptSeat::threads).sum();
    }

    static List<Assignment.Member> members(List<AttemptSeat> seats) {
        return seats.stream()
                .map(seat -> new Assignment.Member(seat.host.peer(), seat.threads))
                .toList();
    }
}
