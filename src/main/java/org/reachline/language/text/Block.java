package org.reachline.language.text;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.language.syntax.Member;
import org.reachline.language.syntax.Member.Connection;
import org.reachline.language.syntax.Name;
import org.reachline.language.syntax.Numeral;
import org.reachline.language.syntax.Operand;
import org.reachline.language.syntax.Reference;

/** The members of one module or configuration, by kind. Construction rejects repeated names. */
final class Block {
    private static final int CHARACTERS_PER_ELEMENT = 100;

    final Name name;
    final Namespace<Member.Parameter> parameters = new Namespace<>("parameter");
    final Namespace<Member.Input> inputs = new Namespace<>("input");
    final Namespace<Member.Output> outputs = new Namespace<>("output");
    final Namespace<Member.Place> places = new Namespace<>("place");
    final Namespace<Member.Transition> transitions = new Namespace<>("transition");
    final Namespace<Member.Instance> instances = new Namespace<>("instance");
    final Namespace<Member.Invariant> invariants = new Namespace<>("invariant");
    final Namespace<Member.Removal> removals = new Namespace<>("removal");
    final List<Connection> disconnections = new ArrayList<>();
    /** Keyed by their text, since the same connection twice is one connection. */
    final Map<String, Connection> connections = new LinkedHashMap<>();
    /** The one namespace of parameters, inputs, places, transitions and instances. */
    final Namespace<Member.Named> locals = new Namespace<>("name");

    Block(Name name, List<Member> members) {
        this.name = name;
        for (Member member : members) {
            switch (member) {
                case Member.Parameter parameter -> declareLocal(parameters, parameter);
                case Member.Input input -> declareLocal(inputs, input);
                case Member.Place place -> declareLocal(places, place);
                case Member.Transition transition -> declareLocal(transitions, transition);
                case Member.Instance instance -> declareLocal(instances, instance);
                case Member.Output output -> outputs.declare(output.name(), output);
                case Member.Invariant invariant -> invariants.declare(invariant.name(), invariant);
                case Member.Removal removal -> removals.declare(removal.instance(), removal);
                case Member.Disconnection disconnection -> disconnections.add(disconnection.connection());
                case Connection connection -> connections.putIfAbsent(connection.text(), connection);
            }
        }
    }

    private <T extends Member.Named> void declareLocal(Namespace<T> namespace, T member) {
        locals.declare(member.name(), member);
        namespace.declare(member.name(), member);
    }

    /** Returns the value of a number or parameter in an instance of this block. */
    int value(Operand number, List<Integer> arguments) {
        return switch (number) {
            case Numeral literal -> literal.value();
            case Reference parameter -> arguments.get(parameters.indexOf(parameter.first()));
        };
    }

    List<Integer> values(List<Operand> numbers, List<Integer> arguments) {
        return numbers.stream().map(number -> value(number, arguments)).toList();
    }

    /** Counts the elements that one instance adds to a flattened model, not counting the instances inside it. */
    long ownElements() {
        long elements = 1L + locals.size() + outputs.size() + connections.size();
        for (Member.Transition transition : transitions.values()) {
            elements += transition.takes().size() + transition.puts().size();
            elements += transition.tests().size() + transition.triggers().size();
        }
        for (Member.Output output : outputs.values()) {
            elements +=
                    output instanceof Member.EventOutput event ? event.sources().size() : 0;
        }
        for (Member.Instance instance : instances.values()) {
            elements += instance.arguments().size();
        }
        for (Member.Invariant invariant : invariants.values()) {
            elements += invariant.formula().operands().count();
        }
        for (Set<String> names : List.of(locals.names(), invariants.names(), connections.keySet())) {
            for (String text : names) {
                elements += elementsIn(text);
            }
        }
        return elements;
    }

    /** Returns the extra elements that a long name counts as, since each instance needs its own copy. */
    static int elementsIn(String name) {
        return name.length() / CHARACTERS_PER_ELEMENT;
    }
}
