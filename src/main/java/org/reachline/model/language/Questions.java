package org.reachline.model.language;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What is asked of a model from outside its own text.
 *
 * @param formulas the name, among the model's files, of a Model Checking Contest formula file
 * @param query a formula whose states are to be counted, in place of judging any property
 * @param knownByName whether a finding that the old model has too is known even if its line has changed
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Questions(
        @Nullable String formulas,
        @Nullable String query,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean knownByName) {
    public static final Questions NONE = new Questions(null, null, false);

    Questions withFormulas(String file) {
        return new Questions(file, query, knownByName);
    }

    public Questions withKnownByName() {
        return new Questions(formulas, query, true);
    }
}
