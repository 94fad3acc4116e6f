package org.reachline.semantics.space;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.reachline.platform.store.Store;

/**
 * Finds component spaces in memory or in a store, and builds and publishes those that are missing. Only complete spaces
 * are published, and the answer never depends on what was stored. Thread-safe.
 */
public final class Spaces {
    private static final long CACHED_BYTES = 48 << 20;
    private static final int BYTES_PER_STATE = 160;
    private static final int BYTES_PER_PLACE = Integer.BYTES + Long.BYTES;
    private static final int MAX_PLACES_TIMES_STATES = 2 << 20;

    private final Store store;
    private final Cache<LocalNet, SpaceOutcome> stored;

    /** Those that the store has not taken. They serve only the task that has built them. */
    private final Cache<LocalNet, SpaceOutcome> unstored = newCache();

    /** A complete space, and whether this look-up had to build it. */
    public record Found(Space space, boolean built) {}

    public Spaces(Store store) {
        this(store, newCache());
    }

    private Spaces(Store store, Cache<LocalNet, SpaceOutcome> stored) {
        this.store = store;
        this.stored = stored;
    }

    /** Returns the spaces for a further task, which sees only those that are durable. */
    public Spaces forAnotherTask() {
        return new Spaces(store, stored);
    }

    /** Returns the component's complete space, or nothing if that has too many states or moves. */
    public Optional<Found> find(Component component, int maxStates) {
        return find(component, maxStates, _ -> {});
    }

    /** Also tells the number of moves of each state that it has to work out. The listener may block or throw. */
    public Optional<Found> find(Component component, int maxStates, IntConsumer progress) {
        LocalNet net = component.net();
        int limit = Math.min(
                maxStates, MAX_PLACES_TIMES_STATES / Math.max(1, net.tokens().size()));
        SpaceOutcome own = unstored.getIfPresent(net);
        if (own != null && own.settles(limit)) {
            return own.within(limit).map(space -> new Found(space, false));
        }
        Optional<SpaceOutcome> known = Optional.ofNullable(stored.getIfPresent(net))
                .or(() -> store.get(SpaceFormat.key(net)).map(bytes -> SpaceFormat.read(bytes, net)))
                .filter(survey -> survey.settles(limit));
        SpaceOutcome survey = known.orElseGet(() -> SpaceOutcome.of(component, limit, progress));
        boolean durable = known.isPresent() || store.put(SpaceFormat.key(net), SpaceFormat.write(survey));
        (durable ? stored : unstored).put(net, survey);
        return survey.within(limit).map(space -> new Found(space, known.isEmpty()));
    }

    private static Cache<LocalNet, SpaceOutcome> newCache() {
        return CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(CACHED_BYTES)
                .weigher(Spaces::weigh)
                .build();
    }

    private static int weigh(LocalNet net, SpaceOutcome survey) {
        int states =
                survey.space().map(Space::size).orElse(0) + net.transitions().size() + 1;
        return Ints.saturatedCast(states
                * (BYTES_PER_STATE + (long) BYTES_PER_PLACE * net.tokens().size()));
    }
}
