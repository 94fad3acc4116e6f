package org.reachline.model.language.iec.run;

import static java.util.Objects.requireNonNull;

import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.ordering.DisjointSets;

/** Divides a controller, by its wiring, into parts that share no block and no variable once it has started. */
final class IndependentParts {
    /**
     * An event from outside or a timer.
     *
     * @param events all that may be delivered in a reaction to it
     */
    private record Source(Event first, boolean isTimer, List<Event> events) {
        static Source of(Event first, boolean isTimer) {
            List<Event> events = new ArrayList<>();
            Traverser.<Event>forGraph(IndependentParts::successors)
                    .breadthFirst(first)
                    .forEach(events::add);
            return new Source(first, isTimer, events);
        }

        Stream<Object> touched() {
            return events.stream().flatMap(IndependentParts::touchedBy);
        }

        /** The order of two events also matters to a plant if both only pass through a composite. */
        Stream<Object> touchedOrPassed() {
            return Stream.concat(touched(), events.stream().map(event -> event.block));
        }
    }

    private IndependentParts() {}

    /** FORTE starts the resource's START first, and further E_RESTART blocks by where their names lie in its memory. */
    static Cause.Start startOf(Controller controller, boolean hasPlant) {
        List<Event> events = controller.boundary().atStart;
        List<Source> restarts = events.stream()
                .filter(event -> event.block.kind == Block.Kind.RESTART && !event.block.path.equals("START"))
                .map(event -> Source.of(event, false))
                .toList();
        Map<Event, Integer> free = new HashMap<>();
        for (List<Source> group : groups(restarts, Source::touchedOrPassed)) {
            int part = free.size();
            if (group.size() > 1) {
                group.forEach(source -> free.put(source.first(), part));
            }
        }
        return new Cause.Start(
                events, free, hasPlant, new Cell("start", Cell.Kind.ORDER, DataType.ANY_INT, controller.location()));
    }

    /** Returns the causes of each part, which are all but the start. Timers whose reactions cannot meet have causes of their own. */
    static List<List<Cause>> of(Controller controller) {
        List<Source> sources = Stream.concat(
                        controller.boundary().eventsIn.keySet().stream().map(event -> Source.of(event, false)),
                        controller.blocks().stream()
                                .filter(block -> block.timer != null)
                                .flatMap(timer ->
                                        timer.eventOutputs.values().stream().limit(1))
                                .map(output -> Source.of(output, true)))
                .toList();
        return groups(sources, Source::touched).stream()
                .map(part -> causesOf(part, controller))
                .toList();
    }

    private static List<Cause> causesOf(List<Source> part, Controller controller) {
        List<Cause> causes = new ArrayList<>();
        part.stream()
                .filter(source -> !source.isTimer())
                .forEach(source -> causes.add(new Cause.Arrival(source.first())));
        for (List<Source> group : groups(part.stream().filter(Source::isTimer).toList(), Source::touchedOrPassed)) {
            List<Block> timers =
                    group.stream().map(source -> source.first().block).toList();
            causes.add(new Cause.Expiry(
                    timers,
                    new Cell(timers.getFirst().path, Cell.Kind.ORDER, DataType.ANY_INT, controller.location())));
        }
        return causes;
    }

    /** Joins the sources that use one thing. Groups and their members keep the order of the list. */
    private static Collection<List<Source>> groups(List<Source> sources, Function<Source, Stream<Object>> uses) {
        DisjointSets sets = new DisjointSets(sources.size());
        Map<Object, Integer> firstUsers = new HashMap<>();
        for (int index = 0; index < sources.size(); index++) {
            int user = index;
            uses.apply(sources.get(user)).forEach(used -> sets.join(firstUsers.computeIfAbsent(used, _ -> user), user));
        }
        Map<Integer, List<Source>> groups = new LinkedHashMap<>();
        for (int index = 0; index < sources.size(); index++) {
            groups.computeIfAbsent(sets.leastWith(index), _ -> new ArrayList<>())
                    .add(sources.get(index));
        }
        return groups.values();
    }

    /** Returns the block that runs for an event, and the cells of the state that it may use. A composite only passes it on. */
    private static Stream<Object> touchedBy(Event event) {
        Block block = event.block;
        boolean passes = block.kind == Block.Kind.COMPOSITE || block.kind == Block.Kind.SUBAPPLICATION;
        boolean ownerRuns =
                block.kind == Block.Kind.ADAPTER && requireNonNull(block.parent).hasAlgorithms();
        return Stream.concat(
                Stream.of(passes ? event : ownerRuns ? requireNonNull(block.parent) : block),
                Stream.of(block.sources, block.sent, block.variables)
                        .flatMap(variables -> variables.entrySet().stream())
                        .filter(variable -> !passes || event.with.contains(variable.getKey()))
                        .flatMap(variable -> variable.getValue().cells().stream())
                        .filter(cell -> !cell.isChosen()));
    }

    private static List<Event> successors(Event event) {
        Block block = event.block;
        List<Event> next = new ArrayList<>(event.destinations);
        if (block.kind == Block.Kind.ADAPTER && event.isInput) {
            Stream.ofNullable(block.peer).forEach(peer -> next.addAll(peer.eventOutputs.values()));
            return next;
        }
        Block owner = block.kind == Block.Kind.ADAPTER ? requireNonNull(block.parent) : block;
        if ((owner.hasAlgorithms() || owner.kind == Block.Kind.IO) && (event.isInput || owner != block)) {
            next.addAll(owner.eventOutputs.values());
            owner.children.values().forEach(adapter -> next.addAll(adapter.eventInputs.values()));
        }
        return next;
    }
}
