package org.reachline.compose.relation;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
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
 * @param delayedStep likewise, only the steps that can follow a wait
 * @param dueStep likewise, only the steps without an {@code anytime} transition
 * @param tick one unit of waiting where nothing is due and no urgent switch is open; the identity if the configuration has no clocks
 */
public record ConfigurationRelations(
        List<Optional<Relation>> stepsByLevel, Relation step, Relation delayedStep, Relation dueStep, Relation tick) {
    public static ConfigurationRelations of(
            Configuration configuration, Rules rules, LevelLayout layout, Relations relations, Meter meter) {
        return switch (layout) {
            case LevelLayout.OfPlaces places -> {
                StepRelations steps = StepRelations.of(
                        new PlaceSteps(places.levels(), relations).byLevel(places.transitions()), relations);
                yield new ConfigurationRelations(
                        steps.byLevel(), steps.whole(), relations.union(List.of()), steps.whole(), Relation.IDENTITY);
            }
            case LevelLayout.OfComponents components ->
                ofComponents(
                        configuration, rules, new LevelWiring(configuration, components.levels()), relations, meter);
        };
    }

    /** Returns these dynamics with time passing only in the states that a filter keeps. */
    public ConfigurationRelations waitingOnlyIn(Relation filter, Relations relations) {
        return timed()
                ? new ConfigurationRelations(stepsByLevel, step, delayedStep, dueStep, relations.where(tick, filter))
                : this;
    }

    public boolean timed() {
        return tick != Relation.IDENTITY;
    }

    private static ConfigurationRelations ofComponents(
            Configuration configuration, Rules rules, LevelWiring wiring, Relations relations, Meter meter) {
        Constraints constraints = new Constraints(meter);
        List<Integer> spontaneous = wiring.spontaneous();
        List<Integer> fallingDue = spontaneous.stream()
                .filter(starter -> wiring.transition(starter).fallsDue())
                .toList();
        // Any other starter is due as soon as it is feasible, and waiting does not make it feasible.
        List<Integer> delayed = spontaneous.stream()
                .filter(starter -> wiring.transition(starter).anytime()
                        || wiring.transition(starter).takes().stream()
                                .anyMatch(take -> take.earliest() > 0 || take.hasDeadline()))
                .toList();
        StepRelations steps = StepRelations.startingWith(spontaneous, rules.firing(), wiring, relations, constraints);
        boolean timed = Arrays.stream(configuration.clockStops()).anyMatch(stop -> stop > 0);
        return new ConfigurationRelations(
                steps.byLevel(),
                steps.whole(),
                StepRelations.startingWith(delayed, rules.firing(), wiring, relations, constraints)
                        .whole(),
                fallingDue.equals(spontaneous)
                        ? steps.whole()
                        : StepRelations.startingWith(fallingDue, rules.firing(), wiring, relations, constraints)
                                .whole(),
                timed ? JointMove.tick(wiring, relations, constraints) : Relation.IDENTITY);
    }
}
