package org.reachline.language;

import java.util.List;
import org.reachline.language.text.DroppedInvariant;
import org.reachline.language.text.FindingRules;
import org.reachline.language.text.OpenInput;
import org.reachline.model.Model;

/** A model, with what only its text shows. */
public record ParsedModel(
        Model model, List<OpenInput> openInputs, List<DroppedInvariant> droppedInvariants, FindingRules findingRules) {
    public ParsedModel {
        openInputs = List.copyOf(openInputs);
        droppedInvariants = List.copyOf(droppedInvariants);
    }

    /** For a model whose text shows nothing more. */
    public ParsedModel(Model model) {
        this(model, List.of(), List.of(), FindingRules.DEFAULT);
    }
}
