package org.reachline.report;

import java.util.List;
import java.util.stream.Collectors;
import org.reachline.check.Counterexample;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.warning.Standstill;

/** Says what is wrong with the last state of a counterexample. */
public final class Endings {
    private Endings() {}

    /** Returns, for example, "Deadlock in Slow". */
    public static String title(Counterexample counterexample) {
        return switch (counterexample.kind()) {
            case DEADLOCK -> "Deadlock in " + counterexample.configuration();
            case INVARIANT ->
                "Invariant " + counterexample.invariant() + " violated in " + counterexample.configuration();
        };
    }

    /** Returns what each module waits for at a deadlock, or the tokens that make an invariant false. */
    public static List<String> explain(Model model, Counterexample counterexample, State end) {
        return switch (counterexample.kind()) {
            case DEADLOCK ->
                Standstill.at(model, end).stream()
                        .flatMap(waiting -> waiting.reasons().stream().map(reason -> under(waiting.instance(), reason)))
                        .toList();
            case INVARIANT -> {
                Configuration configuration = model.configurations().get(end.configuration());
                yield configuration.invariants().stream()
                        .filter(invariant -> invariant.name().equals(counterexample.invariant()))
                        .map(invariant ->
                                invariant.location() + ": false" + tokens(invariant.formula(), configuration, end))
                        .toList();
            }
        };
    }

    private static String under(String instance, String reason) {
        return instance + ": " + (reason.startsWith(instance + ".") ? reason.substring(instance.length() + 1) : reason);
    }

    private static String tokens(Formula formula, Configuration configuration, State state) {
        String tokens = formula.places()
                .distinct()
                .map(place -> configuration.places().get(place).name() + " = " + state.marking()[place])
                .collect(Collectors.joining(", "));
        return tokens.isEmpty() ? "" : " with " + tokens;
    }
}
