package org.reachline.cluster.schedule;

import java.util.List;
import org.reachline.model.task.Progress;

/**
 * Weighs a run by its fullest member, since that one runs out first. It goes by what each node says that it holds, which
 * includes a composition. While states move they are held twice or by former members, so the last weighing counts then.
 */
final class GroupMemory {
    /** A member with less than this part of the fullest's memory counts only in proportion: it may own nothing. */
    private static final double LEAST_FULL_SHARE = 0.25;

    /** A search that finds no state for this long may be moving. */
    private static final long STILL_MILLIS = 1_000;

    /** This long after a move, every member has said what it holds. */
    private static final long REPORTING_MILLIS = 2_000;

    private long mostStates;
    private long advancedMillis;
    private long movingMillis;
    private double skew = 1;
    private double otherBytes;

    void regroup(long nowMillis) {
        mostStates = 0;
        movingMillis = nowMillis;
    }

    /** Returns a progress with the memory that the run would take if all that hold its states were like the fullest. */
    Progress weigh(Progress progress, List<AttemptSeat> seats, long nowMillis) {
        if (progress.phase() == Progress.Phase.SEARCHING && progress.states() > mostStates) {
            mostStates = progress.states();
            movingMillis = nowMillis - advancedMillis > STILL_MILLIS ? nowMillis : movingMillis;
            advancedMillis = nowMillis;
            if (nowMillis - movingMillis > REPORTING_MILLIS) {
                weighAtRest(seats, progress.memoryBytes());
            }
        }
        return progress.memoryBytes() == 0
                ? progress
                : progress.withMemoryBytes((long) (skew * ((double) progress.memoryBytes() + otherBytes)));
    }

    private void weighAtRest(List<AttemptSeat> seats, long searchBytes) {
        // A node that others use too does not say how much of its memory is this run's.
        List<AttemptSeat> own =
                seats.stream().filter(seat -> seat.host().attempts.size() == 1).toList();
        double fullest =
                own.stream().mapToDouble(GroupMemory::bytesPerCore).max().orElse(0);
        double held = 0;
        double levelled = 0;
        for (AttemptSeat seat : own) {
            held += seat.threads() * bytesPerCore(seat);
            levelled += seat.threads() * Math.min(fullest, bytesPerCore(seat) / LEAST_FULL_SHARE);
        }
        skew = held == 0 ? 1 : levelled / held;
        otherBytes = Math.max(0, held - (double) searchBytes);
    }

    private static double bytesPerCore(AttemptSeat seat) {
        return (double) seat.host().vitals.usedMemoryBytes() / seat.threads();
    }
}
