package org.reachline.proof;

import java.util.List;
import org.reachline.model.ClaimScope;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.PathFormula.FairSignals;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Reads;

/** Brings a claim's {@code fair} and {@code rare} lines into a cover. */
final class FairLines {
    private FairLines() {}

    /** Has the interfaces show their transitions too. */
    static Reads addTo(Reads reads, ClaimScope scope) {
        return Reads.allOf(List.of(reads, new Reads(List.of(), scope.fair()), new Reads(List.of(), scope.rare())));
    }

    /** Leaves out a line whose transition an interface hides. */
    static FairSignals signalsIn(CoverBuilder builder, ClaimScope scope) {
        return new FairSignals(signalsOf(scope.fair(), builder), signalsOf(scope.rare(), builder));
    }

    private static List<Integer> signalsOf(List<Fires> lines, CoverBuilder builder) {
        return lines.stream()
                .flatMapToInt(steps -> builder.signal(steps).stream())
                .boxed()
                .toList();
    }
}
