package org.reachline.proof;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.reachline.model.Formula;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.StationLine;

/**
 * Cuts "these places of many stations have at most k tokens" into the same claim about each k + 1 of the stations. So one user of a lock is held
 * against one other at a time.
 *
 * <p>No place has fewer than no tokens, so each share follows from the whole. If the whole is false, take the k + 1 stations that add most to the
 * sum. Either each adds a token, or the others add none. In both cases their share is false.
 */
final class SumShares {
    private static final int MOST_SHARES = 256;

    private SumShares() {}

    /** Returns nothing if the condition is of another form, or would have too many shares. */
    static Optional<List<LineCondition>> of(LineCondition condition, StationLine line) {
        if (!(condition instanceof LineCondition.Part(BitSet stations, Formula formula))) {
            return Optional.empty();
        }
        boolean negated = formula instanceof Formula.Not;
        if (!((formula instanceof Formula.Not(Formula operand) ? operand : formula)
                instanceof Formula.Comparison test)) {
            return Optional.empty();
        }
        long most = mostTokensOf(test, negated).orElse(-1);
        if (most < 0
                || most >= stations.cardinality() - 1
                || LongMath.binomial(stations.cardinality(), (int) most + 1) > MOST_SHARES) {
            return Optional.empty();
        }
        Set<Integer> all = stations.stream().boxed().collect(Collectors.toCollection(TreeSet::new));
        return Optional.of(Sets.combinations(all, (int) most + 1).stream()
                .map(some -> test.places()
                        .filter(place -> some.contains(line.stationOf(place)))
                        .toList())
                .map(places -> LineCondition.of(
                        new Formula.Comparison(
                                new Formula.Sum(places, 0), Formula.Relation.AT_MOST, new Formula.Sum(List.of(), most)),
                        line::stationOf))
                .toList());
    }

    /** Returns the k for which a comparison, or its negation, says just that its places have at most k tokens. */
    private static OptionalLong mostTokensOf(Formula.Comparison test, boolean negated) {
        boolean placesAreLeft = test.right().places().isEmpty();
        if (!placesAreLeft && !test.left().places().isEmpty()) {
            return OptionalLong.empty();
        }
        long lead =
                LongMath.saturatedSubtract(test.right().constant(), test.left().constant());
        long number = Math.clamp(placesAreLeft ? lead : LongMath.saturatedSubtract(0, lead), -1, Integer.MAX_VALUE);
        // Only the sign of the difference counts, so three sums tell all about it.
        boolean below = test.relation().holds(placesAreLeft ? 0 : 1, placesAreLeft ? 1 : 0) != negated;
        boolean at = test.relation().holds(0, 0) != negated;
        boolean above = test.relation().holds(placesAreLeft ? 1 : 0, placesAreLeft ? 0 : 1) != negated;
        return !above && (below || number == 0) ? OptionalLong.of(at ? number : number - 1) : OptionalLong.empty();
    }
}
