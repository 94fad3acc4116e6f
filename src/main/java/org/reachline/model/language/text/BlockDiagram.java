package org.reachline.model.language.text;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.Diagram;
import org.reachline.model.ReactionNames;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Reference;

/** Draws one module or configuration as its text has it: ports, places and transitions, or instances and connections. Use once. */
final class BlockDiagram {
    private final MemberBlock block;
    private final Namespace<MemberBlock> modules;
    private final MemberText text;
    private final List<Diagram.Node> nodes = new ArrayList<>();
    private final List<Diagram.Arrow> arcs = new ArrayList<>();

    /** All signals of one kind between two nodes share an arrow, with a line for each. */
    private final SetMultimap<Link, String> signals = LinkedHashMultimap.create();

    private record Link(String from, String to, Diagram.Flow flow) {}

    BlockDiagram(MemberBlock block, Namespace<MemberBlock> modules, @Nullable ClockUnit unit) {
        this.block = block;
        this.modules = modules;
        text = new MemberText(List.copyOf(block.parameters.values()), block.constants, Map.of(), Reference::text, unit);
    }

    Diagram draw() {
        for (Member.Input input : block.inputs.values()) {
            add(
                    input.name(),
                    Diagram.Shape.PORT,
                    List.of(input.name().text() + (input.required() ? " (required)" : "")));
        }
        if (block.places.names().contains(ReactionNames.READY)) {
            return ofController();
        }
        for (Member.Place place : block.places.values()) {
            nodes.add(Diagram.place(place.name().text(), place.name().text(), text.number(place.tokens())));
        }
        for (Member.Instance instance : block.instances.values()) {
            add(
                    instance.name(),
                    Diagram.Shape.INSTANCE,
                    List.of(instance.name().text(), text.of(instance).getValue().strip()));
        }
        block.transitions.values().forEach(this::addTransition);
        block.connections.values().forEach(this::addConnection);
        block.outputs.values().forEach(this::addOutput);
        signals.asMap()
                .forEach((link, lines) ->
                        arcs.add(new Diagram.Arrow(link.from(), link.to(), link.flow(), List.copyOf(lines))));
        return new Diagram(block.name.text(), nodes, arcs);
    }

    /** The net that is made from function blocks would tell their author nothing, so it gives way to their ports and ECCs. */
    private Diagram ofController() {
        block.outputs
                .names()
                .forEach(name -> nodes.add(new Diagram.Node("output " + name, Diagram.Shape.PORT, List.of(name))));
        for (Member.Transition transition : block.transitions.values()) {
            String name = transition.name().text();
            ReactionNames.enteredState(name).ifPresent(state -> nodes.add(Diagram.place(state, state, "0")));
            List<String> ends = ReactionNames.joinedStates(name);
            if (!ends.isEmpty()) {
                arcs.add(Diagram.arc(ends.getFirst(), ends.getLast(), "1", ""));
            }
        }
        return new Diagram(block.name.text(), nodes, arcs);
    }

    private void addTransition(Member.Transition transition) {
        String id = transition.name().text();
        String guard = text.condition(transition.guard());
        add(
                transition.name(),
                Diagram.Shape.TRANSITION,
                List.of(
                        (transition.anytime() ? "anytime " : "") + id,
                        guard.isEmpty() ? "" : "when " + guard,
                        transition.needsAllTriggers() && transition.triggers().size() > 1 ? "on all events" : ""));
        for (Member.Arc arc : transition.takes()) {
            String earliest = text.time(arc.earliest());
            String interval = arc.latest() == null && earliest.equals("0")
                    ? ""
                    : "[%s, %s]".formatted(earliest, arc.latest() == null ? "inf" : text.time(arc.latest()));
            arcs.add(Diagram.arc(arc.place().text(), id, text.number(arc.weight()), interval));
        }
        transition.puts().forEach(arc -> arcs.add(Diagram.arc(id, arc.place().text(), text.number(arc.weight()), "")));
        transition.triggers().forEach(trigger -> signals.put(new Link(trigger.text(), id, Diagram.Flow.EVENT), ""));
        transition.guard().tests().forEach(test -> addSignal(test.subject(), id, Member.Signal.CONDITION, ""));
    }

    private void addConnection(Member.Connection connection) {
        Reference target = connection.target();
        Member.Input input =
                modules.get(block.instances.get(target.first()).module()).inputs.get(target.last());
        addSignal(
                connection.source(),
                target.first().text(),
                input.signal(),
                "\u2192 " + target.last().text());
    }

    /** Outputs have a namespace of their own. */
    private void addOutput(Member.Output output) {
        String id = "output " + output.name().text();

        String definition =
                output instanceof Member.ConditionOutput condition ? "= " + text.condition(condition.value()) : "";
        nodes.add(new Diagram.Node(id, Diagram.Shape.PORT, List.of(output.name().text(), definition)));
        output.sources().forEach(source -> addSignal(source, id, output.signal(), ""));
    }

    private void addSignal(Reference source, String target, Member.Signal signal, String input) {
        signals.put(
                new Link(
                        source.first().text(),
                        target,
                        signal == Member.Signal.EVENT ? Diagram.Flow.EVENT : Diagram.Flow.CONDITION),
                ((source.isLocal() ? "" : source.last().text()) + " " + input).strip());
    }

    private void add(Name name, Diagram.Shape shape, List<String> lines) {
        nodes.add(new Diagram.Node(name.text(), shape, lines));
    }
}
