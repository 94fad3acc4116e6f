package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Configuration;
import org.reachline.model.Fairness;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.language.ParsedModel;
import org.reachline.platform.memory.JobBudget;

/**
 * A variant of a model that tells whether the wait of a local {@code leads to} can meet some open switches. Immutable.
 *
 * <p>Each of those switches gets an optional twin with the same guard, which keeps the whole marking and leads to a <i>sink</i>: a copy of
 * its source in which nothing can fire. The twin carries a wait over, and no response comes in the sink. So a property that holds in the model
 * fails in the variant exactly if the switch is open in a state in which it waits. The model's own states and steps stay as they are.
 */
final class WaitProbe {
    private final Model original;

    /** The index of each switch's sink, by the switch's name. */
    private final Map<String, Integer> sinks = new HashMap<>();

    /** For each configuration of the variant, the one whose places it has. */
    private final List<Integer> sources = new ArrayList<>();

    private final List<Configuration> nets = new ArrayList<>();
    private final List<Switch> switches;

    WaitProbe(Model model, List<Switch> watched) {
        original = model;
        switches = new ArrayList<>(model.switches());
        for (Configuration net : model.configurations()) {
            sources.add(nets.size());
            nets.add(net.withInvariants(List.of()));
        }
        for (Switch change : watched) {
            if (sinks.putIfAbsent(change.name(), nets.size()) == null) {
                addSink(change);
            }
        }
    }

    private void addSink(Switch change) {
        Configuration source = nets.get(change.source());
        String name = "at " + change.name();
        JobBudget.spend(source.places().size() + source.transitions().size());
        List<Switch.KeptPlace> all = IntStream.range(0, source.places().size())
                .mapToObj(place -> new Switch.KeptPlace(place, place, false))
                .toList();
        switches.add(new Switch(
                name, change.source(), nets.size(), change.guard(), all, false, false, false, change.location()));
        sources.add(change.source());
        // A kept instance must have the same transitions on both sides of a switch, so they stay.
        List<Transition> barred = source.transitions().stream()
                .map(one -> new Transition(
                        one.name(),
                        one.takes(),
                        one.puts(),
                        List.of(Transition.Test.NEVER),
                        one.triggers(),
                        one.needsAllTriggers(),
                        one.anytime(),
                        one.location()))
                .toList();
        nets.add(new Configuration(name, source.places(), barred, List.of(), source.instances(), change.location()));
    }

    /** Returns the variant, which asks nothing of itself. */
    ParsedModel model() {
        return FurtherChecks.askingNothing(original, nets, switches);
    }

    /** Returns the claim about the variant that fails if a wait of a claim about the model can meet one of some watched switches. */
    Claim neverMeets(Claim.LeadsTo claim, List<Switch> some) {
        List<ClaimScope.Presence> presence = new ArrayList<>(claim.scope().presence());
        presence.addAll(Collections.nCopies(sinks.size(), ClaimScope.Presence.ABSENT));
        some.forEach(change -> presence.set(requireNonNull(sinks.get(change.name())), ClaimScope.Presence.SHARED));
        Fairness fairness = claim.scope()
                .fairness()
                .select(IntStream.range(0, nets.size())
                        .mapToObj(index -> isOriginal(index) ? index : Fairness.NOWHERE)
                        .toList());
        return new Claim.LeadsTo(
                falseInSinks(claim.trigger()),
                falseInSinks(claim.response()),
                Claim.LeadsTo.NO_LEAST,
                Claim.LeadsTo.NO_LIMIT,
                new ClaimScope(presence, fairness));
    }

    private StateFormula falseInSinks(StateFormula side) {
        StateFormula everywhere = side.select(sources);
        if (everywhere instanceof StateFormula.FiresUnless either) {
            return new StateFormula.FiresUnless(either.steps().onlyIn(this::isOriginal), (StateFormula.Marking)
                    falseInSinks(((StateFormula.FiresUnless) side).excuse()));
        }
        return everywhere instanceof StateFormula.Fires steps
                ? steps.onlyIn(this::isOriginal)
                : StateFormula.and(List.of(StateFormula.in(nets.size(), this::isOriginal), everywhere));
    }

    private boolean isOriginal(int configuration) {
        return configuration < original.configurations().size();
    }
}
