package org.reachline.warning;

import java.util.List;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.State;

/** Why one basic instance cannot move: a sentence for each of its transitions that comes nearest to firing. */
public record Standstill(String instance, List<String> reasons) {
    /** Explains a state in which no step is possible. Instances without transitions are left out. */
    public static List<Standstill> at(Model model, State state) {
        Configuration configuration = model.configurations().get(state.configuration());
        Obstacles obstacles = new Obstacles(configuration, state);
        return configuration.instances().stream()
                .flatMap(Standstill::withDescendants)
                .filter(instance -> !instance.transitions().isEmpty())
                .map(instance -> new Standstill(
                        instance.path().isEmpty() ? instance.module() : instance.path(), obstacles.of(instance)))
                .toList();
    }

    private static Stream<Instance> withDescendants(Instance instance) {
        return Stream.concat(Stream.of(instance), instance.children().stream().flatMap(Standstill::withDescendants));
    }
}
