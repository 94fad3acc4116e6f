package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;

/**
 * The verdict on one property of the whole model.
 *
 * @param counterexample null if the property holds, or if the fault lies in the text alone
 * @param configuration where the property fails, if it does
 * @param location the declaration at fault
 * @param message says what is wrong there and how to mend it
 */
public record PropertyResult(
        String name,
        boolean holds,
        @Nullable Counterexample counterexample,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String configuration,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Location location,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String message) {
    public static PropertyResult holding(String name) {
        return new PropertyResult(name, true, null, null, null, null);
    }
}
