package org.reachline.cluster.jobs;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Release;

/**
 * What a later leader should know of the unfinished jobs: when each began, whose checkpoints it waits for, and the answers
 * that it could not find in the store. One thread uses it.
 *
 * <p>Writes apply in order, and nobody waits for one. A note that is lost costs only time.
 */
public final class JobNotes {
    private static final String PREFIX = "notes/";
    private static final String BEGUN = "begun";
    private static final String LAST_RESORT = "last-resort";

    /**
     * One note, which is filed under {@link #BEGUN}, {@link #LAST_RESORT} or the name of a run.
     *
     * @param release only the build that wrote an answer uses it
     * @param answer an {@link LeaderOrder.Reply}, or null while the job waits for the run
     */
    record Note(long begunAtAgeMillis, String release, byte @Nullable [] answer) {}

    private final Catalog.Lead lead;
    private final Table<String, String, Note> notes = TreeBasedTable.create();
    private final Set<String> spentEarlier;

    public JobNotes(Catalog.Lead lead) {
        this.lead = lead;
        lead.scan(PREFIX).forEach((key, value) -> {
            int slash = key.lastIndexOf('/');
            notes.put(key.substring(PREFIX.length(), slash), key.substring(slash + 1), Records.read(value, Note.class));
        });
        spentEarlier = new HashSet<>(notes.column(LAST_RESORT).keySet());
    }

    /** Returns the jobs that have notes. */
    public List<String> jobs() {
        return List.copyOf(notes.rowKeySet());
    }

    /** Notes that a job's model has been read, unless it was before. */
    public void begin(String job, long ageMillis) {
        putIfAbsent(job, BEGUN, ageMillis);
    }

    /** Returns how long ago a job of this age began, or 0. */
    public long spentMillis(String job, long ageMillis) {
        Note begun = notes.get(job, BEGUN);
        return begun == null ? 0 : Math.max(0, ageMillis - begun.begunAtAgeMillis());
    }

    /** Notes that a job which may be what ends its nodes can now run on the leader. Returns false if an earlier leader has noted it. */
    public boolean spendLastResort(String job) {
        putIfAbsent(job, LAST_RESORT, 0);
        return !spentEarlier.contains(job);
    }

    /** Notes that a job waits for a run that has checkpoints. */
    public void claim(String job, String run) {
        putIfAbsent(job, run, 0);
    }

    public boolean claims(String job, String run) {
        return notes.contains(job, run);
    }

    public void withdraw(String job, String run) {
        if (notes.remove(job, run) != null) {
            var _ = lead.write(Map.of(), Set.of(keyOf(job, run)));
        }
    }

    /** Returns the runs whose checkpoints some job waits for. */
    public Set<String> claimedRuns() {
        return notes.rowMap().values().stream()
                .flatMap(ofJob -> ofJob.entrySet().stream())
                .filter(note -> note.getValue().answer() == null)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Keeps an answer in place of the job's claim, if it has one and the members' disks have room. */
    public void answer(LeaderOrder.Reply reply) {
        if (notes.contains(reply.job(), reply.run())
                && lead.freeBytes() >= Catalog.RESERVED_DISK_BYTES + reply.cargoBytes()) {
            put(reply.job(), reply.run(), new Note(0, Release.version(), Cbor.write(reply)));
        } else {
            withdraw(reply.job(), reply.run());
        }
    }

    public List<LeaderOrder.Reply> answers(String job) {
        return notes.row(job).values().stream()
                .filter(note -> note.release().equals(Release.version()))
                .flatMap(note -> Stream.ofNullable(note.answer()))
                .map(bytes -> Cbor.read(bytes, LeaderOrder.Reply.class))
                .toList();
    }

    public void forget(String job) {
        Set<String> keys =
                notes.row(job).keySet().stream().map(name -> keyOf(job, name)).collect(Collectors.toSet());
        if (!keys.isEmpty()) {
            notes.row(job).clear();
            spentEarlier.remove(job);
            var _ = lead.write(Map.of(), keys);
        }
    }

    private void putIfAbsent(String job, String name, long ageMillis) {
        Note known = notes.get(job, name);
        if (known == null || known.answer() != null) {
            put(job, name, new Note(ageMillis, Release.version(), null));
        }
    }

    private void put(String job, String name, Note note) {
        notes.put(job, name, note);
        var _ = lead.write(Map.of(keyOf(job, name), Records.write(note)), Set.of());
    }

    private static String keyOf(String job, String name) {
        return PREFIX + job + "/" + name;
    }
}
