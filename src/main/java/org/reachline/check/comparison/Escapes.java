package org.reachline.check.comparison;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.model.ClaimScope;
import org.reachline.model.Switch;

/**
 * The urgent switches by which what a local property watches is taken, as it is, to a configuration without the property: at once,
 * or by further such switches. A jam or a slow response goes on there, and nobody sees it.
 *
 * @param guards see {@link NetDigests#conjuncts}
 */
record Escapes(List<Set<HashCode>> guards) implements Obligation.Extent {
    /** @param takesAlong whether a switch keeps all that is watched, while the property still asks something of it */
    static Escapes from(CheckedModel side, int configuration, ClaimScope scope, Predicate<Switch> takesAlong) {
        IntFunction<Stream<Switch>> ways = index -> side.switchesAt(index).stream()
                .filter(change ->
                        change.source() == index && change.urgent() && scope.covers(index) && takesAlong.test(change));
        Traverser<Integer> onward = Traverser.<Integer>forGraph(
                index -> ways.apply(index).map(Switch::target).toList());
        return new Escapes(ways.apply(configuration)
                .filter(change ->
                        Streams.stream(onward.breadthFirst(change.target())).anyMatch(index -> !scope.covers(index)))
                .map(change -> side.digests(configuration).conjuncts(change.guard()))
                .toList());
    }

    @Override
    public boolean covers(Obligation.Extent other) {
        return other instanceof Escapes old
                && guards.stream().allMatch(guard -> old.guards.stream().anyMatch(guard::containsAll));
    }
}
