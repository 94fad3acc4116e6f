package org.reachline.model.language.iec.run;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.ControllerInterface;
import org.reachline.model.language.iec.network.Ecc;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.network.IoService;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.CellStore;
import org.reachline.model.language.iec.st.RuntimeFault;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.iec.st.Variable;

/**
 * One run of a resource until its queue is empty, as in 4diac FORTE 3. Events are delivered first in, first out, and each runs one
 * block to its end. Its methods may throw {@link RuntimeFault}. Use once.
 */
public final class Reaction {
    /** FORTE drops further events. */
    private static final int LONGEST_QUEUE = 256;

    final Set<Ecc.EccTransition> taken = new LinkedHashSet<>();

    /** The events that blocks have sent, and those that have left the controller, in order. */
    final List<Event> sent = new ArrayList<>();

    final Story story = new Story();

    final TimerService timers;

    private final CellStore store;
    private final ControllerInterface boundary;
    private final Consumer<Event> deliveries;
    private final Queue<Event> queue = new ArrayDeque<>();
    private final Multiset<Cell> chosen = HashMultiset.create();

    /** The listener is told of each event that is taken from the queue. */
    public Reaction(CellStore store, ControllerInterface boundary, Consumer<Event> deliveries) {
        this.store = store;
        this.boundary = boundary;
        this.deliveries = deliveries;
        timers = new TimerService(store, story);
    }

    /** Queues an event from outside. */
    public void receive(Event event) {
        enqueue(event.isInput && event.block.kind == Block.Kind.SUBAPPLICATION ? event.destinations : List.of(event));
    }

    /** Queues the answers to a timer, one of whose clocks expires. */
    public void expire(Block timer, Cell clock) {
        timers.expire(timer, clock);
        timer.eventOutputs.values().forEach(this::send);
    }

    public void finish() {
        while (!queue.isEmpty()) {
            deliverNext();
        }
    }

    /** Makes further deliveries that are no part of what the reaction has done. */
    void afterFault(Runnable trial) {
        Set<Ecc.EccTransition> reallyTaken = Set.copyOf(taken);
        Set<Block> reallyCancelled = Set.copyOf(timers.cancelled);
        story.end();
        trial.run();
        taken.retainAll(reallyTaken);
        timers.cancelled.retainAll(reallyCancelled);
    }

    int waiting() {
        return queue.size();
    }

    void deliverNext() {
        Event event = queue.remove();
        deliveries.accept(event);
        try {
            store.spend(event.location);
            deliver(event);
        } catch (RuntimeFault fault) {
            story.add(() -> "at " + event.path());
            throw fault;
        }
    }

    private void enqueue(List<Event> events) {
        queue.addAll(events);
        if (queue.size() > LONGEST_QUEUE) {
            throw new RuntimeFault(
                    RuntimeFault.Kind.QUEUE_OVERFLOW,
                    "more than %s events wait, the last for %s"
                            .formatted(LONGEST_QUEUE, events.getLast().path()),
                    events.getLast().location);
        }
    }

    private void deliver(Event event) {
        Block block = event.block;
        if (!block.isMapped) {
            return;
        }
        sample(event);
        switch (block.kind) {
            case BASIC, SIMPLE -> react(block, event);
            case COMPOSITE -> {
                if (event.isInput) {
                    enqueue(event.destinations);
                } else {
                    send(event);
                }
            }
            case SUBAPPLICATION, RESTART -> send(event);
            case TIMER -> timers.control(block, event);
            case ADAPTER -> {
                if (event.isInput) {
                    passToPeer(event);
                } else {
                    receiveData(event);
                    if (requireNonNull(block.parent).hasAlgorithms()) {
                        react(block.parent, event);
                    } else {
                        send(event);
                    }
                }
            }
            case IO -> serve(block, event);
        }
    }

    /** A receiver sees the value that is on a connection at the delivery, and not at the sending. */
    private void sample(Event event) {
        for (String key : event.with) {
            Variable source = event.block.sources.get(key);
            if (source != null) {
                store.copy(source, requireNonNull(event.block.variables.get(key)));
            }
        }
    }

    private void send(Event event) {
        for (String key : event.with) {
            Variable connection = event.block.sent.get(key);
            if (connection != null) {
                store.copy(requireNonNull(event.block.outputs.get(key)), connection);
            }
        }
        note(event);
        enqueue(event.destinations);
    }

    private void note(Event event) {
        sent.add(event);
        String outside = boundary.eventsOut.get(event);
        if (outside != null) {
            story.add(() -> "sends " + outside);
        }
    }

    private void react(Block block, Event event) {
        Ecc ecc = block.ecc;
        if (ecc == null) {
            act(block.actions.getOrDefault(event, List.of()));
            return;
        }
        int state = (int) store.number(store.get(ecc.current()), "a state", event.location);
        store.writes.put(event.occurs, StValue.ONE);
        for (boolean first = true; ; first = false) {
            Ecc.EccState source = ecc.states().get(state);
            Ecc.EccTransition next = source.exits().stream()
                    .filter(exit -> exit.condition.holds(store))
                    .findFirst()
                    .orElse(null);
            store.writes.remove(event.occurs);
            if (next == null) {
                if (first) {
                    story.add(() -> (block.parent == null ? "" : event.path() + " ") + "ignored in " + source.name());
                }
                return;
            }
            state = next.target;
            Ecc.EccState target = ecc.states().get(state);
            store.spend(next.location);
            store.set(ecc.current(), new StValue.Known(state));
            taken.add(next);
            story.move(block, first ? event : null, source.name(), target.name());
            act(target.actions());
        }
    }

    private void act(List<Ecc.Action> actions) {
        for (Ecc.Action action : actions) {
            action.algorithm().accept(store);
            Event output = action.output();
            if (output != null && output.isInput) {
                passToPeer(output);
            } else if (output != null) {
                send(output);
            }
        }
    }

    /** The data goes over at once, and the event is then queued. */
    private void passToPeer(Event event) {
        write(event.block, event.with);
        note(event);
        Block peer = event.block.peer;
        Event arriving = peer == null ? null : peer.eventOutputs.get(event.key());
        if (peer == null || arriving == null) {
            return;
        }
        for (String key : event.with) {
            Variable source = event.block.inputs.get(key);
            Variable target = peer.outputs.get(key);
            if (source != null && target != null) {
                store.copy(source, target);
            }
        }
        if (requireNonNull(peer.parent).hasAlgorithms()) {
            enqueue(List.of(arriving));
        } else {
            send(arriving);
        }
    }

    /** An I/O block answers INIT and REQ at once. It passes nothing on while it does not serve, and then answers with QO FALSE. */
    private void serve(Block block, Event event) {
        IoService service = requireNonNull(block.service);
        boolean isInit = event.isInput && event.key().equals("INIT");
        boolean serves = (isInit || isSet(service.initialized, event))
                && ((!event.isInput && service.initialized.isPresent()) || isSet(service.qualifier, event));
        if (isInit) {
            store.set(service.initialized.orElseThrow(), StValue.of(serves));
            if (serves && service.writesOnInit) {
                writeOnInit(event);
            }
        } else if (!serves) {
            story.add(() -> event.path() + " ignored without an INIT, or with QI FALSE");
        } else if (event.isInput) {
            write(block, event.with);
        }
        if (event.isInput && (serves || isInit)) {
            note(event);
        }
        Event output = event.isInput
                ? block.eventOutputs.get(Map.of("INIT", "INITO", "REQ", "CNF").getOrDefault(event.key(), ""))
                : serves ? event : null;
        if (output != null) {
            if (serves) {
                receiveData(output);
            }
            Stream.ofNullable(block.outputs.get("QO"))
                    .flatMap(answer -> answer.cells().stream())
                    .forEach(cell -> store.put(cell, StValue.of(serves), event.location));
            send(output);
        }
    }

    private boolean isSet(Optional<Cell> flag, Event event) {
        return flag.isEmpty()
                || store.number(store.get(flag.get()), "the service of an I/O block", event.location) != 0;
    }

    private void writeOnInit(Event event) {
        Block block = event.block;
        boolean changesNothing = block.written.keySet().stream()
                .flatMap(key -> requireNonNull(block.inputs.get(key)).cells().stream())
                .allMatch(cell -> cell.initial.equals(StValue.ZERO));
        if (!boundary.atStart.contains(event) || changesNothing || isSet(Optional.of(boundary.writesAtStart), event)) {
            write(block, block.written.keySet());
        }
    }

    /** Hands the values of some inputs to the environment. */
    private void write(Block block, Collection<String> keys) {
        for (String key : keys) {
            Variable outside = block.written.get(key);
            if (outside != null) {
                store.copy(requireNonNull(block.inputs.get(key)), outside);
            }
        }
    }

    private void receiveData(Event event) {
        Block block = event.block;
        for (String key : event.with) {
            Variable source = block.received.get(key);
            if (source != null && (block.kind != Block.Kind.IO || !key.equals("QO"))) {
                Streams.forEachPair(
                        source.cells().stream(),
                        requireNonNull(block.outputs.get(key)).cells().stream(),
                        (input, cell) ->
                                store.put(cell, store.get(input.repetition(chosen.add(input, 1))), event.location));
            }
        }
    }
}
