package org.reachline.cluster.schedule;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.reachline.check.Status;
import org.reachline.cluster.jobs.JobLedger;
import org.reachline.cluster.jobs.JobRecord;
import org.reachline.cluster.jobs.LedgerEntry;
import org.reachline.cluster.protocol.Environment;
import org.reachline.cluster.protocol.Order;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The unfinished jobs, and which worker drives each. The owner with the fewest driven jobs goes first. */
final class Drivers {
    private static final Logger LOG = LoggerFactory.getLogger(Drivers.class);

    /** A driver mostly waits, but holds its parsed model. An owner's only job may go over this limit, up to twice. */
    private static final int JOBS_PER_CORE = 16;

    /**
     * Jobs go to this many nodes while those have room: each new driver must compile the code and link to the store.
     */
    private static final int USUAL_DRIVERS = 48;

    private static final int MOST_LOST_DRIVERS = 30;

    /** A node that tries a failed job again gets no other for this long, so that the job can read its model alone. */
    private static final long RETRY_ALONE_MILLIS = 3_000;

    private static final Comparator<Host> LEAST_BUSY = Comparator.<Host>comparingDouble(
                    host -> (double) host.driven.size() / host.cores())
            .thenComparingInt(host -> -host.freeCores());

    private final JobLedger ledger;
    private final Environment environment;
    private final Map<String, Job> jobs = new LinkedHashMap<>();
    private final Map<String, Owner> owners = new LinkedHashMap<>();
    private final Map<Job, DriverFailures> failures = new HashMap<>();
    private final Map<Host, Long> reservedUntilMillis = new HashMap<>();
    private int undriven;

    Drivers(JobLedger ledger, Environment environment) {
        this.environment = environment;
        this.ledger = ledger;
    }

    Optional<Job> find(String id) {
        return Optional.ofNullable(jobs.get(id));
    }

    int undriven() {
        return undriven;
    }

    int driven() {
        return jobs.size() - undriven;
    }

    Job add(LedgerEntry entry) {
        Owner owner = owners.computeIfAbsent(entry.job().owner(), _ -> new Owner());
        Job job = new Job(entry, owner);
        jobs.put(job.id(), job);
        owner.jobs++;
        owner.undriven.addLast(job);
        undriven++;
        return job;
    }

    void remove(Job job) {
        Host driver = job.driver;
        if (driver != null) {
            driver.send(new Order.DropJob(job.id()));
            unassign(job, driver);
        }
        job.owner.undriven.remove(job);
        undriven--;
        jobs.remove(job.id());
        failures.remove(job);
        if (--job.owner.jobs == 0) {
            owners.remove(job.entry.job().owner());
        }
    }

    /** Leaves a job with the worker that an earlier leader gave it to, unless it has ended or has another driver. */
    void adopt(Host host, String id) {
        find(id).filter(job -> job.driver == null)
                .ifPresentOrElse(job -> assign(job, host), () -> host.send(new Order.DropJob(id)));
    }

    void dispatch(Supplier<List<Host>> candidates) {
        reservedUntilMillis.values().removeIf(untilMillis -> untilMillis <= environment.nowMillis());
        if (undriven == 0) {
            return;
        }
        List<Host> usable = new ArrayList<>(candidates.get());
        reservedUntilMillis.keySet().forEach(usable::remove);
        while (undriven > 0 && !usable.isEmpty()) {
            Owner owner = owners.values().stream()
                    .filter(candidate -> !candidate.undriven.isEmpty())
                    .min(Comparator.<Owner>comparingInt(candidate -> candidate.drivenJobs)
                            .thenComparingLong(
                                    candidate -> candidate.undriven.getFirst().sequence()))
                    .orElseThrow();
            Job job = owner.undriven.getFirst();
            DriverFailures failed = failures.get(job);
            Host host = failed == null ? leastBusy(usable) : Collections.min(usable, failed.bestFirst());
            if (host.driven.size() >= (owner.drivenJobs == 0 ? 2 : 1) * mostJobs(host)) {
                return;
            }
            if (failed != null) {
                reservedUntilMillis.put(host, environment.nowMillis() + RETRY_ALONE_MILLIS);
                usable.remove(host);
            }
            assign(job, host);
            JobRecord record = job.entry.job();
            host.send(new Order.Drive(ledger.spec(record), ledger.ageMillis(record)));
        }
    }

    /** Takes a job from a driver that has broken down, and has it driven again unless it keeps doing that. */
    void fail(Job job, String cause) {
        Host host = requireNonNull(job.driver);
        LOG.warn("The driver of job {} on {} failed: {}", job.id(), host.peer().name(), cause);
        if (failures.computeIfAbsent(job, _ -> new DriverFailures()).add(host)) {
            host.send(new Order.DropJob(job.id()));
            unassign(job, host);
        } else {
            ledger.abandon(job.entry, Status.FAILED, "gave up after repeated failures; the last: " + cause);
        }
    }

    /** Puts the jobs of a node that is gone at the front of their owners' queues. */
    void lose(Host host) {
        for (Job job : List.copyOf(host.driven).reversed()) {
            unassign(job, host);
            if (++job.lostDrivers == MOST_LOST_DRIVERS) {
                ledger.abandon(
                        job.entry,
                        Status.FAILED,
                        "gave up after " + MOST_LOST_DRIVERS + " nodes were lost while they ran this job");
            }
        }
    }

    /**
     * Prefers the end of the list, since tasks prefer its start. It avoids the nodes of a group, since a node that reads a
     * model is slow, and the slowest member paces the whole group.
     */
    private static Host leastBusy(List<Host> usable) {
        List<Host> ungrouped = usable.stream()
                .filter(host -> host.largestGroup() <= 1 || host.freeCores() > 0)
                .toList();
        return ungrouped.stream()
                .skip(Math.max(0, ungrouped.size() - USUAL_DRIVERS))
                .min(LEAST_BUSY)
                .filter(host -> host.driven.size() < mostJobs(host))
                .orElseGet(() -> Collections.min(usable, LEAST_BUSY));
    }

    private static int mostJobs(Host host) {
        return JOBS_PER_CORE * host.cores();
    }

    private void assign(Job job, Host host) {
        job.owner.undriven.remove(job);
        job.owner.drivenJobs++;
        job.driver = host;
        host.driven.add(job);
        undriven--;
    }

    private void unassign(Job job, Host host) {
        job.owner.undriven.addFirst(job);
        job.owner.drivenJobs--;
        job.driver = null;
        host.driven.remove(job);
        undriven++;
    }
}
