package org.reachline.check.comparison;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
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

    /** @param guard its {@link NetDigests#conjuncts}, or its {@link Wiring#opening} if it forces the wait to end */
    private record Route(Ends ends, Set<HashCode> guard, boolean urgent) {
        boolean isOpenOnlyWith(Route other) {
            return guard.containsAll(other.guard);
        }

        boolean isNewBeside(SetMultimap<Ends, Route> others) {
            return others.get(ends).stream().noneMatch(other -> isOpenOnlyWith(other) && (other.urgent || !urgent));
        }
    }

    WaitRoutes(CheckedModel side, Claim.LeadsTo claim, int start) {
        configurations = ImmutableSet.copyOf(Traverser.<Integer>forGraph(index -> side.switchesAt(index).stream()
                        .filter(change -> WaitCarrying.carries(side.model(), change, claim))
                        .flatMap(change -> Stream.of(change.source(), change.target()))
                        .toList())
                .breadthFirst(start));
        for (int index : configurations) {
            NetDigests digests = side.digests(index);
            String name = side.nets().get(index).name();
            names.add(name);
            responses.add(digests.of(claim.response()));
            for (Switch change : side.switchesAt(index)) {
                if (change.source() == index && mayMeetWait(side, change, claim)) {
                    Ends ends = new Ends(name, side.nets().get(change.target()).name());
                    boolean carries = WaitCarrying.carries(side.model(), change, claim);
                    Set<HashCode> guard = change.urgent() && !carries
                            ? side.wiring(index).opening(change)
                            : digests.conjuncts(change.guard());
                    (carries ? carrying : ending).put(ends, new Route(ends, guard, change.urgent()));
                }
            }
        }
    }

    /** A switch whose guard includes the response opens only when nothing waits. */
    private static boolean mayMeetWait(CheckedModel side, Switch change, Claim.LeadsTo claim) {
        NetDigests digests = side.digests(change.source());
        return !(claim.response() instanceof StateFormula.Marking(List<Formula> formulas)
                && digests.conjuncts(change.guard()).containsAll(digests.conjuncts(formulas.get(change.source()))));
    }

    Set<Integer> configurations() {
        return configurations;
    }

    @Override
    public boolean covers(Obligation.Extent other) {
        return other instanceof WaitRoutes old
                && answers.computeIfAbsent(old, _ -> {
                    Stream<Route> newEndings = ending.values().stream().filter(route -> route.isNewBeside(old.ending));
                    Set<String> diverted = divertedFrom(old);
                    return diverted.isEmpty()
                            ? newEndings.noneMatch(old::mustBeLeftBy)
                            : newEndings.findAny().isEmpty()
                                    && old.responses.containsAll(responses)
                                    && ending.values().stream()
                                            .noneMatch(route -> route.urgent && diverted.contains(route.ends.source));
                });
    }

    /** Returns the configurations that a wait can reach once it has lost a way that carried it, or has had to take a new one. */
    private Set<String> divertedFrom(WaitRoutes old) {
        Stream<String> stranded = old.carrying.values().stream()
                .filter(way -> carrying.get(way.ends).stream().noneMatch(way::isOpenOnlyWith))
                .map(way -> way.ends.source);
        Stream<String> forced = carrying.values().stream()
                .filter(way -> old.mustBeLeftBy(way) && way.isNewBeside(old.carrying))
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
