package org.reachline.explore.simulation;

import java.util.List;
import java.util.Optional;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Transition;
import org.reachline.model.task.Task;
import org.reachline.states.encoding.PackedGraphs;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

/** Makes tasks for packed states out of those with clocks. */
final class UntimedTasks {
    private UntimedTasks() {}

    /** Returns the task without its windows, if that is small and can be packed. */
    static Optional<Task> of(Task task) {
        if (PackedGraphs.canPack(task)) {
            return Optional.of(task);
        }
        Model model = task.model();
        List<Configuration> configurations = model.configurations().stream()
                .map(net -> new Configuration(
                        net.name(),
                        net.places(),
                        net.transitions().stream()
                                .map(UntimedTasks::withoutWindows)
                                .toList(),
                        net.invariants(),
                        net.instances(),
                        net.location()))
                .toList();
        return Optional.of(new Task(
                        new Model(configurations, model.switches(), model.rules(), model.initial()),
                        task.entries(),
                        task.seeksStandstill()))
                .filter(PackedGraphs::canPack)
                .filter(untimed -> PlainExplorer.tryExplore(untimed, RandomModels.STATE_LIMIT)
                        .isPresent());
    }

    private static Transition withoutWindows(Transition transition) {
        return new Transition(
                transition.name(),
                transition.takes().stream()
                        .map(take -> new Transition.Take(take.place(), take.weight(), 0, Transition.Take.INFINITY))
                        .toList(),
                transition.puts(),
                transition.guard(),
                transition.triggers(),
                transition.needsAllTriggers(),
                false,
                transition.location());
    }
}
