package org.reachline.check.comparison;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;

/** Tells which places a property of a model's text reads. A path reads none in a configuration that lacks it. */
final class PropertyPlaces {
    private final Model model;
    private final List<StateFormula.Marking> markings;

    PropertyPlaces(Model model, Property property) {
        this.model = model;
        markings = Streams.stream(Iterables.filter(
                        Traverser.forTree(PropertyPlaces::operands).depthFirstPreOrder(formulas(property.claim())),
                        StateFormula.Marking.class))
                .toList();
    }

    /** Returns their names, sorted. */
    Set<String> in(int configuration) {
        return markings.stream()
                .flatMap(marking -> marking.formulas().get(configuration).places())
                .map(place -> model.configurations()
                        .get(configuration)
                        .places()
                        .get(place)
                        .name())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static List<StateFormula> formulas(Claim claim) {
        return switch (claim) {
            case Claim.Holds holds -> List.of(holds.formula());
            case Claim.LeadsTo leads -> List.of(leads.trigger(), leads.response());
            case Claim.Count _, Claim.Free _, Claim.Bound _ -> List.of();
        };
    }

    private static List<StateFormula> operands(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Marking _, StateFormula.Fires _, StateFormula.Deadlock _ -> List.of();
            case StateFormula.Not not -> List.of(not.operand());
            case StateFormula.And and -> and.operands();
            case StateFormula.ExistsNext next -> List.of(next.operand());
            case StateFormula.ExistsUntil until -> List.of(until.through(), until.goal());
            case StateFormula.AllUntil until -> List.of(until.through(), until.goal());
        };
    }
}
