package org.reachline.check.plan;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.model.Formula;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.markings.MarkingDiagram.Kind;
import org.reachline.states.markings.MarkingSet;

/** One configuration's diagrams in a kept graph, which are unpacked when a question first needs them. Not thread-safe. */
final class KeptMarkings {
    private final List<MarkingDiagram> diagrams;
    private final int[] places;
    private final UnpackedDiagrams unpacked;

    /** {@code places} gives, for each place of the diagrams, the index that it has in questions and answers. */
    KeptMarkings(List<MarkingDiagram> diagrams, int[] places, UnpackedDiagrams unpacked) {
        this.unpacked = unpacked;
        this.diagrams = diagrams;
        this.places = places;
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
                .map(diagram -> unpacked.of(diagram, places));
    }
}
