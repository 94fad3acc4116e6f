package org.reachline.check.comparison;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Switch;
import org.reachline.property.WaitCarrying;

/**
 * The switches that the wait of a local {@code leads to} can meet, in the configurations that share it. Each carries the wait
 * over or ends it. One that ends it hides a slow response only if the wait has to take it: it is urgent, or the way that
 * carried the wait has gone. Not thread-safe.
 */
final class WaitRoutes implements Obligation.Extent {
    private final Set<Integer> configurations;
    private final Set<String> names = new HashSet<>();
    private final Set<HashCode> responses = new HashSet<>();
    private final SetMultimap<Ends, Route> carrying = HashMultimap.create();
    private final SetMultimap<Ends, Route> ending = HashMultimap.create();
    private final Map<WaitRoutes, Boolean> answers = new HashMap<>();

    private record Ends(String source, String target) {}

    /**
     * @param guard its {@link NetDigests#conjuncts}, or its {@link Influences#opening} if it forces the wait to end
     * @param opening its {@link Influences#opening}, which few comparisons need
     */
    private record Route(Ends ends, Set<HashCode> guard, Supplier<Set<HashCode>> opening, boolean urgent) {
        boolean isOpenOnlyWith(Route other, Function<Route, Set<HashCode>> causes) {
            return causes.apply(this).containsAll(causes.apply(other));
        }

        boolean isNewBeside(SetMultimap<Ends, Route> others, Function<Route, Set<HashCode>> causes) {
            return others.get(ends).stream()
                    .noneMatch(other -> isOpenOnlyWith(other, causes) && (other.urgent || !urgent));
        }
    }

    WaitRoutes(CheckedModel side, Claim.LeadsTo claim, int start) {
        configurations = side.joinedTo(start, change -> WaitCarrying.carries(side.model(), change, claim));
        ModeReadings readings = new ModeReadings(side, claim);
        for (int index : configurations) {
            NetDigests digests = side.digests(index);
            String name = side.nets().get(index).name();
            names.add(name);
            responses.add(digests.of(claim.response()));
            for (Switch change : side.switchesAt(index)) {
                if (change.source() == index && !readings.meetsNoWait(change)) {
                    Ends ends = new Ends(name, side.nets().get(change.target()).name());
                    boolean carries = WaitCarrying.carries(side.model(), change, claim);
                    Set<HashCode> guard = change.urgent() && !carries
                            ? side.influences().opening(change)
                            : digests.conjuncts(change.guard());
                    (carries ? carrying : ending)
                            .put(
                                    ends,
                                    new Route(
                                            ends, guard, () -> side.influences().opening(change), change.urgent()));
                }
            }
        }
    }

    Set<Integer> configurations() {
        return configurations;
    }

    @Override
    public boolean covers(Obligation.Extent other) {
        return other instanceof WaitRoutes old
                && answers.computeIfAbsent(old, _ -> !hasNewEnding(old) && !mayBeLedToUrgentEnding(old));
    }

    private boolean hasNewEnding(WaitRoutes old) {
        Stream<Route> newEndings =
                ending.values().stream().filter(route -> route.isNewBeside(old.ending, Route::guard));
        return divertedFrom(old, Route::guard).isEmpty()
                ? newEndings.anyMatch(old::mustBeLeftBy)
                : newEndings.findAny().isPresent() || !old.responses.containsAll(responses);
    }

    private boolean mayBeLedToUrgentEnding(WaitRoutes old) {
        List<String> sources = ending.values().stream()
                .filter(Route::urgent)
                .map(route -> route.ends.source)
                .toList();
        return !sources.isEmpty() && !Collections.disjoint(divertedFrom(old, route -> route.opening.get()), sources);
    }

    /** Returns the configurations that a wait can reach once it has lost a way that carried it, or has had to take a new one. */
    private Set<String> divertedFrom(WaitRoutes old, Function<Route, Set<HashCode>> causes) {
        Stream<String> stranded = old.carrying.values().stream()
                .filter(way -> carrying.get(way.ends).stream().noneMatch(own -> way.isOpenOnlyWith(own, causes)))
                .map(way -> way.ends.source);
        Stream<String> forced = carrying.values().stream()
                .filter(way -> old.mustBeLeftBy(way) && way.isNewBeside(old.carrying, causes))
                .map(way -> way.ends.target);
        SetMultimap<String, String> targets = HashMultimap.create();
        carrying.keySet().forEach(ends -> targets.put(ends.source, ends.target));
        return ImmutableSet.copyOf(Traverser.<String>forGraph(targets::get)
                .breadthFirst(Stream.concat(stranded, forced).toList()));
    }

    private boolean mustBeLeftBy(Route route) {
        return route.urgent && names.contains(route.ends.source);
    }
}
