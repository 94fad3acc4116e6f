package org.reachline.compose.relation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.model.Rules;

/**
 * Some steps of a configuration in two forms.
 *
 * @param byLevel for each level, steps that touch nothing above it; together they are all steps, some perhaps twice
 * @param whole every step exactly once, over whole states
 */
record StepRelations(List<Optional<Relation>> byLevel, Relation whole) {
    /** Returns the steps whose spontaneous transitions are all among the starters. */
    static StepRelations startingWith(
            List<Integer> starters,
            Rules.Firing firing,
            LevelWiring wiring,
            Relations relations,
            Constraints constraints) {
        Collection<List<Integer>> groups = starters.stream()
                .collect(Collectors.groupingBy(wiring::reach, LinkedHashMap::new, Collectors.toList()))
                .values();
        List<List<Relation>> steps = Stream.<List<Relation>>generate(ArrayList::new)
                .limit(wiring.levels().size())
                .toList();
        for (List<Integer> group : groups) {
            JointMove.Anchored joint = JointMove.steps(wiring, relations, constraints, group);
            steps.get(joint.top()).add(joint.relation());
        }
        if (firing == Rules.Firing.SINGLE || groups.size() <= 1) {
            return of(steps, relations);
        }
        // Steps that start in one place are concurrent steps too, and let saturation do most of the work low down.
        JointMove.Anchored concurrent = JointMove.steps(wiring, relations, constraints, starters);
        steps.get(concurrent.top()).add(concurrent.relation());
        Relation whole = concurrent.relation();
        for (int level = concurrent.top(); level > 0; level--) {
            whole = relations.above(whole);
        }
        return new StepRelations(unite(steps, relations), whole);
    }

    /** Takes for each level the relations that start there. No two may share a step. */
    static StepRelations of(List<List<Relation>> steps, Relations relations) {
        List<Optional<Relation>> byLevel = unite(steps, relations);
        return new StepRelations(
                byLevel, relations.fromTop(byLevel).map(relations::joined).orElseGet(() -> relations.union(List.of())));
    }

    private static List<Optional<Relation>> unite(List<List<Relation>> steps, Relations relations) {
        return steps.stream()
                .map(members -> members.isEmpty() ? Optional.<Relation>empty() : Optional.of(relations.union(members)))
                .toList();
    }
}
