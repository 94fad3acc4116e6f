package org.reachline.cluster.jobs;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** The jobs that have ended, and since when each is kept, by the {@link UptimeClock}. For one thread. */
final class Expiries {
    private record Kept(long sinceMillis, LedgerEntry entry) {}

    private final Map<LedgerEntry, Kept> byEntry = new HashMap<>();
    private final NavigableSet<Kept> oldestFirst = new TreeSet<>(Comparator.comparingLong(Kept::sinceMillis)
            .thenComparingLong(kept -> kept.entry().rank()));

    /** Has a job's retention count from this time, unless it counts from a later one. Tells whether that is a change. */
    boolean keepFrom(LedgerEntry entry, long uptimeMillis) {
        Kept before = byEntry.get(entry);
        if (before != null && before.sinceMillis() >= uptimeMillis) {
            return false;
        }
        remove(entry);
        Kept kept = new Kept(uptimeMillis, entry);
        byEntry.put(entry, kept);
        oldestFirst.add(kept);
        return true;
    }

    void remove(LedgerEntry entry) {
        Optional.ofNullable(byEntry.remove(entry)).ifPresent(oldestFirst::remove);
    }

    List<LedgerEntry> keptFromBefore(long uptimeMillis, int most) {
        return oldestFirst.stream()
                .takeWhile(kept -> kept.sinceMillis() < uptimeMillis)
                .limit(most)
                .map(Kept::entry)
                .toList();
    }

    int size() {
        return byEntry.size();
    }
}
