package org.reachline.semantics.warning;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.PlacesAndSteps;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;

/** Tells which places and transitions a property of a model's text reads. A path reads none in a configuration that lacks it. */
public final class PropertyPlaces {
    private final Model model;
    private final List<StateFormula> parts;

    public PropertyPlaces(Model model, Property property) {
        this.model = model;
        parts = switch (property.claim()) {
            case Claim.Holds holds ->
                holds.formula()
                        .parts()
                        .filter(StateFormula.Marking.class::isInstance)
                        .toList();
            case Claim.LeadsTo leads ->
                Stream.concat(leads.trigger().parts(), leads.response().parts()).toList();
            case Claim.Count _, Claim.Free _, Claim.Bound _ -> List.of();
        };
    }

    /** Returns their names, sorted. */
    public Set<String> in(int configuration) {
        return PlacesAndSteps.of(parts.stream(), model, configuration).collect(Collectors.toCollection(TreeSet::new));
    }
}
