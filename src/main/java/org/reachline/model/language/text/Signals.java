package org.reachline.model.language.text;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Reference;

/** Follows the outputs and connections of one configuration back to the transitions and places behind them. */
final class Signals {
    private static final Transition.Test FALSE = new Transition.Test(Transition.Test.NO_PLACE, 1, true);

    private final Map<Port, Definition> definitions = new LinkedHashMap<>();
    private final Map<Port, List<Integer>> drivers = new HashMap<>();
    private final Map<Port, Transition.Test> conditions = new HashMap<>();
    private final LimitedTotal budget;

    private record Port(InstanceScope scope, String name, boolean input) {
        String path() {
            return scope.prefix + name;
        }
    }

    /** What a port stands for; the sources are names in the given scope. */
    private record Definition(InstanceScope scope, Member.Named port, List<Reference> sources) {}

    /** Throws {@link ModelException} if a signal is defined through itself, whether or not anything reads it. */
    Signals(InstanceScope root, LimitedTotal budget) {
        this.budget = budget;
        root.forEach(this::define);
        DependencyOrder.of(definitions.keySet(), this::portsBehind, this::cycleError)
                .forEach(this::resolve);
    }

    /** Returns the transitions behind an event, ascending. */
    List<Integer> drivers(InstanceScope scope, Reference event) {
        List<Integer> found =
                port(scope, event).map(drivers::get).orElseGet(() -> List.of(scope.transition(event.first())));
        budget.spend(found.size(), event.location());
        return found;
    }

    Transition.Test test(InstanceScope scope, Member.Test test) {
        Transition.Test positive = port(scope, test.subject())
                .map(conditions::get)
                .orElseGet(() -> new Transition.Test(
                        scope.place(test.subject()),
                        test.threshold() == null ? 1 : scope.value(test.threshold()),
                        true));
        return test.positive()
                ? positive
                : new Transition.Test(positive.place(), positive.threshold(), !positive.atLeast());
    }

    List<OpenInput> openInputs(int configuration) {
        List<OpenInput> open = new ArrayList<>();
        definitions.forEach((port, definition) -> {
            if (definition.port() instanceof Member.Input input
                    && definition.sources().isEmpty()) {
                open.add(new OpenInput(
                        configuration,
                        port.path(),
                        input.signal() == Member.Signal.EVENT,
                        port.scope().name.location()));
            }
        });
        return open;
    }

    private void define(InstanceScope scope) {
        for (Member.Output output : scope.block.outputs.values()) {
            List<Reference> sources = switch (output) {
                case Member.EventOutput event -> event.sources();
                case Member.ConditionOutput condition ->
                    List.of(condition.test().subject());
            };
            definitions.put(new Port(scope, output.name().text(), false), new Definition(scope, output, sources));
        }
        for (InstanceScope child : scope.children) {
            for (Member.Input input : child.block.inputs.values()) {
                definitions.put(
                        new Port(child, input.name().text(), true), new Definition(scope, input, new ArrayList<>()));
            }
        }
        for (Member.Connection connection : scope.block.connections.values()) {
            Reference target = connection.target();
            definition(new Port(scope.child(target.first()), target.last().text(), true))
                    .sources()
                    .add(connection.source());
        }
    }

    private void resolve(Port port) {
        Definition definition = definition(port);
        InstanceScope scope = definition.scope();
        List<Reference> sources = definition.sources();
        switch (definition.port()) {
            case Member.ConditionOutput output -> conditions.put(port, test(scope, output.test()));
            case Member.Input input
            when input.signal() == Member.Signal.CONDITION ->
                conditions.put(
                        port, sources.isEmpty() ? FALSE : test(scope, new Member.Test(sources.getFirst(), null, true)));
            default -> {
                Set<Integer> union = new TreeSet<>();
                sources.forEach(source -> union.addAll(drivers(scope, source)));
                drivers.put(port, List.copyOf(union));
            }
        }
    }

    private List<Port> portsBehind(Port port) {
        Definition definition = definition(port);
        List<Port> behind = new ArrayList<>();
        definition.sources().forEach(source -> port(definition.scope(), source).ifPresent(behind::add));
        return behind;
    }

    /** Returns the port that a name means, or nothing if it means a place or transition. */
    private static Optional<Port> port(InstanceScope scope, Reference name) {
        if (!name.isLocal()) {
            return Optional.of(new Port(scope.child(name.first()), name.last().text(), false));
        }
        return scope.block.inputs.has(name.first())
                ? Optional.of(new Port(scope, name.first().text(), true))
                : Optional.empty();
    }

    private Definition definition(Port port) {
        return requireNonNull(definitions.get(port));
    }

    private ModelException cycleError(List<Port> cycle) {
        Definition first = definition(cycle.getFirst());
        Port behind = cycle.get(1 % cycle.size());
        Reference source = first.sources().stream()
                .filter(name -> port(first.scope(), name).filter(behind::equals).isPresent())
                .findFirst()
                .orElseThrow();
        return source.first()
                .error("a signal is defined through itself, in a cycle: "
                        + DependencyOrder.describe(cycle.reversed(), Port::path));
    }
}
