package org.reachline.cluster.jobs;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.Catalog;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For how long the catalog keeps the jobs that have ended. One thread uses it.
 *
 * <p>Each member stands for a retention, and the longest counts. A member stands for less than the catalog's only by
 * starting with a lower value than before, and only until some member leaves. So neither a change of leader, nor one of members, nor an
 * option that was left out, shortens the retention.
 */
public final class RetentionLedger {
    /** What a node tells if it was started without a retention. */
    public static final long NOT_GIVEN = 0;

    public static final String KEY = "clock/retention";

    /** How often the operator has shortened the retention. A copy that counts fewer is from before the last time. */
    static final String SHORTENINGS_KEY = "clock/shortenings";

    private static final Logger LOG = LoggerFactory.getLogger(RetentionLedger.class);

    /** What a member was last started with, and what it stands for. */
    record Stand(long givenMillis, long keptMillis) {}

    record Stored(long keptMillis, Map<String, Stand> members) {
        /** Has all members stand for a longer retention, so that it takes all of them to shorten it. */
        Stored raisedTo(long millis) {
            return new Stored(
                    millis, Map.copyOf(Maps.transformValues(members, stand -> new Stand(stand.givenMillis(), millis))));
        }
    }

    private final Catalog.Lead lead;
    private final String self;
    private final long defaultMillis;
    private final Map<String, Long> givenMillis = new HashMap<>();
    private @Nullable Stored stored;
    private long shortenings;

    public RetentionLedger(Catalog.Lead lead, Peer self, Duration byDefault) {
        this.lead = lead;
        this.self = self.name();
        defaultMillis = byDefault.toMillis();
        stored = lead.get(KEY).map(value -> Records.read(value, Stored.class)).orElse(null);
        Optional<byte[]> counted = lead.get(SHORTENINGS_KEY);
        shortenings = shorteningsIn(counted);
        if (stored != null && counted.isEmpty()) {
            // Releases up to 0.5.0 left the other members' stands behind when one lengthened the retention.
            stored = stored.raisedTo(stored.keptMillis());
        }
    }

    /** Returns the retention that the catalog's value under {@link #KEY} tells. */
    public static Duration keptIn(byte[] value) {
        return Duration.ofMillis(Records.read(value, Stored.class).keptMillis());
    }

    /** Takes note of what a node was started with, be it a member or not. */
    public void hear(Peer node, long retentionMillis) {
        givenMillis.put(node.name(), retentionMillis);
    }

    /** Returns the retention, unless it may depend on a member that has not been heard. */
    public Optional<Duration> review(List<Peer> members) {
        List<String> names = members.stream().map(Peer::name).toList();
        if (names.isEmpty() || !givenMillis.keySet().containsAll(stored == null ? names : List.of(self))) {
            return Optional.empty();
        }
        Stored next = revise(stored == null ? first(names) : stored, names);
        if (!next.equals(stored)) {
            store(next);
        }
        return Optional.of(Duration.ofMillis(next.keptMillis()));
    }

    static long shorteningsIn(Optional<byte[]> value) {
        return value.map(count -> Records.read(count, Long.class)).orElse(0L);
    }

    /** Has every member stand for at least the retention of a leftover copy, unless the operator has shortened it since. */
    void lengthenTo(Duration promised, long itsShortenings) {
        if (itsShortenings < shortenings) {
            return;
        }
        boolean knowsMore = itsShortenings > shortenings;
        shortenings = itsShortenings;
        long leastMillis = promised.toMillis();
        if (stored == null) {
            // Jobs without a stored retention are of an earlier release, and may have been promised the default.
            boolean hasJobs = !lead.sizes(JobKeys.JOB).isEmpty();
            store(new Stored(hasJobs ? Math.max(leastMillis, defaultMillis) : leastMillis, Map.of()));
        } else if (stored.keptMillis() < leastMillis) {
            store(stored.raisedTo(leastMillis));
        } else if (knowsMore) {
            store(stored);
        }
    }

    private void store(Stored next) {
        report(next);
        if (stored != null && next.keptMillis() < stored.keptMillis()) {
            shortenings++;
        }
        stored = next;
        var _ = lead.write(Map.of(KEY, Records.write(next), SHORTENINGS_KEY, Records.write(shortenings)), Set.of());
    }

    private Stored first(List<String> names) {
        long longest = names.stream()
                .mapToLong(name -> givenMillis.getOrDefault(name, NOT_GIVEN))
                .map(given -> given == NOT_GIVEN ? defaultMillis : given)
                .max()
                .orElseThrow();
        return new Stored(longest, Map.of());
    }

    private Stored revise(Stored before, List<String> names) {
        Map<String, Stand> stands = new HashMap<>();
        long longest = 0;
        // A member that has left may be the one that stood for the retention.
        long leastMillis = names.containsAll(before.members().keySet()) ? 0 : before.keptMillis();
        for (String name : names) {
            Optional<Stand> stand = standOf(name, before)
                    .map(own -> new Stand(own.givenMillis(), Math.max(leastMillis, own.keptMillis())));
            stand.ifPresent(known -> stands.put(name, known));
            // One that this leader has not heard may have restarted with another value.
            longest = Math.max(
                    longest,
                    stand.filter(_ -> givenMillis.containsKey(name))
                            .map(Stand::keptMillis)
                            .orElse(before.keptMillis()));
        }
        Stored next = new Stored(longest, stands);
        return longest > before.keptMillis() ? next.raisedTo(longest) : next;
    }

    private Optional<Stand> standOf(String member, Stored before) {
        Stand last = before.members().get(member);
        Long given = givenMillis.get(member);
        if (given == null || (last != null && given != NOT_GIVEN && last.givenMillis() == given)) {
            return Optional.ofNullable(last);
        }
        if (last == null || given == NOT_GIVEN) {
            return Optional.of(new Stand(given, Math.max(given, before.keptMillis())));
        }
        boolean raised = last.givenMillis() != NOT_GIVEN && given > last.givenMillis();
        return Optional.of(new Stand(given, raised ? Math.max(given, last.keptMillis()) : given));
    }

    private static void report(Stored next) {
        List<String> overruled = next.members().entrySet().stream()
                .filter(member -> member.getValue().givenMillis() != NOT_GIVEN
                        && member.getValue().givenMillis() < next.keptMillis())
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        double days = (double) next.keptMillis() / Duration.ofDays(1).toMillis();
        if (overruled.isEmpty()) {
            LOG.info("Ended jobs are kept for {} days", days);
        } else {
            LOG.warn(
                    "Ended jobs are kept for {} days, which is more than the --retention-days of {}. {}",
                    days,
                    overruled,
                    adviceToShorten(next, days));
        }
    }

    /** A member that stands for more than it was given cannot shorten the retention by keeping its value. */
    private static String adviceToShorten(Stored stored, double days) {
        return stored.members().values().stream()
                        .anyMatch(stand -> stand.givenMillis() != NOT_GIVEN && stand.givenMillis() < stand.keptMillis())
                ? "To shorten that, restart every member with --retention-days " + days
                        + ", and then with the lower value"
                : "That changes once every member has restarted with a lower value";
    }
}
