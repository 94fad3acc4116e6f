package org.reachline.language;

import java.util.List;
import org.reachline.language.text.DroppedInvariant;
import org.reachline.language.text.FindingRules;
import org.reachline.language.text.OpenInput;
import org.reachline.model.Model;
import org.reachline.model.Property;

/** A model, with what only its text shows. */
public record ParsedModel(
        Model model,
        List<OpenInput> openInputs,
        List<DroppedInvariant> droppedInvariants,
        FindingRules findingRules,
        List<Property> properties) {
    public ParsedModel {
        openInputs = List.copyOf(openInputs);
        droppedInvariants = List.copyOf(droppedInvariants);
    }

    /** For a model whose text shows nothing more. */
    public ParsedModel(Model model) {
        this(model, List.of());
    }

    public ParsedModel(Model model, List<Property> properties) {
        this(model, List.of(), List.of(), FindingRules.DEFAULT, properties);
    }
}
