package org.reachline.model.language.text;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Reference;

/** Checks the rules that one module or configuration must obey whatever its arguments and surroundings. */
final class BlockChecker {
    private final Namespace<MemberBlock> modules;
    private final MemberBlock block;
    private final Resolver resolver;

    BlockChecker(Namespace<MemberBlock> modules, MemberBlock block) {
        this.modules = modules;
        this.block = block;
        this.resolver = new Resolver(modules, block);
    }

    void check() {
        if (block.instances.size() > 0 && block.places.size() + block.transitions.size() > 0) {
            throw block.instances
                    .values()
                    .getFirst()
                    .name()
                    .error(
                            "module " + block.name
                                    + " has both instances and places or transitions; move the places and transitions to a module of their own");
        }
        block.instances.values().forEach(this::instance);
        block.places.values().forEach(place -> resolver.number(place.tokens()));
        block.transitions.values().forEach(this::transition);
        block.outputs.values().forEach(this::output);
        block.invariants.values().forEach(invariant -> resolver.formula(invariant.formula()));
        block.mayNeverFire.forEach(name -> resolver.local(name, "transition", Member.Transition.class::isInstance));
        new PropertyChecker(resolver).check();
        connections();
    }

    private void instance(Member.Instance instance) {
        int parameters = modules.get(instance.module()).parameters.size();
        if (instance.arguments().size() != parameters) {
            throw Member.Instance.wrongArguments(
                    instance.module(), parameters, instance.arguments().size());
        }
        instance.arguments().forEach(resolver::number);
    }

    private void transition(Member.Transition transition) {
        arcs(transition.takes());
        arcs(transition.puts());
        transition.guard().tests().forEach(resolver::test);
        transition.triggers().forEach(trigger -> resolver.event(new Reference(List.of(trigger))));
    }

    private void arcs(List<Member.Arc> side) {
        Set<String> places = new HashSet<>();
        for (Member.Arc arc : side) {
            resolver.number(arc.weight());
            resolver.place(arc.place());
            resolver.number(arc.earliest());
            resolver.number(arc.latest());
            if (!places.add(arc.place().text())) {
                throw arc.place()
                        .error("place " + arc.place()
                                + " appears twice on one side of the transition; use a weight, as in '2 * "
                                + arc.place().text() + "'");
            }
        }
    }

    private void output(Member.Output output) {
        switch (output) {
            case Member.EventOutput event -> event.sources().forEach(resolver::event);
            case Member.ConditionOutput condition -> condition.value().tests().forEach(resolver::test);
        }
    }

    private void connections() {
        Map<String, Reference> conditionSources = new HashMap<>();
        for (Member.Connection connection : block.connections.values()) {
            Reference source = connection.source();
            Reference target = connection.target();
            Member.Signal signal = source.isLocal()
                    ? ((Member.Input) resolver.local(source.first(), "input", Member.Input.class::isInstance)).signal()
                    : resolver.output(source).signal();
            if (target.isLocal()) {
                throw target.first().error("the target of a connection is written instance.input");
            }
            Resolver.requireSignal(target, resolver.input(target).signal(), signal);
            Reference earlier = signal == Member.Signal.CONDITION ? conditionSources.put(target.text(), source) : null;
            if (earlier != null) {
                throw target.first()
                        .error("condition input '%s' may have only one source, and already has '%s' (%s)"
                                .formatted(target.text(), earlier.text(), earlier.location()));
            }
        }
    }
}
