package org.reachline.walk;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.walk.WalkSignals.Condition;

/**
 * Answers what one state or one step shows: invariants, deadlocks, lost events, what a switch would lose, {@code AG} and
 * {@code EF} of a marking, and the largest value of a sum. One thread uses it at a time.
 */
final class SafetyWatch implements WalkListener {
    private final WalkTargets targets;
    private final WalkSignals signals;
    private final WalkFindings findings;
    private final @Nullable Checks[] byConfiguration;
    private Checks checks = new Checks(0);

    /** For each of the targets' bounds, the largest value that its sum has had. */
    private final long[] largestSums;

    private int[] lastStep = {};
    private int lastStepSize;

    /** The question fails where the condition has this value. */
    private record Check(int question, Condition condition, boolean badValue) {}

    /** The question is answered where the condition holds or, if there is none, after a step with one of the transitions. */
    private record Sighting(int question, @Nullable Condition condition, int[] transitions) {}

    /** The question fails if a step that sends an event has none of these transitions. */
    private record Delivery(int question, int[] reactions) {}

    /** What is watched in one configuration. */
    private static final class Checks {
        final List<Check> states = new ArrayList<>();
        final List<Sighting> sightings = new ArrayList<>();
        final List<Integer> deadlocks = new ArrayList<>();
        final Delivery[][] byDriver;

        Checks(int transitions) {
            byDriver = new Delivery[transitions][0];
        }
    }

    SafetyWatch(WalkTargets targets, WalkSignals signals, WalkFindings findings) {
        this.targets = targets;
        this.signals = signals;
        this.findings = findings;
        byConfiguration = new Checks[targets.model.configurations().size()];
        largestSums = new long[targets.bounds.size()];
        Arrays.fill(largestSums, Long.MIN_VALUE);
    }

    @Override
    public void firing(WalkState before, long wait, int[] transitions, int count) {
        lastStep = transitions;
        lastStepSize = count;
    }

    @Override
    public void arrived(WalkState state) {
        if (signals.justEntered()) {
            Checks known = byConfiguration[state.configuration()];
            checks = known != null ? known : checksOf(state);
            byConfiguration[state.configuration()] = checks;
        } else {
            checkDeliveries(state);
        }
        for (int index = 0; index < checks.states.size(); index++) {
            Check check = checks.states.get(index);
            if (check.condition().holds() == check.badValue()) {
                findings.fail(check.question(), state);
            }
        }
        for (int index = checks.sightings.size() - 1; index >= 0; index--) {
            Sighting sighting = checks.sightings.get(index);
            Condition condition = sighting.condition();
            if (condition != null ? condition.holds() : signals.justFired(sighting.transitions())) {
                findings.sight(checks.sightings.remove(index).question());
            }
        }
        for (int index = 0; index < largestSums.length; index++) {
            Formula.Sum sum = ((Claim.Bound) targets.claim(targets.bounds.get(index)))
                    .sums()
                    .get(state.configuration());
            largestSums[index] = Math.max(largestSums[index], sum.value(state.marking()));
        }
    }

    private void checkDeliveries(WalkState state) {
        for (int index = 0; index < lastStepSize; index++) {
            for (Delivery delivery : checks.byDriver[lastStep[index]]) {
                if (!signals.justFired(delivery.reactions())) {
                    findings.fail(delivery.question(), state);
                }
            }
        }
    }

    @Override
    public void stuck(WalkState state) {
        checks.deadlocks.forEach(question -> findings.fail(question, state));
    }

    void post(Board board) {
        for (int index = 0; index < largestSums.length && largestSums[index] != Long.MIN_VALUE; index++) {
            board.sawValue(targets.property(targets.bounds.get(index)), largestSums[index]);
        }
    }

    private Checks checksOf(WalkState state) {
        int configuration = state.configuration();
        Checks made = new Checks(state.net().transitions.length);
        for (int number : targets.localQuestions.get(configuration)) {
            switch (targets.question(number)) {
                case Question.InvariantHolds(int _, int index) ->
                    require(
                            made,
                            number,
                            targets.model
                                    .configurations()
                                    .get(configuration)
                                    .invariants()
                                    .get(index)
                                    .formula());
                case Question.NoKeepLoss keep ->
                    require(made, number, keep.loss().harmless());
                case Question.NothingToKeep keep -> require(made, number, keep.harmless());
                case Question.NoDeadlock _ -> made.deadlocks.add(number);
                case Question.NoLostEvent(RequiredEvent event) -> {
                    Delivery delivery = new Delivery(number, Ints.toArray(event.reactions()));
                    for (int driver : event.drivers()) {
                        Delivery[] more = Arrays.copyOf(made.byDriver[driver], made.byDriver[driver].length + 1);
                        more[more.length - 1] = delivery;
                        made.byDriver[driver] = more;
                    }
                }
                default -> {}
            }
        }
        for (WalkTargets.Sought bad : targets.badMarkings.get(configuration)) {
            made.states.add(new Check(bad.question(), signals.condition(bad.formula()), true));
        }
        for (WalkTargets.Sought goal : targets.sightings.get(configuration)) {
            made.sightings.add(
                    goal.formula() instanceof StateFormula.Fires fires
                            ? new Sighting(goal.question(), null, signals.transitions(fires))
                            : new Sighting(goal.question(), signals.condition(goal.formula()), new int[0]));
        }
        return made;
    }

    private void require(Checks made, int question, Formula formula) {
        made.states.add(new Check(question, signals.condition(formula), false));
    }
}
