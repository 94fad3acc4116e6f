package org.reachline.model.language.iec.network;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.iec.st.Variable;

/**
 * What passes between a controller and its environment: the top block's interface, its adapters, and its I/O blocks. Each has the
 * path under which the environment knows it. It is not changed once it is made.
 */
public final class ControllerInterface {
    /** They are queued once, in this order, before anything else happens. */
    public final List<Event> atStart = new ArrayList<>();

    /** They may come whenever the queue is empty. */
    public final Map<Event, String> eventsIn = new LinkedHashMap<>();

    public final Map<Event, String> eventsOut = new LinkedHashMap<>();

    /** Their cells are of the kind {@link Cell.Kind#INPUT}. */
    public final Map<String, Variable> dataIn = new LinkedHashMap<>();

    public final Map<String, Variable> dataOut = new LinkedHashMap<>();

    /** The inputs INIT outside composites that no connection and nothing from outside sends. */
    public final Set<Event> neverSent = new LinkedHashSet<>();

    /**
     * Chooses whether the process outputs that {@link #atStart} initializes itself are written then. The file does not say when
     * their INIT comes, so that may also be just before their first request.
     */
    public final Cell writesAtStart;

    /**
     * The inputs are those of the top block, and the driven events those at which a connection ends. Without a resource, the
     * controller is a part of some system, which is taken to initialize it.
     */
    ControllerInterface(
            Block top, Map<String, Variable> inputs, Set<Event> driven, boolean hasResource, BlockOptions options) {
        writesAtStart = new Cell("written on INIT", Cell.Kind.INPUT, DataType.BOOL, top.instance.location());
        inputs.values().forEach(input -> dataIn.put(input.name(), input));
        top.outputs.forEach((key, output) -> dataOut.put(
                output.name(),
                top.kind == Block.Kind.SUBAPPLICATION ? top.sources.getOrDefault(key, output) : top.sent.get(key)));
        top.eventOutputs.values().forEach(event -> eventsOut.put(event, event.name));
        top.subtree().forEach(block -> add(block, driven, hasResource));

        List<Event> triggers = named(top, options.values(BlockOptions.Kind.TRIGGER));
        if (!triggers.isEmpty()) {
            atStart.removeIf(event -> event.block.kind != Block.Kind.RESTART);
            atStart.addAll(triggers);
            eventsIn.clear();
        }
        for (Event event : named(top, options.values(BlockOptions.Kind.ANYTIME))) {
            atStart.remove(event);
            eventsIn.put(event, event.path());
        }
        neverSent.removeIf(event -> triggers.contains(event) || eventsIn.containsKey(event));
    }

    private void add(Block block, Set<Event> driven, boolean hasResource) {
        for (Event event : block.eventInputs.values()) {
            boolean open = block.kind != Block.Kind.ADAPTER && !driven.contains(event);
            if (open && event.key().equals("INIT")) {
                if (!hasResource && isOutermostInit(block)) {
                    atStart.add(event);
                } else if (enclosing(block).allMatch(outer -> outer.kind == Block.Kind.SUBAPPLICATION)) {
                    neverSent.add(event);
                }
            } else if (block.parent == null || (open && event.key().equals("NDT"))) {
                eventsIn.put(event, event.path());
            }
        }
        if (block.kind == Block.Kind.RESTART) {
            Stream.ofNullable(block.eventOutputs.get("COLD")).forEach(atStart::add);
        } else if (block.kind == Block.Kind.IO) {
            expose(block, block.path);
            block.eventOutputs.values().stream()
                    .filter(ControllerInterface::isAnswer)
                    .forEach(eventsIn::remove);
            eventsOut.remove(block.eventInputs.get("INIT"));
            Stream.ofNullable(block.outputs.get("QO")).forEach(answer -> dataIn.remove(answer.name()));
        } else if (block.kind == Block.Kind.ADAPTER && block.parent != null && block.parent.parent == null) {
            // The top block may pass its adapter on to a block within.
            Block end = block.peer == null ? block : block.peer;
            end.peer = null;
            expose(end, block.path);
        }
    }

    /** Whether an I/O block sends it only in answer to INIT or REQ. */
    private static boolean isAnswer(Event event) {
        return event.key().equals("INITO") || (event.key().equals("CNF") && event.block.eventInputs.containsKey("REQ"));
    }

    /** The system around reaches no INIT within a composite, or within a subapplication that has its own. */
    private static boolean isOutermostInit(Block block) {
        return enclosing(block)
                .allMatch(outer -> outer.kind == Block.Kind.SUBAPPLICATION && !outer.eventInputs.containsKey("INIT"));
    }

    private static Stream<Block> enclosing(Block block) {
        return Stream.ofNullable(block.parent).flatMap(parent -> Stream.concat(Stream.of(parent), enclosing(parent)));
    }

    private void expose(Block block, String path) {
        String prefix = path.isEmpty() ? "" : path + ".";
        int own = block.pathOf("").length();
        block.eventOutputs.values().forEach(event -> eventsIn.put(event, prefix + event.name));
        block.eventInputs.values().forEach(event -> eventsOut.put(event, prefix + event.name));
        for (Event event : block.eventInputs.values()) {
            event.with.stream()
                    .filter(key -> block.kind != Block.Kind.IO
                            || !(key.equals("QI") || event.key().equals("INIT")))
                    .forEach(key -> block.written.computeIfAbsent(
                            key, _ -> writtenCopy(block, requireNonNull(block.inputs.get(key)))));
        }
        block.inputs.forEach((key, input) ->
                dataOut.put(prefix + input.name().substring(own), block.written.getOrDefault(key, input)));
        block.outputs.forEach((key, output) -> {
            Variable received = output.like(Cell.Kind.INPUT);
            block.received.put(key, received);
            dataIn.put(prefix + output.name().substring(own), received);
        });
    }

    /** The process starts with zeros, whatever parameter a block has. */
    private static Variable writtenCopy(Block block, Variable input) {
        Variable copy = Variable.of(
                input.name() + ".written", Cell.Kind.VARIABLE, input.type(), input.bounds(), input.location());
        Streams.forEachPair(input.cells().stream(), copy.cells().stream(), (cell, other) -> {
            other.range = cell.range;
            other.initial = block.kind == Block.Kind.IO ? StValue.ZERO : cell.initial;
        });
        return copy;
    }

    private static List<Event> named(Block top, List<String> paths) {
        List<Event> all = top.subtree()
                .flatMap(block -> block.eventInputs.values().stream())
                .toList();
        return paths.stream()
                .map(path -> all.stream()
                        .filter(event -> event.path().equalsIgnoreCase(path))
                        .findFirst()
                        .orElseThrow(() -> top.definition.error("there is no event input '" + path + "'"
                                + Spelling.suggestion(
                                        path, all.stream().map(Event::path).toList()))))
                .toList();
    }
}
