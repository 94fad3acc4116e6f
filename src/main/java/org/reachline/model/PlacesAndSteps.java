package org.reachline.model;

import java.util.stream.Stream;

/** The places and transitions of one configuration that a requirement names, by their full names. */
public final class PlacesAndSteps {
    private PlacesAndSteps() {}

    public static Stream<String> of(Invariant invariant, Configuration net) {
        return invariant.formula().places().map(place -> net.places().get(place).name());
    }

    public static Stream<String> of(Claim claim, Model model, int configuration) {
        Stream<StateFormula> formulas = switch (claim) {
            case Claim.Holds holds -> Stream.of(holds.formula());
            case Claim.LeadsTo leads -> Stream.of(leads.trigger(), leads.response());
            case Claim.Count count -> Stream.of(count.formula());
            case Claim.Free _, Claim.Bound _ -> Stream.of();
        };
        return of(formulas.flatMap(StateFormula::parts), model, configuration);
    }

    /** Returns those that some parts of formulas name themselves. */
    public static Stream<String> of(Stream<StateFormula> parts, Model model, int configuration) {
        Configuration net = model.configurations().get(configuration);
        return parts.flatMap(part -> switch (part) {
            case StateFormula.Marking marking ->
                marking.formulas()
                        .get(configuration)
                        .places()
                        .map(place -> net.places().get(place).name());
            case StateFormula.Fires fires ->
                fires.transitions().get(configuration).stream()
                        .map(index -> net.transitions().get(index).name());
            default -> Stream.of();
        });
    }
}
