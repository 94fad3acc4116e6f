package org.reachline.model.language.text;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Reference;

/** Follows each {@code required} event input down to the basic instances that it reaches. Not thread-safe. */
final class EventReceivers {
    private final LimitedTotal budget;
    private final Map<MemberBlock, Uses> uses = new HashMap<>();

    /** By the name of each of a module's inputs: the inputs that it is connected to, and the transitions that are on it. */
    private record Uses(ListMultimap<String, Reference> targets, ListMultimap<String, Name> transitions) {
        static Uses in(MemberBlock module) {
            Uses uses = new Uses(ArrayListMultimap.create(), ArrayListMultimap.create());
            module.connections
                    .values()
                    .forEach(wire -> uses.targets.put(wire.source().text(), wire.target()));
            for (Member.Transition transition : module.transitions.values()) {
                transition.triggers().forEach(name -> uses.transitions.put(name.text(), transition.name()));
            }
            return uses;
        }
    }

    private record Port(InstanceScope instance, String input) {}

    EventReceivers(LimitedTotal budget) {
        this.budget = budget;
    }

    /** Returns each required input of a configuration once for each of its receivers. */
    List<RequiredEvent> in(int configuration, InstanceScope root, Signals signals) {
        List<RequiredEvent> events = new ArrayList<>();
        root.forEach(instance -> {
            for (Member.Input input : instance.block.inputs.values()) {
                if (input.required()) {
                    Name name = input.name();
                    receivers(instance, name)
                            .forEach((receiver, reactions) -> events.add(new RequiredEvent(
                                    configuration,
                                    instance.prefix + name.text(),
                                    receiver.path(),
                                    signals.drivers(instance, new Reference(List.of(name))),
                                    List.copyOf(reactions),
                                    instance.locate(name))));
                }
            }
        });
        return events;
    }

    private Map<InstanceScope, Set<Integer>> receivers(InstanceScope instance, Name input) {
        Map<InstanceScope, Set<Integer>> receivers = new LinkedHashMap<>();
        follow(instance, input, new HashSet<>(), receivers);
        return receivers.isEmpty() ? Map.of(instance, Set.of()) : receivers;
    }

    private void follow(
            InstanceScope instance, Name input, Set<Port> seen, Map<InstanceScope, Set<Integer>> receivers) {
        if (!seen.add(new Port(instance, input.text()))) {
            return;
        }
        Uses own = uses.computeIfAbsent(instance.block, Uses::in);
        List<Reference> targets = own.targets().get(input.text());
        List<Name> transitions = own.transitions().get(input.text());
        budget.spend(1L + targets.size() + transitions.size(), input.location());
        if (instance.children.isEmpty()) {
            Set<Integer> reactions = receivers.computeIfAbsent(instance, _ -> new TreeSet<>());
            transitions.forEach(name -> reactions.add(instance.transition(name)));
        }
        targets.forEach(target -> follow(instance.child(target.first()), target.last(), seen, receivers));
    }
}
