package org.reachline.cluster.schedule;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.Supplier;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.jobs.JobLedger;
import org.reachline.cluster.jobs.JobNotes;
import org.reachline.cluster.protocol.Environment;
import org.reachline.transport.Peer;

/** What a scheduler works with during one term of leadership. */
public record Lead(
        Peer self,
        long term,
        Supplier<List<Peer>> catalogMembers,
        Environment environment,
        JobLedger jobs,
        CheckpointLedger checkpoints,
        JobNotes notes,
        MeterRegistry meters) {
    /** Leaves room for the terms of a recovered catalog, which start at the seconds since the epoch. */
    public static final int COUNT_BITS = 30;

    /** Returns a number above all that earlier terms counted to, for numbering sessions and attempts. */
    public long firstNumber() {
        return term << COUNT_BITS;
    }
}
