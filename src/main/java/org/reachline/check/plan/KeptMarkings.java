package org.reachline.check.plan;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.markings.MarkingDiagram;
import org.reachline.markings.MarkingDiagram.Kind;
import org.reachline.markings.MarkingSet;
import org.reachline.model.Formula;

/** One configuration's diagrams in a kept graph, which are unpacked when a question first needs them. Not thread-safe. */
final class KeptMarkings {
    /** Diagrams of this length take about 100 MB once they are unpacked. */
    private static final long MOST_UNPACKED_LENGTH = 16 << 20;

    private final List<MarkingDiagram> diagrams;
    private final int[] places;
    private final Cache<MarkingDiagram, MarkingSet> unpacked;

    /** {@code places} gives, for each place of the diagrams, the index that it has in questions and answers. */
    KeptMarkings(List<MarkingDiagram> diagrams, int[] places, Cache<MarkingDiagram, MarkingSet> unpacked) {
        this.unpacked = unpacked;
        this.diagrams = diagrams;
        this.places = places;
    }

    /** Returns a cache for all the configurations of one query. */
    static Cache<MarkingDiagram, MarkingSet> newCache() {
        return CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(MOST_UNPACKED_LENGTH)
                .<MarkingDiagram, MarkingSet>weigher((diagram, _) -> diagram.plainLength())
                .build();
    }

    /** Whether the kinds besides {@link Kind#ALL} are known. */
    boolean knowsRest() {
        return diagrams.stream().noneMatch(diagram -> diagram.kind() == Kind.ALL_UNSORTED);
    }

    /** Returns a marking of some kind in which a formula holds. */
    Optional<int[]> find(Kind kind, Formula formula) {
        return setsOf(kind).flatMap(set -> set.find(formula).stream()).findFirst();
    }

    /** Returns the number of states in which a formula holds. */
    BigInteger count(Formula formula) {
        return setsOf(Kind.ALL).map(set -> set.count(formula)).reduce(BigInteger.ZERO, BigInteger::add);
    }

    private Stream<MarkingSet> setsOf(Kind kind) {
        return diagrams.stream()
                .filter(diagram -> (diagram.kind() == Kind.ALL_UNSORTED ? Kind.ALL : diagram.kind()) == kind)
                .map(diagram -> unpacked.asMap().computeIfAbsent(diagram, _ -> new MarkingSet(diagram, places)));
    }
}
