package org.reachline.cluster.jobs;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.protocol.JobSpec;

/** Decides whether there is room for one more job. Nothing is ever deleted to make room. For one thread. */
final class JobAdmission {
    private final Catalog.Lead lead;
    private final LedgerLimits limits;
    private final CatalogFootprint footprint;
    private final Multiset<String> openByOwner = HashMultiset.create();

    JobAdmission(Catalog.Lead lead, LedgerLimits limits, CatalogFootprint footprint) {
        this.lead = lead;
        this.limits = limits;
        this.footprint = footprint;
    }

    void opened(JobRecord job) {
        openByOwner.add(job.owner());
    }

    void closed(JobRecord job) {
        openByOwner.remove(job.owner());
    }

    /** Throws {@link RefusedException} with the cause. */
    void requireRoom(JobSpec spec) {
        if (openByOwner.count(spec.owner()) >= limits.openJobsOfOneOwner()) {
            throw overloaded(spec.owner() + " already has " + limits.openJobsOfOneOwner() + " unfinished jobs");
        }
        if (openByOwner.size() >= limits.openJobs()) {
            throw overloaded("it already has " + limits.openJobs() + " unfinished jobs");
        }
        if (footprint.diskBytes() + spec.size() > limits.diskBytes()) {
            throw full("models and results take its " + (limits.diskBytes() >> 20) + " MiB");
        }
        if (footprint.heapBytes() >= limits.heapBytes()) {
            throw full("it holds as many jobs as it can keep track of");
        }
        if (lead.freeBytes() < Catalog.RESERVED_DISK_BYTES + spec.size()) {
            throw new RefusedException("the disks of the catalog's members are full; free some space there");
        }
    }

    private static RefusedException overloaded(String cause) {
        return new RefusedException("the cluster is overloaded: " + cause + "; submit again later");
    }

    private static RefusedException full(String cause) {
        return new RefusedException(
                "the catalog is full: " + cause + "; wait for old jobs to expire, or lower --retention-days");
    }
}
