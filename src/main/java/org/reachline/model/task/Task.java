package org.reachline.model.task;

import java.util.List;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Model;

/**
 * Everything reachable from the declared markings of the {@code entries} configurations. Switches to the rest of the
 * model lead {@link Switch#OUTSIDE}. Engines ignore names, locations and the model's initial configuration.
 *
 * @param seeksStandstill whether the answer must tell of a {@link Goal.Kind#STANDSTILL}
 * @param seeksTimeLock the same for a {@link Goal.Kind#TIME_LOCK}
 * @param claims each needs a {@link Verdict}; unless all are local, the task has one entry. A switch that leads outside
 *     is no edge for a formula, and ends the wait of a {@code leads to} without fault.
 */
public record Task(
        Model model, List<Integer> entries, boolean seeksStandstill, boolean seeksTimeLock, List<Claim> claims) {
    public Task {
        entries = List.copyOf(entries);
        claims = List.copyOf(claims);
    }

    public Task(Model model, List<Integer> entries, boolean seeksStandstill, List<Claim> claims) {
        this(model, entries, seeksStandstill, true, claims);
    }

    public Task(Model model, List<Integer> entries, boolean seeksStandstill) {
        this(model, entries, seeksStandstill, List.of());
    }

    public Task(Model model, List<Integer> entries) {
        this(model, entries, false);
    }

    public Task withClaims(List<Claim> others) {
        return new Task(model, entries, seeksStandstill, seeksTimeLock, others);
    }

    /** Returns the same task on other nets, with the same switches. Its model has no unit. */
    public Task withConfigurations(List<Configuration> nets) {
        Model other = new Model(nets, model.switches(), model.rules(), model.initial());
        return new Task(other, entries, seeksStandstill, seeksTimeLock, claims);
    }

    /** Returns the task that covers a whole model. */
    public static Task of(Model model) {
        return new Task(model, List.of(model.initial()));
    }
}
