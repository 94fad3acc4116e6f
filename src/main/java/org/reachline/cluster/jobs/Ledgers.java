package org.reachline.cluster.jobs;

import org.reachline.catalog.Catalog;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.platform.transport.Peer;

/** The ledgers into which leftover copies are merged, during one lead. One thread uses them. */
public record Ledgers(JobLedger jobs, RetentionLedger retention, TokenLedger tokens) {
    public static Ledgers open(Catalog.Lead lead, Peer self, ClusterEnvironment environment, LedgerLimits limits) {
        return new Ledgers(
                new JobLedger(lead, environment, limits),
                new RetentionLedger(lead, self, limits.retention()),
                new TokenLedger(lead, environment));
    }
}
