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
final class WaitRoutes {
    private final Set<Integer> configurations;
    private final Set<String> names = new HashSet<>();
    private final Set<Integer> leftUnwatched = new HashSet<>();
    private final Set<HashCode> responses = new HashSet<>();
    private final SetMultimap<Ends, Route> carrying = HashMultimap.create();
    private final SetMultimap<Ends, Route> ending = HashMultimap.create();
    private final Map<WaitRoutes, Boolean> answers = new HashMap<>();

    private record Ends(String source, String target) {}

    /** @param guard see {@link NetDigests#conjuncts} */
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
                if (change.source() != index) {
                    continue;
                }
                Set<HashCode> guard = digests.conjuncts(change.guard());
                boolean opensAfterResponse = claim.response() instanceof StateFormula.Marking(List<Formula> formulas)
                        && guard.containsAll(digests.conjuncts(formulas.get(index)));
                if (!opensAfterResponse) {
                    Ends ends = new Ends(name, side.nets().get(change.target()).name());
                    boolean carries = WaitCarrying.carries(side.model(), change, claim);
                    (carries ? carrying : ending).put(ends, new Route(ends, guard, change.urgent()));
                    if (!carries && change.urgent() && WaitCarrying.keepsAllRead(side.model(), change, claim)) {
                        leftUnwatched.add(index);
                    }
                }
            }
        }
    }

    Set<Integer> configurations() {
        return configurations;
    }

    /** Whether an urgent switch from a configuration ends the wait, although all that waits goes on in its target. */
    boolean leaveUnwatched(int configuration) {
        return leftUnwatched.contains(configuration);
    }

    boolean cutNoWaitOf(WaitRoutes old) {
        return answers.computeIfAbsent(old, _ -> {
            Stream<Route> newEndings = ending.values().stream().filter(route -> route.isNewBeside(old.ending));
            return keepTheWaysOf(old)
                    ? newEndings.noneMatch(old::mustBeLeftBy)
                    : newEndings.findAny().isEmpty() && old.responses.containsAll(responses);
        });
    }

    /** Whether a wait can still go wherever it went, and need go nowhere else. */
    private boolean keepTheWaysOf(WaitRoutes old) {
        return old.carrying.values().stream()
                        .allMatch(way -> carrying.get(way.ends).stream().anyMatch(way::isOpenOnlyWith))
                && carrying.values().stream().noneMatch(way -> old.mustBeLeftBy(way) && way.isNewBeside(old.carrying));
    }

    private boolean mustBeLeftBy(Route route) {
        return route.urgent && names.contains(route.ends.source);
    }
}
