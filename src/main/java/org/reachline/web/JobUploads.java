package org.reachline.web;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.reachline.cluster.TooLargeException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.concurrent.ThreadPools;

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

    JobUploads(Failover members) {
        uploader = new JobUploader(members);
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
        try {
            uploader.upload(batch);
        } catch (RuntimeException | Error failure) {
            batch.forEach(job -> job.id().completeExceptionally(failure));
        }
    }
}
