package org.reachline.task;

import java.util.List;
import org.reachline.model.Model;

/**
 * Everything reachable from the declared markings of the {@code entries} configurations. Switches to the rest of the
 * model lead {@link Switch#OUTSIDE}. Engines ignore names, locations and the model's initial configuration.
 *
 * @param seeksStandstill whether the answer must tell of a {@link Goal.Kind#STANDSTILL}
 */
public record Task(Model model, List<Integer> entries, boolean seeksStandstill) {
    public Task {
        entries = List.copyOf(entries);
    }

    public Task(Model model, List<Integer> entries) {
        this(model, entries, false);
    }

    /** Returns the task that covers a whole model. */
    public static Task of(Model model) {
        return new Task(model, List.of(model.initial()));
    }
}
