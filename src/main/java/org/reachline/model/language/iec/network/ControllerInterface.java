package org.reachline.model.language.iec.network;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.st.Cell;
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

    /** The inputs are those of the top block, and the driven events those at which a connection ends. */
    ControllerInterface(Block top, Map<String, Variable> inputs, Set<Event> driven, BlockOptions options) {
        inputs.values().forEach(input -> dataIn.put(input.name(), input));
        top.outputs.forEach((key, output) -> dataOut.put(
                output.name(),
                top.kind == Block.Kind.SUBAPPLICATION ? top.sources.getOrDefault(key, output) : top.sent.get(key)));
        top.eventOutputs.values().forEach(event -> eventsOut.put(event, event.name));
        top.subtree().forEach(block -> add(block, driven));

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
    }

    private void add(Block block, Set<Event> driven) {
        for (Event event : block.eventInputs.values()) {
            boolean open = block.kind != Block.Kind.ADAPTER && !driven.contains(event);
            if (open && event.key().equals("INIT") && isOutsideComposites(block)) {
                atStart.add(event);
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

    private static boolean isOutsideComposites(Block block) {
        return block.parent == null
                || (block.parent.kind == Block.Kind.SUBAPPLICATION && isOutsideComposites(block.parent));
    }

    private void expose(Block block, String path) {
        String prefix = path.isEmpty() ? "" : path + ".";
        int own = block.pathOf("").length();
        block.eventOutputs.values().forEach(event -> eventsIn.put(event, prefix + event.name));
        block.eventInputs.values().forEach(event -> eventsOut.put(event, prefix + event.name));
        block.inputs.values().forEach(input -> dataOut.put(prefix + input.name().substring(own), input));
        block.outputs.forEach((key, output) -> {
            Variable received = output.like(Cell.Kind.INPUT);
            block.received.put(key, received);
            dataIn.put(prefix + output.name().substring(own), received);
        });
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
