package org.reachline.check.comparison;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.language.ParsedModel;
import org.reachline.platform.memory.JobBudget;
import org.reachline.property.WaitCarrying;

/**
 * A variant of a model that tells whether any wait of one {@code leads to} gets its response. Immutable.
 *
 * <p>Each configuration gets one more instance, which hinders no step. It may mark the beginning of any one wait, and just the switches
 * that carry a wait over keep that mark. So a formula of CTL can follow the wait, which it otherwise could not do from a step or across a switch.
 */
final class WaitObserver {
    private static final String NAME = "wait observer";
    /** The tokens of the mark if the step that began the wait was also its response. It otherwise has one. */
    private static final int ANSWERED_AT_ONCE = 2;

    private final Model original;
    private final Claim.LeadsTo claim;
    private final StateFormula response;
    private final StateFormula excuse;

    /** Takes the property of any of the configurations that have it. */
    WaitObserver(Model model, Property property) {
        original = model;
        claim = (Claim.LeadsTo) property.claim();
        response = property.excused() == null
                ? claim.response()
                : property.excused().response();
        excuse = excuseOf(model, property);
    }

    /** Returns the states in which {@code unless} ends a wait. There are none without it. */
    static StateFormula excuseOf(Model model, Property property) {
        return property.excused() == null
                ? StateFormula.in(model.configurations().size(), _ -> false)
                : property.excused().excuse();
    }

    /** Returns the variant, which asks nothing of itself. */
    ParsedModel model() {
        return FurtherChecks.askingNothing(
                original,
                IntStream.range(0, original.configurations().size())
                        .mapToObj(this::observed)
                        .toList(),
                original.switches().stream()
                        .map(change -> carries(change) ? keepingMark(change) : change)
                        .toList());
    }

    private boolean carries(Switch change) {
        return !claim.scope().isLocal() || WaitCarrying.carries(original, change, claim);
    }

    private int markIn(int configuration) {
        return original.configurations().get(configuration).places().size();
    }

    /** The observer's transitions compete for the token of a second place, so that a step fires any one of them. */
    private int choiceIn(int configuration) {
        return markIn(configuration) + 1;
    }

    private Switch keepingMark(Switch change) {
        List<Switch.KeptPlace> kept = new ArrayList<>(change.kept());
        kept.add(new Switch.KeptPlace(markIn(change.source()), markIn(change.target()), true));
        kept.add(new Switch.KeptPlace(choiceIn(change.source()), choiceIn(change.target()), true));
        return new Switch(
                change.name(),
                change.source(),
                change.target(),
                change.guard(),
                kept,
                false,
                change.urgent(),
                false,
                change.location());
    }

    private Configuration observed(int index) {
        Configuration net = original.configurations().get(index);
        JobBudget.spend(net.places().size() + net.transitions().size());
        List<Place> places = new ArrayList<>(net.places());
        places.addAll(List.of(new Place(NAME + ".mark", 0), new Place(NAME + ".choice", 1)));
        List<Transition> transitions = new ArrayList<>(net.transitions());
        if (claim.trigger() instanceof StateFormula.Fires steps) {
            List<Integer> triggers = steps.transitions().get(index);
            transitions.add(marking(index, 0, List.of(triggers)));
            transitions.add(marking(index, 1, List.of(triggers)));
            if (response instanceof StateFormula.Fires(List<List<Integer>> responses)) {
                boolean isCycle = Set.copyOf(responses.get(index)).equals(Set.copyOf(triggers));
                transitions.add(marking(
                        index, ANSWERED_AT_ONCE, List.of(triggers, isCycle ? List.of() : responses.get(index))));
            }
        } else {
            transitions.add(marking(index, 1, List.of()));
        }
        List<Instance> instances = new ArrayList<>(net.instances());
        instances.add(new Instance(
                NAME,
                NAME,
                List.of(markIn(index), choiceIn(index)),
                IntStream.range(net.transitions().size(), transitions.size())
                        .boxed()
                        .toList(),
                List.of(),
                net.location()));
        return new Configuration(net.name(), places, transitions, List.of(), instances, net.location());
    }

    /** Returns a transition that puts tokens on the empty mark. It needs all its triggers, and without any it may fire at any time. */
    private Transition marking(int configuration, int tokens, List<List<Integer>> triggers) {
        List<Transition.Put> puts = new ArrayList<>(List.of(new Transition.Put(choiceIn(configuration), 1)));
        if (tokens > 0) {
            puts.add(new Transition.Put(markIn(configuration), tokens));
        }
        return new Transition(
                NAME + ".mark_" + tokens,
                List.of(new Transition.Take(choiceIn(configuration), 1, 0, Transition.Take.INFINITY)),
                puts,
                List.of(new Transition.Test(markIn(configuration), 1, false)),
                triggers,
                triggers.size() > 1,
                triggers.isEmpty(),
                original.configurations().get(configuration).location());
    }

    /** Returns the property of the variant that holds if no wait gets its response that begins where this one is judged. */
    Property neverAnswered(Property site) {
        ClaimScope scope = site.claim().scope();
        StateFormula begun = marked(1);
        StateFormula waiting = StateFormula.and(List.of(begun, StateFormula.not(excuse)));
        StateFormula answered = StateFormula.or(List.of(
                marked(ANSWERED_AT_ONCE),
                StateFormula.and(List.of(response instanceof StateFormula.Fires ? waiting : begun, response))));
        List<StateFormula> beginning = new ArrayList<>(List.of(
                begun,
                StateFormula.in(original.configurations().size(), scope::judges),
                new StateFormula.ExistsUntil(waiting, answered)));
        if (!(claim.trigger() instanceof StateFormula.Fires)) {
            beginning.add(claim.trigger());
        }
        StateFormula never =
                StateFormula.not(new StateFormula.ExistsUntil(StateFormula.not(begun), StateFormula.and(beginning)));
        // A local formula sees no switch.
        return original.switches().stream().anyMatch(this::carries)
                ? new Property(
                        site.name(),
                        new Claim.Holds(never, new ClaimScope(List.of(), scope.fairness()).bearingOn(never)),
                        site.location())
                : site.withClaim(new Claim.Holds(never, scope.bearingOn(never)));
    }

    private StateFormula marked(int tokens) {
        return new StateFormula.Marking(
                IntStream.range(0, original.configurations().size())
                        .mapToObj(index -> new Transition.Test(markIn(index), tokens, true).formula())
                        .toList());
    }
}
