package org.reachline.language;

import java.util.List;
import org.reachline.language.text.OpenInput;
import org.reachline.model.Model;

/** A model, with what only its text shows: the inputs that are left unconnected. */
public record ParsedModel(Model model, List<OpenInput> openInputs) {
    public ParsedModel {
        openInputs = List.copyOf(openInputs);
    }
}
