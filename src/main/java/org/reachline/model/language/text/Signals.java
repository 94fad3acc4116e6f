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
import org.reachline.model.Formula;
import org.reachline.model.Location;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Reference;

/** Follows the outputs and connections of one configuration back to the transitions and places behind them. */
final class Signals {

    private final Map<Port, Definition> definitions = new LinkedHashMap<>();
    private final Map<Port, List<Integer>> drivers = new HashMap<>();
    private final Map<Port, TokenCondition> conditions = new HashMap<>();
    private final InstanceScope root;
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
        this.root = root;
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

    InstanceScope root() {
        return root;
    }

    /** Returns the transitions behind a path from a scope, if it means a transition or an event output. */
    Optional<List<Integer>> steps(InstanceScope scope, Reference path) {
        Optional<List<Integer>> found = scope.owner(path)
                .filter(owner -> owner.block.hasStep(path.last()))
                .map(owner -> owner.block.transitions.has(path.last())
                        ? List.of(owner.transition(path.last()))
                        : drivers.get(new Port(owner, path.last().text(), false)));
        budget.spend(found.map(List::size).orElse(0), path.location());
        return found;
    }

    /** Returns a guard or an output's value, with the value of each signal that it reads put in. */
    TokenCondition condition(InstanceScope scope, Member.Condition written) {
        TokenCondition condition = substitute(scope, written);
        if (condition instanceof TokenCondition.Junction && written instanceof Member.Junction) {
            written.tests()
                    .findFirst()
                    .ifPresent(first -> Limit.NESTING.check(
                            depth(condition), first.subject().location()));
        }
        return condition;
    }

    /** Returns the value of an instance's condition output, for a formula that names it. */
    Formula output(InstanceScope instance, Name output) {
        return valueOf(new Port(instance, output.text(), false), output.location())
                .formula();
    }

    /** Returns the value of the condition output at a full path, if this configuration has one. */
    Optional<Formula> output(Reference path) {
        return root.owner(path)
                .filter(instance -> instance.block.hasConditionOutput(path.last()))
                .map(instance -> output(instance, path.last()));
    }

    private TokenCondition substitute(InstanceScope scope, Member.Condition written) {
        return switch (written) {
            case Member.Test test -> test(scope, test);
            case Member.Junction(boolean needsAll, List<Member.Condition> parts) ->
                TokenCondition.join(
                        needsAll,
                        parts.stream().map(part -> substitute(scope, part)).toList());
        };
    }

    private TokenCondition test(InstanceScope scope, Member.Test test) {
        TokenCondition positive = port(scope, test.subject())
                .map(port -> valueOf(port, test.subject().location()))
                .orElseGet(() -> new Transition.Test(
                        scope.place(test.subject()),
                        test.threshold() == null ? 1 : scope.value(test.threshold()),
                        true));
        return test.positive() ? positive : positive.negated();
    }

    /** Each reader pays for the tests behind a signal, since outputs that read each other can double them each time. */
    private TokenCondition valueOf(Port port, Location reader) {
        TokenCondition value = requireNonNull(conditions.get(port));
        if (value instanceof TokenCondition.Junction) {
            budget.spend(value.tests().count(), reader);
        }
        return value;
    }

    private static int depth(TokenCondition condition) {
        return condition instanceof TokenCondition.Junction junction
                ? 1
                        + junction.operands().stream()
                                .mapToInt(Signals::depth)
                                .max()
                                .orElse(0)
                : 0;
    }

    /** Returns what a property reads by a full path, if that is an output here. */
    Optional<OutputReading> reading(String property, int configuration, Reference path) {
        return root.owner(path)
                .filter(owner -> owner.block.outputs.has(path.last()) && !owner.block.places.has(path.last()))
                .filter(owner ->
                        owner.block.hasConditionOutput(path.last()) || !owner.block.transitions.has(path.last()))
                .map(owner -> new Port(owner, path.last().text(), false))
                .map(port -> new OutputReading(
                        property,
                        configuration,
                        path.text(),
                        conditions.get(port),
                        drivers.getOrDefault(port, List.of())));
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

            definitions.put(
                    new Port(scope, output.name().text(), false), new Definition(scope, output, output.sources()));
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
            case Member.ConditionOutput output -> conditions.put(port, condition(scope, output.value()));
            case Member.Input input
            when input.signal() == Member.Signal.CONDITION ->
                conditions.put(
                        port,
                        sources.isEmpty()
                                ? Transition.Test.NEVER
                                : test(scope, new Member.Test(sources.getFirst(), null, true)));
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
