package org.reachline.model.language;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What is asked of a model from outside its own text.
 *
 * @param formulas the name, among the model's files, of a Model Checking Contest formula file
 * @param query a formula whose states are to be counted, in place of judging any property
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Questions(@Nullable String formulas, @Nullable String query) {}
