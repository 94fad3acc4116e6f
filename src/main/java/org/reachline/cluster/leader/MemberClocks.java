package org.reachline.cluster.leader;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.platform.transport.Peer;

/**
 * The date by the median of the catalog members' clocks, which a minority of wrong ones cannot move. The leader hears them in heartbeats, so it
 * knows only bounds on the median until it has heard all. One thread uses it.
 */
public final class MemberClocks {
    /** Bounds that are this close fix the date. */
    private static final Duration TOLERANCE = Duration.ofMinutes(1);

    /** The members join a new leader well within this time. */
    private static final long PATIENCE_MILLIS = 1_000;

    /** A majority of the clocks has reached the first, and a majority has not passed the second. */
    private record Bounds(Instant earliest, Instant latest) {}

    private final Peer self;
    private final Supplier<List<Peer>> members;
    private final ClusterEnvironment environment;

    /** By the member's name, how far its clock is ahead of the leader's monotonic one. It outlasts that member's session. */
    private final Map<String, Long> offsetsMillis = new HashMap<>();

    private final CompletableFuture<Void> agreed = new CompletableFuture<>();

    public MemberClocks(Peer self, Supplier<List<Peer>> members, ClusterEnvironment environment) {
        this.self = self;
        this.members = members;
        this.environment = environment;
    }

    public void hear(String node, long wallMillis) {
        offsetsMillis.put(node, wallMillis - environment.nowMillis());
        noteAgreement();
    }

    /** Completes, on any thread, once most clocks have been seen to agree, or after a short wait for that. */
    CompletableFuture<Void> heard() {
        noteAgreement();
        return agreed.isDone() ? agreed : agreed.copy().completeOnTimeout(null, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns nothing while that depends on clocks that have not been heard. */
    Optional<Instant> now() {
        return bounds().filter(bounds -> !bounds.earliest().plus(TOLERANCE).isBefore(bounds.latest()))
                .map(Bounds::earliest);
    }

    /** Returns nothing while that depends on clocks that have not been heard. */
    Optional<Boolean> isBefore(Instant date) {
        return bounds().filter(bounds ->
                        bounds.earliest().isBefore(date) == bounds.latest().isBefore(date))
                .map(bounds -> bounds.latest().isBefore(date));
    }

    private void noteAgreement() {
        if (!agreed.isDone() && now().isPresent()) {
            agreed.complete(null);
        }
    }

    private Optional<Bounds> bounds() {
        List<Peer> present = members.get();
        List<Instant> dates = present.stream()
                .flatMap(member -> millisAt(member.name()).stream())
                .map(Instant::ofEpochMilli)
                .sorted()
                .toList();
        int majority = present.size() / 2 + 1;
        return dates.size() < majority
                ? Optional.empty()
                : Optional.of(new Bounds(dates.get(dates.size() - majority), dates.get(majority - 1)));
    }

    private Optional<Long> millisAt(String member) {
        return member.equals(self.name())
                ? Optional.of(environment.wallMillis())
                : Optional.ofNullable(offsetsMillis.get(member)).map(offset -> offset + environment.nowMillis());
    }
}
