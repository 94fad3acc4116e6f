package org.reachline.cluster.jobs;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.reachline.catalog.Catalog;
import org.reachline.catalog.HistoryGaps;
import org.reachline.catalog.StoredReceipts;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.leftover.LeftoverMerger;
import org.reachline.catalog.leftover.MergeReceipts;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.MissingPartsException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes from a leftover copy the jobs and endings that the catalog lacks, its revocations, and its retention if that is longer.
 *
 * <p>It reads and compares on the caller's thread, and passes each change to the ledgers' thread. It takes no
 * checkpoints, notes or lists of nodes: those belong to the attempts of another history.
 */
public final class LeftoverImporter implements LeftoverMerger {
    private static final Logger LOG = LoggerFactory.getLogger(LeftoverImporter.class);

    /** No more than about this is written before the writes so far are durable, so that clients' writes get their turn. */
    private static final long BYTES_AT_ONCE = 8 << 20;

    private final Catalog.Lead lead;
    private final Ledgers ledgers;
    private final Executor ledgersThread;

    public LeftoverImporter(Catalog.Lead lead, Ledgers ledgers, Executor ledgersThread) {
        this.lead = lead;
        this.ledgers = ledgers;
        this.ledgersThread = ledgersThread;
    }

    /** These records hold the time at which they were made, so no two clusters write the same. */
    @Override
    public boolean recognizes(PagedTable leftover) throws IOException {
        boolean empty = true;
        for (String prefix : List.of(JobKeys.JOB, TokenLedger.PREFIX)) {
            for (String key : leftover.fingerprints(prefix).keySet()) {
                empty = false;
                Optional<byte[]> own = lead.get(key);
                if (own.isPresent()
                        && Arrays.equals(own.get(), leftover.readIfWhole(key).orElse(null))) {
                    return true;
                }
            }
        }
        return empty;
    }

    @Override
    public Optional<String> merge(PagedTable leftover) throws IOException {
        // The comparison sees only completed writes, and an earlier merge may have left some under way.
        await(lead.confirm());
        await(HistoryGaps.noteThoseShownBy(leftover, lead));
        // This comes first, or else the jobs might expire as they arrive.
        Optional<Duration> retention = leftover.readIfWhole(RetentionLedger.KEY).map(RetentionLedger::keptIn);
        long shortenings = RetentionLedger.shorteningsIn(leftover.readIfWhole(RetentionLedger.SHORTENINGS_KEY));
        onLedgersThread(() -> retention.ifPresent(kept -> ledgers.retention().lengthenTo(kept, shortenings)));

        Optional<String> lostTokens =
                new TokenImporter(lead, ledgers.tokens(), this::onLedgersThread).takeFrom(leftover);

        LeftoverJobReader reader = new LeftoverJobReader(leftover);
        SortedMap<String, String> refusals = new TreeMap<>();
        List<String> jobs = inOrder(differingJobs(leftover), reader);
        long unconfirmedBytes = 0;
        for (String id : jobs) {
            try {
                unconfirmedBytes += take(reader.read(id), reader);
            } catch (DamageException | ConflictException e) {
                refusals.put(id, String.valueOf(e.getMessage()));
            }
            if (unconfirmedBytes >= BYTES_AT_ONCE) {
                unconfirmedBytes = 0;
                await(lead.confirm());
            }
        }
        await(lead.confirm());
        LOG.info("Took what differed in {} jobs from that copy", jobs.size() - refusals.size());
        return Optional.ofNullable(refusals.firstEntry())
                .map(first -> "%s of its jobs cannot be merged, such as %s: %s"
                        .formatted(refusals.size(), first.getKey(), first.getValue()))
                .or(() -> lostTokens);
    }

    @Override
    public MergeReceipts receipts() {
        return new StoredReceipts(lead);
    }

    /** A result is written with its end record, which has its size and the time to the millisecond, and so stands for it. */
    private Set<String> differingJobs(PagedTable leftover) throws IOException {
        Set<String> jobs = new HashSet<>();
        for (String prefix : List.of(JobKeys.JOB, JobKeys.END, JobKeys.OTHER_END)) {
            leftover.differing(prefix, lead::get).forEach(key -> jobs.add(JobKeys.jobOf(key)));
        }
        return jobs;
    }

    private static List<String> inOrder(Set<String> jobs, LeftoverJobReader reader) throws IOException {
        Map<String, Long> sequences = new HashMap<>();
        for (String id : jobs) {
            try {
                sequences.put(id, reader.sequenceOf(id));
            } catch (DamageException _) {
                sequences.put(id, 0L); // It is reported when it is read.
            }
        }
        return jobs.stream().sorted(Comparator.comparing(sequences::get)).toList();
    }

    /** Fetches only the parts that the ledger asks for, since most revisions share theirs. Returns the bytes read. */
    private long take(LeftoverJob found, LeftoverJobReader reader) throws IOException {
        if (lead.freeBytes() < Catalog.RESERVED_DISK_BYTES + found.bytes()) {
            throw new IOException("the disks of the catalog's members are full; free some space there");
        }
        try {
            while (!isAdopted(found)) {
                await(lead.confirm());
            }
            return found.bytes();
        } catch (MissingPartsException missing) {
            return take(found.withParts(reader.readParts(missing.digests())), reader);
        }
    }

    private boolean isAdopted(LeftoverJob found) throws IOException {
        AtomicBoolean adopted = new AtomicBoolean();
        onLedgersThread(() -> adopted.set(ledgers.jobs().adopt(found)));
        return adopted.get();
    }

    private void onLedgersThread(Runnable change) throws IOException {
        await(CompletableFuture.runAsync(change, ledgersThread));
    }

    /** Gives up when the lead ends, since the ledgers' thread may have ended too. */
    private void await(CompletableFuture<Void> future) throws IOException {
        while (!lead.ended().isDone()) {
            try {
                Uninterruptibles.getUninterruptibly(future, Duration.ofSeconds(1));
                return;
            } catch (ExecutionException e) {
                Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
                throw new IOException(e.getCause());
            } catch (TimeoutException _) {
                // The lead may still stand.
            }
        }
        throw new IOException("the lead has ended");
    }
}
