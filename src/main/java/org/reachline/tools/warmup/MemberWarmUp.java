package org.reachline.tools.warmup;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.cluster.protocol.SourcePart;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a catalog member ask its own API what clients ask, while the cluster has no open job. Each request goes on to the
 * leader, and some through the catalog's log, so the other members gain too. None changes a job: each submission names a
 * part that cannot exist, and each job asked about is unknown. Thread-safe.
 */
public final class MemberWarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MemberWarmUp.class);
    private static final int ROUNDS = 100;
    private static final int JOBS_A_ROUND = 8;

    /** Leaves most of the core to the catalog, and to the nodes that are joining. */
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(100);

    private static final Duration WHILE_BUSY = Duration.ofSeconds(5);
    private static final int FILE_BYTES = 10_000;
    private static final String NO_DIGEST = "practice";

    private final ClusterFile onlySelf;
    private final Thread thread =
            Thread.ofPlatform().daemon().name("member-warm-up").unstarted(this::run);

    private MemberWarmUp(ClusterFile onlySelf) {
        this.onlySelf = onlySelf;
    }

    public static MemberWarmUp start(ClusterFile cluster, Peer self) {
        MemberWarmUp warmUp = new MemberWarmUp(cluster.withCatalog(List.of(self)));
        warmUp.thread.start();
        return warmUp;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    /** Makes one round of requests, unless the cluster has work or is out of reach. Returns whether it did. */
    static boolean practise(ClusterClient client, int round) {
        try {
            ClusterStatus.Backlog backlog = client.status().backlog();
            if (backlog.queuedJobs() + backlog.runningJobs() > 0) {
                return false;
            }
            List<JobSpec> jobs = IntStream.range(0, JOBS_A_ROUND)
                    .mapToObj(job -> incompleteJob(round * JOBS_A_ROUND + job))
                    .toList();
            jobs.stream()
                    .map(client::submit)
                    .toList()
                    .forEach(refusal -> refusal.exceptionally(_ -> "").join());
            var _ = client.updates(jobs.stream().map(JobSpec::id).toList(), Duration.ZERO, true);
            return true;
        } catch (UnavailableException _) {
            return false;
        }
    }

    private void run() {
        Stopwatch watch = Stopwatch.createStarted();
        try (ClusterClient client = new ClusterClient(onlySelf)) {
            for (int round = 0; round < ROUNDS; ) {
                boolean practised = practise(client, round);
                round += practised ? 1 : 0;
                Thread.sleep(practised ? BETWEEN_ROUNDS : WHILE_BUSY);
            }
            LOG.info("Warmed up as a catalog member in {}", watch);
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException failure) {
            LOG.warn("Gave up warming up as a catalog member: {}", failure.toString());
        }
    }

    private static JobSpec incompleteJob(int number) {
        byte[] file = new byte[FILE_BYTES];
        new SplittableRandom(number).nextBytes(file);
        PackedSources sources =
                new PackedSources(NO_DIGEST, List.of(SourcePart.of(Packed.of(file)), new SourcePart(NO_DIGEST, null)));
        return JobSpec.of(UUID.randomUUID().toString(), PracticeTasks.OWNER, "practice", CheckOptions.DEFAULT, sources);
    }
}
