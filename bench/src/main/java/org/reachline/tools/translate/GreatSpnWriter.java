package org.reachline.tools.translate;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.Configuration;
import org.reachline.model.Transition;

/** Writes an untimed net as GreatSPN's {@code .net} file, which numbers places from 1. Each "1.0" is a rate or a position. */
public final class GreatSpnWriter {
    /** The {@code .def} file that must lie beside it. */
    public static final String NO_DEFINITIONS = "|256\n%\n|\n";

    private GreatSpnWriter() {}

    /** Returns the text, or throws {@link IllegalArgumentException} with the feature that has no translation. */
    public static String write(Configuration net) {
        List<String> lines = new ArrayList<>(List.of("|0|", "|"));
        lines.add("f 0 %s 0 %s 0 0 0"
                .formatted(net.places().size(), net.transitions().size()));
        net.places().forEach(place -> lines.add("p%s %s 1.0 1.0 1.0 1.0 0".formatted(lines.size(), place.tokens())));
        for (Transition transition : net.transitions()) {
            StepStatements.refuseUnless(transition.guard().isEmpty(), "inhibitor arcs, read arcs or capacities");
            lines.add("t%s 1.0 0 0 %s 0 1.0 1.0 1.0 1.0 1.0 1.0 0"
                    .formatted(lines.size(), transition.takes().size()));
            transition.takes().forEach(take -> lines.add(arc(take.weight(), take.place())));
            lines.add("   " + transition.puts().size());
            transition.puts().forEach(put -> lines.add(arc(put.weight(), put.place())));
            lines.add("   0");
        }
        return String.join("\n", lines) + "\n";
    }

    private static String arc(int weight, int place) {
        return "   %s %s 0 0".formatted(weight, place + 1);
    }
}
