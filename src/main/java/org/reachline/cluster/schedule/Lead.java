package org.reachline.cluster.schedule;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.Supplier;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.jobs.JobLedger;
import org.reachline.cluster.jobs.JobNotes;
import org.reachline.cluster.jobs.LeadNumbering;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.platform.transport.Peer;

/** What a scheduler works with during one term of leadership. */
public record Lead(
        Peer self,
        LeadNumbering numbering,
        Supplier<List<Peer>> catalogMembers,
        ClusterEnvironment environment,
        JobLedger jobs,
        CheckpointLedger checkpoints,
        MeterRegistry meters) {
    public JobNotes notes() {
        return jobs.notes();
    }
}
