package org.reachline.check.plan;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;

/**
 * What earlier tasks took, in the store. Thread-safe.
 *
 * <p>Tasks of one {@link TaskProfile#outline outline} share one value, so a forecast is one read. It comes from the
 * nearest of them: an edit that made a line a hundred times larger counts only for the revisions that build on it. Two
 * processes that record at the same moment may lose one record, which costs time only.
 */
final class TaskHistory implements AutoCloseable {
    private static final byte[] KIND = "history 2 ".getBytes(StandardCharsets.US_ASCII);

    private static final String WHAT = "the history of similar tasks";

    /** A composition that is quicker needs no forecast: it would go first anyway. */
    private static final long LEAST_COMPOSED_MILLIS = 50;

    /** Tasks further apart than this are not revisions of one line. */
    private static final double SAME_LINE_DISTANCE = 0.8;

    /** Tasks up to this many times as far as the nearest one have a vote. */
    private static final double VOTING_DISTANCE_FACTOR = 1.2;

    private static final int MOST_RECORDS = 48;
    private static final int MAX_QUEUED = 256;

    private final Store store;
    private final ExecutorService writer = ThreadPools.slowingCallers("history-", 1, MAX_QUEUED);

    /** One task and what it took. */
    record Entry(TaskProfile profile, Forecast took) {}

    /** The stored value, oldest first. */
    record Entries(List<Entry> entries) {}

    TaskHistory(Store store) {
        this.store = store;
    }

    /** Returns the median, by processor time, of the nearest tasks. May block. */
    Optional<Forecast> forecast(TaskProfile profile) {
        List<Entry> entries = read(profile).stream()
                .filter(entry -> profile.distanceTo(entry.profile()) <= SAME_LINE_DISTANCE)
                .toList();
        double nearest = entries.stream()
                .mapToDouble(entry -> profile.costDistanceTo(entry.profile()))
                .min()
                .orElse(0);
        List<Forecast> votes = entries.stream()
                .filter(entry -> profile.costDistanceTo(entry.profile()) <= VOTING_DISTANCE_FACTOR * nearest)
                .map(Entry::took)
                .sorted(Comparator.comparingLong(Forecast::cpuMillis))
                .toList();
        return votes.isEmpty() ? Optional.empty() : Optional.of(votes.get((votes.size() - 1) / 2));
    }

    /** Adds a task in the background. */
    void record(TaskProfile profile, Forecast took) {
        if (!took.composed() || took.cpuMillis() >= LEAST_COMPOSED_MILLIS) {
            writer.execute(() -> OptionalWork.run(WHAT, () -> add(new Entry(profile, took))));
        }
    }

    /** Waits until the records so far are stored. */
    @Override
    public void close() {
        writer.close();
    }

    private void add(Entry entry) {
        store.update(key(entry.profile()), stored -> {
            List<Entry> entries = new ArrayList<>(OptionalWork.attempt(WHAT, () -> stored.map(TaskHistory::entriesOf))
                    .orElse(List.of()));
            if (entries.size() >= MOST_RECORDS) {
                entries.remove(mostDispensable(entries));
            }
            entries.add(entry);
            return Cbor.write(new Entries(entries));
        });
    }

    private static List<Entry> entriesOf(byte[] stored) {
        return Cbor.read(stored, Entries.class).entries();
    }

    /** Returns the oldest entry that a later one of its line outdates, so that a busy line evicts no quiet one. */
    private static int mostDispensable(List<Entry> entries) {
        for (int index = 0; index < entries.size(); index++) {
            TaskProfile profile = entries.get(index).profile();
            if (entries.subList(index + 1, entries.size()).stream()
                    .anyMatch(later -> profile.distanceTo(later.profile()) <= SAME_LINE_DISTANCE / 2)) {
                return index;
            }
        }
        return 0;
    }

    private List<Entry> read(TaskProfile profile) {
        return OptionalWork.attempt(WHAT, () -> store.getLatest(key(profile)).map(TaskHistory::entriesOf))
                .orElse(List.of());
    }

    private static byte[] key(TaskProfile profile) {
        return Bytes.concat(KIND, Longs.toByteArray(profile.outline()));
    }
}
