package org.reachline.cli.checking;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.reachline.check.report.Wording;
import org.reachline.model.language.Sources;

/**
 * A model under one combination of the values of {@code --set}.
 *
 * @param varied the values of those constants that have several, as a user would write them
 * @param files reads the model, with all that is asked of it
 */
public record Variant(Path model, Map<String, String> varied, Supplier<Sources> files) {
    /** Its result has the constants, whatever becomes of the check. */
    public Ticket startOn(Checks checks) {
        AtomicReference<Map<String, Integer>> constants = new AtomicReference<>(Map.of());
        return checks.start(model.toString(), () -> {
                    Sources sources = files.get();
                    constants.set(sources.asked().constants());
                    return sources;
                })
                .map(result -> result.withConstants(requireNonNull(constants.get())));
    }

    @Override
    public String toString() {
        return varied.isEmpty() ? model.toString() : model + " with " + Wording.settings(varied);
    }
}
