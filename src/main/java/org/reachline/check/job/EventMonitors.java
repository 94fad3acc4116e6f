package org.reachline.check.job;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Invariant;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.Rules;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.language.text.RequiredEvent;

/**
 * Turns the loss of an event, which is a matter of one step, into a violated invariant, which every method can find.
 *
 * <p>Each event gets an instance with one token. The event takes that token, and a reaction in the same step puts it back. So the
 * place is empty only right after a loss, and a model that loses nothing keeps its graph. An instant step then refills the
 * place, so that the states after a loss are no copies of all others. No monitor disables a transition or takes time. Those
 * that are left out of a path therefore leave a path of the user's model.
 *
 * <p>If many events are lost in one moment, any subset of their places can be empty. So one step refills all monitors whose events have the
 * same senders. Monitors that <i>take turns</i> also cope with many senders: they share one more token, so each step is watched by any
 * one of them, and at most one is empty. That ties all senders together, which makes composing dear.
 */
final class EventMonitors {
    private static final String ALL = "(monitors)";

    private final Configuration net;
    private final List<Place> places;
    private final List<Transition> transitions;
    private final List<Instance> instances;
    private final List<Invariant> invariants = new ArrayList<>();

    private EventMonitors(Configuration net) {
        this.net = net;
        places = new ArrayList<>(net.places());
        transitions = new ArrayList<>(net.transitions());
        instances = new ArrayList<>(net.instances());
    }

    /**
     * Returns the model with a monitor for each of some events, which are listed by configuration. Places and transitions keep
     * their indexes. A configuration's invariants are just those of its events, in their order.
     */
    static Model addTo(Model model, List<List<RequiredEvent>> events, boolean takeTurns) {
        List<Configuration> nets = IntStream.range(0, events.size())
                .mapToObj(index -> new EventMonitors(model.configurations().get(index))
                        .watching(events.get(index), takeTurns, model.rules()))
                .toList();
        return new Model(nets, model.switches(), model.rules(), model.initial());
    }

    private Configuration watching(List<RequiredEvent> events, boolean takeTurns, Rules rules) {
        if (takeTurns) {
            addTakingTurns(events);
        } else {
            // Where transitions fire together, each subset of the refills would be a step.
            addSideBySide(events, rules.firing() == Rules.Firing.CONCURRENT ? _ -> List.of() : RequiredEvent::drivers);
        }
        return new Configuration(net.name(), places, transitions, invariants, instances, net.location());
    }

    private void addTakingTurns(List<RequiredEvent> events) {
        addInstance(ALL, net.location(), () -> {
            List<Integer> turn = List.of(places.size());
            places.add(new Place(ALL + ".turn", 1));
            events.forEach(event -> addMonitor(event, turn, List.of()));
        });
    }

    private void addSideBySide(List<RequiredEvent> events, Function<RequiredEvent, List<Integer>> groupOf) {
        Map<List<Integer>, List<TokenCondition>> losses = new LinkedHashMap<>();
        for (int index = 0; index < events.size(); index++) {
            losses.computeIfAbsent(groupOf.apply(events.get(index)), _ -> new ArrayList<>())
                    .add(new Transition.Test(places.size() + index, 1, false));
        }
        losses.values().removeIf(group -> group.size() == 1);
        Map<List<Integer>, List<List<Integer>>> resets = new HashMap<>();
        losses.forEach((group, tests) -> {
            String name = "(monitors " + resets.size() + ")";
            resets.put(group, List.of(List.of(transitions.size())));
            Transition reset = new Transition(
                    name + ".reset",
                    List.of(),
                    List.of(),
                    List.of(TokenCondition.join(false, tests)),
                    List.of(),
                    false,
                    false,
                    net.location());
            addInstance(name, net.location(), () -> transitions.add(reset));
        });
        for (RequiredEvent event : events) {
            addInstance(
                    nameOf(event),
                    event.location(),
                    () -> addMonitor(event, List.of(), resets.getOrDefault(groupOf.apply(event), List.of())));
        }
    }

    /** The instance has the places and transitions that some work adds. */
    private void addInstance(String name, Location at, Runnable members) {
        int firstPlace = places.size();
        int firstTransition = transitions.size();
        members.run();
        instances.add(new Instance(
                name,
                name,
                IntStream.range(firstPlace, places.size()).boxed().toList(),
                IntStream.range(firstTransition, transitions.size()).boxed().toList(),
                List.of(),
                at));
    }

    /** @param shared places whose tokens it takes and puts with its own */
    private void addMonitor(RequiredEvent event, List<Integer> shared, List<List<Integer>> refillTriggers) {
        String name = nameOf(event);
        int sent = transitions.size();
        Transition.Test intact = new Transition.Test(places.size(), 1, true);
        List<Integer> held =
                Stream.concat(shared.stream(), Stream.of(places.size())).toList();
        List<Transition.Take> take = held.stream()
                .map(own -> new Transition.Take(own, 1, 0, Transition.Take.INFINITY))
                .toList();
        List<Transition.Put> put =
                held.stream().map(own -> new Transition.Put(own, 1)).toList();
        Location at = event.location();
        places.add(new Place(name + ".intact", 1));
        transitions.add(
                new Transition(name + ".sent", take, List.of(), List.of(), List.of(event.drivers()), false, false, at));
        transitions.add(new Transition(
                name + ".received",
                List.of(),
                put,
                List.of(),
                List.of(List.of(sent), event.reactions()),
                true,
                false,
                at));
        transitions.add(new Transition(
                name + ".refill", List.of(), put, List.of(intact.negated()), refillTriggers, false, false, at));
        invariants.add(new Invariant(name, intact.formula(), at));
    }

    private static String nameOf(RequiredEvent event) {
        return "(monitor of " + event.input() + " at " + event.receiver() + ")";
    }
}
