package org.reachline.model.language.iec.net;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.network.Ecc;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.run.Behaviour;
import org.reachline.model.language.iec.run.Case;
import org.reachline.model.language.iec.run.Cause;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;

/**
 * Writes a controller as a basic module, in which one step is one whole reaction. No arc joins its independent parts, so that
 * composition can {@link org.reachline.model.ControllerParts take them one by one}. Use once.
 */
public final class ControllerNet {
    private final Controller controller;
    private final Behaviour behaviour;
    private final LongFunction<Numeral> time;
    private final Set<String> mentioned;
    private final NetMembers net;

    /** Null if the controller is checked alone. Its environment may then send any event with any data, at any time. */
    private final @Nullable PlantPorts ports;

    private final CellPlaces places;
    private final DefaultChecks checks;
    private final Name unstarted;

    /** Marked once a reaction has ended in a fault. */
    private final Name stopped;

    /** The reactions that end in a fault, but for those to the start. */
    private final List<Name> stopping = new ArrayList<>();

    private final Map<Cause, Integer> parts;

    private final SetMultimap<Event, Name> senders = LinkedHashMultimap.create();

    /** The members of a module, and what stands before the first dot in their names. */
    public record Written(List<Member> members, Set<String> groups) {}

    /**
     * @param time writes milliseconds in the model's unit
     * @param mentioned the paths that the model's formulas may name
     */
    public ControllerNet(
            Controller controller,
            Behaviour behaviour,
            boolean hasPlant,
            LongFunction<Numeral> time,
            Set<String> mentioned) {
        this.controller = controller;
        this.behaviour = behaviour;
        this.time = time;
        this.mentioned = mentioned;
        net = new NetMembers(controller.location());
        ports = hasPlant ? new PlantPorts(net, controller.boundary()) : null;
        Map<Cell, Ecc> charts = new HashMap<>();
        controller
                .blocks()
                .forEach(block -> Optional.ofNullable(block.ecc).ifPresent(ecc -> charts.put(ecc.current(), ecc)));
        places = new CellPlaces(net, behaviour.values(), charts, namesOfCells(hasPlant));
        checks = new DefaultChecks(net);
        unstarted = net.place(net.auxiliary(), 1);
        stopped = net.place(net.auxiliary(), 0);
        parts = Behaviour.numbersOf(behaviour.parts());
    }

    /** A variable that never changes is shown only if a formula names it. An output that a plant reads goes by what was sent. */
    private Map<Cell, String> namesOfCells(boolean hasPlant) {
        Map<Cell, String> names = new HashMap<>();
        if (hasPlant) {
            controller
                    .boundary()
                    .dataOut
                    .forEach((path, variable) -> variable.cells().stream()
                            .filter(cell -> cell.kind == Cell.Kind.CONNECTION)
                            .forEach(cell -> names.put(
                                    cell,
                                    path + cell.name.substring(variable.name().length()))));
        }
        Set<String> sent = Set.copyOf(names.values());
        Set<Cell> observed = observed(controller, hasPlant, mentioned);
        behaviour.values().forEach((cell, held) -> {
            if (cell.kind == Cell.Kind.VARIABLE && (held.size() > 1 || observed.contains(cell))) {
                names.put(cell, cell.name + (net.has(cell.name) || sent.contains(cell.name) ? ".held" : ""));
            }
        });
        return names;
    }

    /** Returns the cells that matter whatever the reactions look at: states, timers, what a plant reads, and what formulas name. */
    public static Set<Cell> observed(Controller controller, boolean hasPlant, Set<String> mentioned) {
        Set<Cell> cells = new LinkedHashSet<>();
        for (Block block : controller.blocks()) {
            Optional.ofNullable(block.ecc).ifPresent(ecc -> cells.add(ecc.current()));
            Optional.ofNullable(block.timer)
                    .ifPresent(timer -> cells.add(timer.clocks().getFirst()));
            // A subapplication's variables are only wiring, and hold nothing.
            block.variables.values().stream()
                    .filter(variable -> block.kind != Block.Kind.SUBAPPLICATION && mentioned.contains(variable.name()))
                    .filter(variable -> !hasPlant || block.parent != null || !block.outputs.containsValue(variable))
                    .forEach(variable -> cells.addAll(variable.cells()));
        }
        controller.boundary().dataOut.forEach((path, variable) -> {
            if (hasPlant && (variable.type().isBool() || mentioned.contains(PlantPorts.portName(path)))) {
                variable.cells().stream().filter(cell -> !cell.isChosen()).forEach(cells::add);
            }
        });
        return cells;
    }

    public Written write() {
        Set<List<Object>> written = new HashSet<>();
        for (Case found : behaviour.cases()) {
            List<Event> sent = found.sent().stream().filter(this::isWatched).toList();
            Map<Cell, StValue> tested = new LinkedHashMap<>(found.reads());
            // At the start, each cell has its initial value.
            tested.keySet()
                    .removeIf(cell ->
                            cell.isChosen() ? conditionFor(cell).isEmpty() : found.cause() instanceof Cause.Start);
            boolean doesNothing = ports == null
                    && found.cause() instanceof Cause.Arrival
                    && found.writes().isEmpty()
                    && found.taken().isEmpty()
                    && sent.isEmpty()
                    && found.fault() == null;
            List<Object> effect = List.of(
                    found.cause(),
                    tested,
                    found.writes(),
                    Set.copyOf(found.expired()),
                    found.taken(),
                    sent,
                    Optional.ofNullable(found.fault()));
            if (!doesNothing && written.add(effect)) {
                add(found, tested, sent);
            }
        }
        places.finish();
        if (!stopping.isEmpty()) {
            var _ = net.transition(
                    net.auxiliary(), net.effect().take(net.ready, 1).put(stopped, 1), stopping, false);
        }
        if (ports != null) {
            ports.finish(places, checks);
        }
        boolean mayFail = ports == null && behaviour.cases().stream().anyMatch(found -> found.fault() != null);
        checks.finish(
                controller.blocks(),
                places,
                mayFail
                        ? List.of(net.transition(
                                net.telling("stays stopped"),
                                net.effect().take(stopped, 1).put(stopped, 1),
                                List.of(),
                                true))
                        : List.of());
        checks.warnOfIdleBlocks(controller, behaviour);
        controller.blocks().stream()
                .filter(block -> block.kind != Block.Kind.SUBAPPLICATION || block.parent == null)
                .flatMap(block ->
                        (block.kind == Block.Kind.ADAPTER ? block.eventInputs : block.eventOutputs).values().stream())
                .filter(this::isNamedStep)
                .forEach(event -> net.marker(net.name(event.path(), event.location), senders.get(event), false));
        return new Written(List.copyOf(net.all), net.groups());
    }

    private boolean isWatched(Event event) {
        return isNamedStep(event) || leaves(event);
    }

    /** Whether a formula may name the sending of an event that is no port. */
    private boolean isNamedStep(Event event) {
        return mentioned.contains(event.path()) && !(leaves(event) && event.block.parent == null);
    }

    private boolean leaves(Event event) {
        return ports != null && controller.boundary().eventsOut.containsKey(event);
    }

    private Optional<Name> conditionFor(Cell input) {
        return ports == null ? Optional.empty() : ports.conditionFor(input);
    }

    private void add(Case found, Map<Cell, StValue> tested, List<Event> sent) {
        Name name = net.telling(tell(found));
        NetMembers.Effect effect = net.effect();
        tested.forEach((cell, value) -> {
            if (cell.isChosen()) {
                effect.when(conditionFor(cell).orElseThrow(), value.equals(StValue.ONE));
            } else if (found.expired().contains(cell)) {
                effect.take(places.holding(cell, value).place(), 1, time.apply(CellPlaces.number(value)));
            } else if (found.writes().containsKey(cell)) {
                CellPlaces.Holding old = places.holding(cell, value);
                effect.take(old.place(), old.tokens()).when(places.atMost(old));
            } else {
                effect.when(places.is(cell, value));
            }
        });
        found.writes().forEach((cell, value) -> {
            if (found.cause() instanceof Cause.Start) {
                places.startOn(cell, value, name);
                return;
            }
            if (!tested.containsKey(cell)) {
                places.clearOn(cell, name);
            }
            if (value instanceof StValue.Earlier(Cell source)) {
                places.copyOn(source, cell, name);
            } else {
                effect.put(
                        places.holding(cell, value).place(),
                        places.holding(cell, value).tokens());
            }
        });
        addControl(found, sent.stream().filter(this::leaves).toList(), name, effect);
        var _ = net.transition(name, effect, List.of(), ports == null && found.cause() instanceof Cause.Arrival);
        checks.note(found, name);
        sent.forEach(event -> senders.put(event, name));
    }

    /** With a plant each reaction takes the one token of its part, so that {@code firing concurrent} cannot join two of these. */
    private void addControl(Case found, List<Event> leaving, Name name, NetMembers.Effect effect) {
        if (found.cause() instanceof Cause.Start) {
            Name next = found.fault() != null ? stopped : ports == null ? net.ready : ports.outbox(leaving, net.ready);
            effect.take(unstarted, 1).put(next, 1);
            return;
        }
        effect.when(net.ready, true);
        if (found.fault() != null) {
            stopping.add(name);
        }
        if (ports != null) {
            Name free = ports.freePlace(requireNonNull(parts.get(found.cause())));
            effect.take(free, 1).put(ports.outbox(leaving, free), 1);
            if (found.cause() instanceof Cause.Arrival(Event event)) {
                effect.take(ports.waitingPlace(event), 1);
            }
        }
    }

    private String tell(Case found) {
        String cause = switch (found.cause()) {
            case Cause.Start _ -> "start";
            case Cause.Arrival(Event event) ->
                requireNonNull(controller.boundary().eventsIn.get(event));
            case Cause.Expiry _ ->
                found.expired().stream().map(timer -> timer.name).collect(joining(" and "))
                        + (found.expired().size() == 1 ? " expires" : " expire");
        };
        String inputs = found.reads().entrySet().stream()
                .filter(read -> read.getKey().isChosen() && read.getValue() instanceof StValue.Known)
                .map(read -> read.getKey().name + "=" + read.getKey().type.spell(read.getValue()))
                .collect(joining(", "));
        String story =
                found.story().startsWith(cause + " ") ? found.story().substring(cause.length() + 1) : found.story();
        return cause + (inputs.isEmpty() ? "" : " (" + inputs + ")") + (story.isEmpty() ? "" : ": " + story);
    }
}
