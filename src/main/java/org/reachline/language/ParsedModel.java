package org.reachline.language;

import java.util.List;
import java.util.Set;
import org.reachline.language.text.Allowance;
import org.reachline.language.text.DroppedInvariant;
import org.reachline.language.text.OpenInput;
import org.reachline.model.Model;

/** A model, with what only its text shows. */
public record ParsedModel(
        Model model, List<OpenInput> openInputs, List<DroppedInvariant> droppedInvariants, Set<Allowance> allowed) {
    public ParsedModel {
        openInputs = List.copyOf(openInputs);
        droppedInvariants = List.copyOf(droppedInvariants);
        allowed = Set.copyOf(allowed);
    }

    /** For a model whose text shows nothing more. */
    public ParsedModel(Model model) {
        this(model, List.of(), List.of(), Set.of());
    }
}
