package org.reachline.semantics.warning;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.State;

/**
 * Why one basic instance cannot move: a sentence for each of its transitions that comes nearest to firing.
 *
 * @param cause whether the chains of waiting end at it, and at no instance with a likelier role
 */
public record Standstill(String instance, List<String> reasons, Role role, boolean cause) {
    /** An instance's part in a deadlock, from the likeliest cause to the least likely. */
    public enum Role {
        /** Nothing that the others do could move it. */
        DEAD_END,
        /** It waits in the middle of its work. */
        UNDER_WAY,
        /** It waits with the marking that it starts with. */
        AT_REST
    }

    /** Explains a state in which no step is possible. Instances without transitions are left out. */
    public static List<Standstill> at(Model model, State state) {
        Configuration configuration = model.configurations().get(state.configuration());
        return of(basicInstances(configuration), new Obstacles(configuration, state, model.unit()));
    }

    static List<Instance> basicInstances(Configuration configuration) {
        return configuration.instances().stream()
                .flatMap(Standstill::withDescendants)
                .filter(instance -> !instance.transitions().isEmpty())
                .toList();
    }

    /** Explains some instances that cannot move. What they wait for from others leads nowhere. */
    static List<Standstill> of(List<Instance> instances, Obstacles obstacles) {
        List<Role> roles =
                instances.stream().map(instance -> role(instance, obstacles)).toList();
        BitSet ends = WaitGraph.ends(instances, obstacles);
        Role likeliest = ends.stream()
                .mapToObj(roles::get)
                .min(Comparator.naturalOrder())
                .orElse(Role.AT_REST);
        return IntStream.range(0, instances.size())
                .mapToObj(index -> {
                    Instance instance = instances.get(index);
                    return new Standstill(
                            instance.path().isEmpty() ? instance.module() : instance.path(),
                            obstacles.of(instance),
                            roles.get(index),
                            ends.get(index) && roles.get(index) == likeliest);
                })
                .toList();
    }

    private static Role role(Instance instance, Obstacles obstacles) {
        if (obstacles.isDeadEnd(instance)) {
            return Role.DEAD_END;
        }
        boolean moved = instance.places().stream()
                .anyMatch(place -> obstacles.state().marking()[place]
                        != obstacles.configuration().places().get(place).tokens());
        return moved ? Role.UNDER_WAY : Role.AT_REST;
    }

    private static Stream<Instance> withDescendants(Instance instance) {
        return Stream.concat(Stream.of(instance), instance.children().stream().flatMap(Standstill::withDescendants));
    }
}
