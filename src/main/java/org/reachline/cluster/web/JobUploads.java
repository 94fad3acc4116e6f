package org.reachline.cluster.web;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.LostJobException;
import org.reachline.cluster.LostReplyException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.TooLargeException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.platform.concurrent.ThreadPools;

/**
 * Submits jobs in about the order given. One thread uploads together all that came while it waited for its last reply. Thread-safe.
 */
final class JobUploads implements AutoCloseable {
    /** An upload takes no further job once its files have this size, so it stays within what a member receives. */
    private static final int BATCH_BYTES = 6 << 20;

    record Pending(JobSpec spec, CompletableFuture<String> id) {}

    private final BlockingQueue<Pending> packed = new ArrayBlockingQueue<>(BulkMessages.MAX_JOBS);
    private final ExecutorService sender = ThreadPools.queueing("upload-", 1);
    private final JobUploader uploader;

    /** The jobs that have been sent, by their ids. Guarded by this. */
    private final Map<String, CompletableFuture<String>> sent = new LinkedHashMap<>();

    private boolean stopped;

    /** Why an upload has given up on the cluster. The later ones then do not wait for it again. Only the sender uses it. */
    private @Nullable String unreachable;

    JobUploads(Failover members, AcknowledgedJobs acknowledged) {
        uploader = new JobUploader(members, acknowledged);
    }

    /** Blocks while the uploads are far behind. */
    CompletableFuture<String> submit(JobSpec spec) {
        Pending job = new Pending(spec, new CompletableFuture<>());
        try {
            spec.sources().requireFits();
            packed.put(job);
            sender.execute(this::uploadNext);
        } catch (TooLargeException e) {
            job.id().completeExceptionally(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            job.id().completeExceptionally(new UnavailableException("interrupted"));
        }
        return job.id();
    }

    /** Starts no further upload, gives the one under way this long, and returns the ids of all jobs that may exist. */
    List<String> stop(Duration wait) {
        Map<String, CompletableFuture<String>> jobs;
        synchronized (this) {
            stopped = true;
            jobs = new LinkedHashMap<>(sent);
        }
        CompletableFuture.allOf(jobs.values().toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> null)
                .completeOnTimeout(null, wait.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return jobs.entrySet().stream()
                .filter(job -> !isRefused(job.getValue()))
                .map(job -> job.getValue().exceptionally(_ -> job.getKey()).getNow(job.getKey()))
                .toList();
    }

    private static boolean isRefused(CompletableFuture<String> job) {
        return job.isCompletedExceptionally() && job.exceptionNow() instanceof RefusedException;
    }

    /** Notes jobs as sent, unless the uploads have stopped. */
    private synchronized boolean maySend(List<Pending> batch) {
        if (!stopped) {
            batch.forEach(job -> sent.put(job.spec().id(), job.id()));
        }
        return !stopped;
    }

    @Override
    public void close() {
        sender.shutdownNow();
    }

    private void uploadNext() {
        List<Pending> batch = new ArrayList<>();
        long bytes = 0;
        while (bytes < BATCH_BYTES && batch.size() < BulkMessages.MAX_JOBS && !packed.isEmpty()) {
            batch.add(packed.remove());
            bytes += batch.getLast().spec().size();
        }
        if (unreachable != null) {
            failAsUnsent(batch);
            return;
        }
        try {
            if (maySend(batch)) {
                uploader.upload(batch);
            }
        } catch (LostReplyException failure) {
            unreachable = failure.getMessage();
            batch.forEach(job -> job.id()
                    .completeExceptionally(new LostJobException(job.spec().id(), failure)));
        } catch (UnavailableException silence) {
            unreachable = silence.getMessage();
            failAsUnsent(batch);
        } catch (RuntimeException | Error failure) {
            batch.forEach(job -> job.id().completeExceptionally(failure));
        }
    }

    private void failAsUnsent(List<Pending> batch) {
        UnavailableException unsent = new UnavailableException(unreachable + "; this model was not sent");
        batch.forEach(job -> job.id().completeExceptionally(unsent));
    }
}
