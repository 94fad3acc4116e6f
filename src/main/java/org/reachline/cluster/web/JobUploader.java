package org.reachline.cluster.web;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.reachline.cluster.LostReplyException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.platform.store.Cbor;

/**
 * Uploads packed jobs many at a time, with only those parts of their files that the catalog lacks. One thread uses it.
 *
 * <p>What it believes the catalog to hold is only a guess: a wrong one costs a further request.
 */
final class JobUploader {
    /** Parts that may be stored already are sent at once up to this size, since asking first would cost more. */
    private static final int UNASKED_BYTES = 16 << 10;

    private final Failover members;
    private final AcknowledgedJobs acknowledged;
    private final Set<String> held = new HashSet<>();

    /** How much of its files each job carries. A job that is still incomplete goes on to the next. */
    private enum Round {
        FEW_NEW_PARTS,
        LACKING_PARTS,
        ALL_PARTS
    }

    JobUploader(Failover members, AcknowledgedJobs acknowledged) {
        this.acknowledged = acknowledged;
        this.members = members;
    }

    /** Completes each job's future with its id, once it is durable, or with why it was refused. */
    void upload(List<JobUploads.Pending> jobs) {
        List<JobUploads.Pending> open = jobs;
        for (Round round : Round.values()) {
            try {
                open = open.isEmpty() ? open : upload(open, round);
            } catch (UnavailableException silence) {
                // An earlier round may have had a try whose reply was lost.
                throw round == Round.FEW_NEW_PARTS ? silence : new LostReplyException(silence);
            }
        }
        open.forEach(job -> job.id().completeExceptionally(new RefusedException("the cluster did not take its files")));
    }

    private List<JobUploads.Pending> upload(List<JobUploads.Pending> jobs, Round round) {
        Set<String> sent = new HashSet<>();
        byte[] body = body(jobs, sources -> select(sources, round, sent));
        // A late reply may be all that failed, so a repeated request first asks. Only the last round cannot.
        byte[] repeated = round == Round.ALL_PARTS ? body : body(jobs, sources -> sources.carrying(_ -> false));
        BulkMessages.Receipt[] receipts = ClusterClient.readBulk(
                members.send(BulkMessages.JOBS, body, repeated, Duration.ZERO), BulkMessages.Receipt[].class);
        List<JobUploads.Pending> incomplete = new ArrayList<>();
        Set<String> lacking = new HashSet<>();
        for (int index = 0; index < jobs.size(); index++) {
            JobUploads.Pending job = jobs.get(index);
            switch (receipts[index]) {
                case BulkMessages.Receipt.Accepted(String id) -> {
                    held.addAll(job.spec().sources().digests());
                    acknowledged.add(id);
                    job.id().complete(id);
                }
                case BulkMessages.Receipt.Incomplete(List<String> digests) -> {
                    held.addAll(job.spec().sources().digests());
                    lacking.addAll(digests);
                    incomplete.add(job);
                }
                case BulkMessages.Receipt.Refused(String error) ->
                    job.id().completeExceptionally(new RefusedException(error));
            }
        }
        held.removeAll(lacking);
        return incomplete;
    }

    private PackedSources select(PackedSources sources, Round round, Set<String> sent) {
        Predicate<String> isNew = digest -> !held.contains(digest) && !sent.contains(digest);
        if (round == Round.FEW_NEW_PARTS && sources.carrying(isNew).size() > UNASKED_BYTES) {
            return sources.carrying(_ -> false);
        }
        return round == Round.ALL_PARTS ? sources : sources.carrying(isNew.and(sent::add));
    }

    private static byte[] body(List<JobUploads.Pending> jobs, UnaryOperator<PackedSources> selection) {
        return Cbor.write(jobs.stream()
                .map(job -> BulkMessages.Job.of(
                        job.spec(), selection.apply(job.spec().sources())))
                .toList());
    }
}
