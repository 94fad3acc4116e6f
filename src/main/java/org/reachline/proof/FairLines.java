package org.reachline.proof;

import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Fairness;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Transition;
import org.reachline.proof.cover.PathFormula.FairSignals;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;

/** Brings a claim's {@code fair} and {@code rare} lines into a cover. */
final class FairLines {
    private FairLines() {}

    /** Has the interfaces show their transitions too. */
    static Reads addTo(Reads reads, Fairness lines) {
        return Reads.allOf(List.of(reads, new Reads(List.of(), lines.fair()), new Reads(List.of(), lines.rare())));
    }

    /** Leaves out a line whose transition an interface hides. */
    static FairSignals signalsIn(CoverBuilder builder, Fairness lines) {
        return new FairSignals(signalsOf(lines.fair(), builder), signalsOf(lines.rare(), builder), List.of());
    }

    /** Whether each transition of a rare line starts steps, and never has to. */
    static boolean isAvoidable(Fires rare, Fairness lines, StationLine line) {
        return IntStream.range(0, line.modes().size()).allMatch(mode -> {
            List<Transition> all = line.mode(mode).net().transitions();
            List<Integer> allRare = Fires.anyOf(lines.rare()).transitions().get(mode);
            return rare.transitions().get(mode).stream()
                    .map(all::get)
                    .allMatch(own -> own.canBeAvoidedBy(IntStream.range(0, all.size())
                            .filter(other -> !allRare.contains(other))
                            .mapToObj(all::get)));
        });
    }

    private static List<Integer> signalsOf(List<Fires> some, CoverBuilder builder) {
        return some.stream()
                .flatMapToInt(steps -> builder.signal(steps).stream())
                .boxed()
                .toList();
    }
}
