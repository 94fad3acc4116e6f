package org.reachline.check.job;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Invariant;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.Transition;
import org.reachline.model.language.text.RequiredEvent;

/**
 * Turns the loss of an event, which is a matter of one step, into a violated invariant, which every method can find.
 *
 * <p>Each event gets an instance with one token. The event takes that token, and a reaction in the same step puts it back. So the
 * place is empty only right after a loss, and a model that loses nothing keeps its graph. An instant step then refills the
 * place, so that the states after a loss are no copies of all others. No monitor disables a transition or takes time. Those
 * that are left out of a path therefore leave a path of the user's model.
 */
final class EventMonitors {
    private EventMonitors() {}

    /**
     * Returns the model with a monitor for each of some events, which are listed by configuration. Places and transitions keep
     * their indexes. A configuration's invariants are just those of its events, in their order.
     */
    static Model addTo(Model model, List<List<RequiredEvent>> events) {
        List<Configuration> nets = IntStream.range(0, events.size())
                .mapToObj(index -> addTo(model.configurations().get(index), events.get(index)))
                .toList();
        return new Model(nets, model.switches(), model.rules(), model.initial());
    }

    private static Configuration addTo(Configuration net, List<RequiredEvent> events) {
        List<Place> places = new ArrayList<>(net.places());
        List<Transition> transitions = new ArrayList<>(net.transitions());
        List<Instance> instances = new ArrayList<>(net.instances());
        List<Invariant> invariants = new ArrayList<>();
        for (RequiredEvent event : events) {
            String name = "(monitor of " + event.input() + " at " + event.receiver() + ")";
            int place = places.size();
            int sent = transitions.size();
            Transition.Test intact = new Transition.Test(place, 1, true);
            List<Transition.Take> take = List.of(new Transition.Take(place, 1, 0, Transition.Take.INFINITY));
            List<Transition.Put> put = List.of(new Transition.Put(place, 1));
            Location at = event.location();
            places.add(new Place(name + ".intact", 1));
            transitions.add(new Transition(
                    name + ".sent", take, List.of(), List.of(), List.of(event.drivers()), false, false, at));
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
                    name + ".refill", List.of(), put, List.of(intact.negated()), List.of(), false, false, at));
            instances.add(new Instance(name, name, List.of(place), List.of(sent, sent + 1, sent + 2), List.of(), at));
            invariants.add(new Invariant(name, intact.formula(), at));
        }
        return new Configuration(net.name(), places, transitions, invariants, instances, net.location());
    }
}
