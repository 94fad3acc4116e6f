package org.reachline.check.comparison;

import static org.reachline.check.comparison.NetDigests.digest;
import static org.reachline.check.comparison.NetDigests.inAnyOrder;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Switch;

/**
 * Follows what an obligation of one configuration watches over urgent switches. A switch is harmless if it restarts all that is
 * wired to that, or if the obligation goes on wherever urgent switches take it. One that reads no instance watches them all.
 */
record Watch(CheckedModel side, Obligation claim, IntPredicate goesOnIn, Restating restating) {
    interface Restating {
        Map<HashCode, ClaimProbe> with(ProbeWriter writer);
    }

    /** Returns all that decides when each switch that is not harmless opens, and what it takes along. */
    Stream<Set<HashCode>> openings() {
        return escapes()
                .map(change -> Sets.union(
                        side.influences().opening(change),
                        Set.of(inAnyOrder("keeps", takenAlong(change).map(NetDigests::digest)))));
    }

    /** Returns the parts of the guard of each switch that is not harmless. */
    List<Set<HashCode>> guards() {
        return escapes()
                .map(change -> side.digests(home()).conjuncts(change.guard()))
                .toList();
    }

    Handover handover() {
        Set<Integer> reached = onwardFrom(home());
        Set<Integer> watched = ImmutableSet.copyOf(Sets.filter(reached, goesOnIn::test));
        Set<Integer> unwatched = Sets.difference(reached, watched).immutableCopy();
        Map<HashCode, ClaimProbe> probes = new LinkedHashMap<>();
        Set<HashCode> unprobed = new HashSet<>();
        for (int target : unwatched) {
            String name = side.nets().get(target).name();
            Map<HashCode, ClaimProbe> restated = restating.with(new ProbeWriter(side, home(), target));
            restated.forEach((key, probe) -> probes.put(digest(name, key), probe));
            if (restated.isEmpty()) {
                Wiring wiring = side.influences().wiring(target);
                side.switchesTo(target)
                        .filter(change -> change.urgent() && reached.contains(change.source()))
                        .flatMap(this::takenAlong)
                        .forEach(kept -> unprobed.add(digest(name, wiring.partOf(kept).digest)));
            }
        }
        return new Handover(new Handover.Reach(instances(), watched, unwatched), probes, unprobed);
    }

    private Set<String> instances() {
        Wiring wiring = side.influences().wiring(home());
        return claim.reads().isEmpty()
                ? Set.copyOf(wiring.instances())
                : wiring.partsAlong(claim.reads()).stream()
                        .flatMap(part -> part.instances.stream())
                        .collect(Collectors.toSet());
    }

    private Stream<Switch> escapes() {
        return waysFrom(home())
                .filter(change -> !onwardFrom(change.target()).stream().allMatch(goesOnIn::test));
    }

    private Set<Integer> onwardFrom(int configuration) {
        return ImmutableSet.copyOf(Traverser.<Integer>forGraph(
                        index -> waysFrom(index).map(Switch::target).toList())
                .breadthFirst(configuration));
    }

    private Stream<Switch> waysFrom(int configuration) {
        return side.urgentFrom(configuration)
                .filter(change -> takenAlong(change).findAny().isPresent());
    }

    private Stream<String> takenAlong(Switch change) {
        Wiring wiring = side.influences().wiring(change.source());
        Set<Wiring.Part> watched = wiring.partsAlong(claim.reads());
        return side.influences().keptBy(change).stream()
                .filter(kept -> claim.reads().isEmpty() || watched.contains(wiring.partOf(kept)));
    }

    private int home() {
        return side.indexOf(claim.where());
    }
}
