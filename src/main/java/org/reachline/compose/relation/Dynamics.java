package org.reachline.compose.relation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.Configuration;
import org.reachline.model.Rules;

/**
 * How the states of one configuration change. Arcs of steps are labelled with the transitions that they fire.
 *
 * @param stepsByLevel for each level, steps that touch nothing above it; together they are all steps, some perhaps
 *     twice
 * @param step every step exactly once, over whole states
 * @param tick one unit of waiting where nothing is due; the identity if the configuration has no clocks
 */
public record Dynamics(List<Optional<Relation>> stepsByLevel, Relation step, Relation tick) {
    public static Dynamics of(
            Configuration configuration, Rules rules, LevelLayout layout, Relations relations, Meter meter) {
        return switch (layout) {
            case LevelLayout.OfPlaces places ->
                ofSteps(
                        new PlaceSteps(places.levels(), relations).byLevel(places.transitions()),
                        Relation.IDENTITY,
                        relations);
            case LevelLayout.OfComponents components ->
                ofComponents(configuration, rules, new Wiring(configuration, components.levels()), relations, meter);
        };
    }

    public boolean timed() {
        return tick != Relation.IDENTITY;
    }

    private static Dynamics ofComponents(
            Configuration configuration, Rules rules, Wiring wiring, Relations relations, Meter meter) {
        Constraints constraints = new Constraints(meter);
        List<Integer> spontaneous = wiring.spontaneous();
        Map<Wiring.Reach, List<Integer>> groups = spontaneous.stream()
                .collect(Collectors.groupingBy(wiring::reach, LinkedHashMap::new, Collectors.toList()));
        List<List<Relation>> steps = Stream.<List<Relation>>generate(ArrayList::new)
                .limit(wiring.levels().size())
                .toList();
        for (List<Integer> starters : groups.values()) {
            JointMove.Steps group = JointMove.steps(wiring, relations, constraints, starters);
            steps.get(group.top()).add(group.relation());
        }
        boolean timed = Arrays.stream(configuration.clockStops()).anyMatch(stop -> stop > 0);
        Relation tick = timed ? JointMove.tick(wiring, relations, constraints) : Relation.IDENTITY;
        if (rules.firing() == Rules.Firing.SINGLE || spontaneous.isEmpty()) {
            return ofSteps(steps, tick, relations);
        }
        // Steps that start in one place are concurrent steps too, and let saturation do most of the work low down.
        JointMove.Steps concurrent = JointMove.steps(wiring, relations, constraints, spontaneous);
        steps.get(concurrent.top()).add(concurrent.relation());
        Relation whole = concurrent.relation();
        for (int level = concurrent.top(); level > 0; level--) {
            whole = relations.above(whole);
        }
        return new Dynamics(unite(steps, relations), whole, tick);
    }

    private static Dynamics ofSteps(List<List<Relation>> steps, Relation tick, Relations relations) {
        List<Optional<Relation>> byLevel = unite(steps, relations);
        Optional<Relation> below = Optional.empty();
        for (Optional<Relation> here : byLevel.reversed()) {
            List<Relation> members = Stream.concat(here.stream(), below.map(relations::above).stream())
                    .toList();
            below = members.isEmpty() ? Optional.empty() : Optional.of(relations.union(members));
        }
        return new Dynamics(byLevel, below.orElseGet(() -> relations.union(List.of())), tick);
    }

    private static List<Optional<Relation>> unite(List<List<Relation>> steps, Relations relations) {
        return steps.stream()
                .map(members -> members.isEmpty() ? Optional.<Relation>empty() : Optional.of(relations.union(members)))
                .toList();
    }
}
