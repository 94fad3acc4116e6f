package org.reachline.proof;

import java.util.List;
import org.reachline.model.Fairness;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.PathFormula.FairSignals;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Reads;

/** Brings a claim's {@code fair} and {@code rare} lines into a cover. */
final class FairLines {
    private FairLines() {}

    /** Has the interfaces show their transitions too. */
    static Reads addTo(Reads reads, Fairness lines) {
        return Reads.allOf(List.of(reads, new Reads(List.of(), lines.fair()), new Reads(List.of(), lines.rare())));
    }

    /** Leaves out a line whose transition an interface hides. */
    static FairSignals signalsIn(CoverBuilder builder, Fairness lines) {
        return new FairSignals(signalsOf(lines.fair(), builder), signalsOf(lines.rare(), builder));
    }

    private static List<Integer> signalsOf(List<Fires> some, CoverBuilder builder) {
        return some.stream()
                .flatMapToInt(steps -> builder.signal(steps).stream())
                .boxed()
                .toList();
    }
}
