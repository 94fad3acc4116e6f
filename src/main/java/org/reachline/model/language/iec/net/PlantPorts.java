package org.reachline.model.language.iec.net;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.reachline.model.language.iec.network.ControllerInterface;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.RuntimeFault;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;

/**
 * The ports of an imported controller. A guard reads the marking before its step, so each event takes a step of its own, in no
 * time: one that arrives waits in a place, and those that a reaction sends leave after it, in order. Both sides thus see the data
 * that goes with an event. Not thread-safe.
 */
final class PlantPorts {
    /** More arrivals of one event that wait together are a fault. */
    private static final int MOST_WAITING = 4;

    private final NetMembers net;
    private final ControllerInterface boundary;
    private final Map<Event, Name> eventInputs = new LinkedHashMap<>();
    private final Map<Event, Name> waiting = new LinkedHashMap<>();

    /** By the names of their cells, which a repetition shares. */
    private final Map<String, Name> conditionInputs = new HashMap<>();

    /** The place that is marked while just these events have yet to leave, before a token goes back to some place. */
    private final Map<Map.Entry<List<Event>, Name>, Name> outboxes = new HashMap<>();

    /** For each independent part of the controller, the place that is marked while it has nothing to send. */
    private final Map<Integer, Name> free = new TreeMap<>();

    private final SetMultimap<Event, Name> senders = LinkedHashMultimap.create();

    /** Declares the inputs, so that they have the first choice of names. */
    PlantPorts(NetMembers net, ControllerInterface boundary) {
        this.net = net;
        this.boundary = boundary;
        boundary.eventsIn.forEach((event, path) -> {
            eventInputs.put(event, input(net.name(portName(path), event.location), Member.Signal.EVENT));
            waiting.put(event, net.place(net.auxiliary(), 0));
        });
        boundary.dataIn.forEach((path, variable) -> variable.cells().stream()
                .filter(cell -> cell.type.isBool() && cell.range == null)
                .forEach(cell -> conditionInputs.put(
                        cell.name,
                        input(
                                net.name(
                                        portName(path)
                                                + cell.name.substring(
                                                        variable.name().length()),
                                        cell.location),
                                Member.Signal.CONDITION))));
    }

    private Name input(Name name, Member.Signal signal) {
        net.all.add(new Member.Input(name, signal, false));
        return name;
    }

    /** A connection can name no path. */
    static String portName(String path) {
        return path.replace('.', '_');
    }

    /** Returns the port that gives an input its value, if the plant does. */
    Optional<Name> conditionFor(Cell input) {
        return Optional.ofNullable(conditionInputs.get(input.name));
    }

    Name waitingPlace(Event event) {
        return requireNonNull(waiting.get(event));
    }

    Name freePlace(int part) {
        return free.computeIfAbsent(part, _ -> net.place(net.auxiliary(), 1));
    }

    /** Returns the place for a token that goes on to another once some events have left. */
    Name outbox(List<Event> events, Name last) {
        Name next = last;
        for (int first = events.size() - 1; first >= 0; first--) {
            Name after = next;
            next = outboxes.computeIfAbsent(Map.entry(events.subList(first, events.size()), last), key -> {
                List<Event> left = key.getKey();
                Name place = net.place(net.auxiliary(), 0);
                Name name = net.telling("output " + portName(requireNonNull(boundary.eventsOut.get(left.getFirst()))));
                senders.put(
                        left.getFirst(),
                        net.transition(name, net.effect().take(place, 1).put(after, 1), List.of(), false));
                return place;
            });
        }
        return next;
    }

    /** Adds the outputs, and the transitions that take events in. */
    void finish(CellPlaces places, DefaultChecks checks) {
        List<Member.Condition> idle = new ArrayList<>(List.of(net.test(net.ready, 1, true)));
        free.values().forEach(place -> idle.add(net.test(place, 1, true)));
        eventInputs.forEach((event, input) -> {
            Name place = waitingPlace(event);
            idle.add(net.test(place, 1, false));
            var _ = net.transition(
                    net.telling("input " + input.text()),
                    net.effect().put(place, 1).when(List.of(net.test(place, MOST_WAITING, false))),
                    List.of(input),
                    false);
            Name overflowing = net.transition(
                    net.telling("input %s comes while it waits %s times".formatted(input.text(), MOST_WAITING)),
                    net.effect()
                            .when(checks.placeOf(RuntimeFault.Kind.QUEUE_OVERFLOW), false)
                            .when(List.of(net.test(place, MOST_WAITING, true))),
                    List.of(input),
                    false);
            checks.failOn(RuntimeFault.Kind.QUEUE_OVERFLOW, overflowing);
        });
        Map<String, Member.Condition> conditions = new LinkedHashMap<>();
        boundary.dataOut.forEach((path, variable) -> variable.cells().stream()
                .filter(cell ->
                        places.holds(cell) && places.valuesOf(cell).stream().allMatch(StValue.Known.class::isInstance))
                .forEach(cell -> {
                    String name = portName(path)
                            + (variable.firstIndex() == null
                                    ? ""
                                    : cell.name.substring(variable.name().length()));
                    if (cell.type.isBool()) {
                        conditions.put(
                                name,
                                net.test(places.holding(cell, cell.initial).place(), 1, true));
                    } else {
                        places.valuesOf(cell)
                                .forEach(value -> conditions.put(
                                        name + "[" + CellPlaces.number(value) + "]",
                                        new Member.Junction(true, places.is(cell, value))));
                    }
                }));
        conditions.putIfAbsent("idle", new Member.Junction(true, idle));
        boundary.eventsOut.forEach((event, path) -> net.eventOutput(
                portName(path) + (conditions.containsKey(portName(path)) ? "_" : ""),
                senders.get(event),
                event.location));
        conditions.forEach(
                (name, value) -> net.all.add(new Member.ConditionOutput(new Name(name, net.location), value)));
    }
}
