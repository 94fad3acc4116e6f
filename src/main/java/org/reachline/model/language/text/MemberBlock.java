package org.reachline.model.language.text;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Member.Connection;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Operand;

/** The members of one module or configuration, by kind. Construction rejects repeated names. */
final class MemberBlock {
    private static final int CHARACTERS_PER_ELEMENT = 100;

    final Name name;
    final Constants constants;
    final Namespace<Member.Parameter> parameters = new Namespace<>("parameter");
    final Namespace<Member.Input> inputs = new Namespace<>("input");
    final Namespace<Member.Output> outputs = new Namespace<>("output");
    final Namespace<Member.Place> places = new Namespace<>("place");
    final Namespace<Member.Transition> transitions = new Namespace<>("transition");
    final Namespace<Member.Instance> instances = new Namespace<>("instance");
    final Namespace<Member.Invariant> invariants = new Namespace<>("invariant");
    final Namespace<Member.LocalProperty> properties = new Namespace<>("property");
    final List<Declaration.Fairness> fairness = new ArrayList<>();
    final List<Name> mayNeverFire = new ArrayList<>();
    final Namespace<Name> removedProperties = new Namespace<>("removal");
    final Namespace<Member.Removal> removals = new Namespace<>("removal");
    final Namespace<Name> removedInvariants = new Namespace<>("removal");
    final List<Connection> disconnections = new ArrayList<>();
    /** Keyed by their text, since the same connection twice is one connection. */
    final Map<String, Connection> connections = new LinkedHashMap<>();
    /** The one namespace of parameters, inputs, places, transitions and instances. */
    final Namespace<Member.Named> locals = new Namespace<>("name");

    private long ownElements;

    MemberBlock(Name name, List<Member> members, Constants constants) {
        this.name = name;
        this.constants = constants;
        for (Member member : members) {
            switch (member) {
                case Member.Parameter parameter -> declareLocal(parameters, parameter);
                case Member.Input input -> declareLocal(inputs, input);
                case Member.Place place -> declareLocal(places, place);
                case Member.Transition transition -> declareLocal(transitions, transition);
                case Member.Instance instance -> declareLocal(instances, instance);
                case Member.Output output -> outputs.declare(output.name(), output);
                case Member.Invariant invariant -> invariants.declare(invariant.name(), invariant);
                case Member.LocalProperty property -> properties.declare(property.name(), property);
                case Member.LocalFairness(Declaration.Fairness line) -> fairness.add(line);
                case Member.MayNeverFire(Name transition) -> mayNeverFire.add(transition);
                case Member.Assignment _, Member.DerivedConstant _ -> {} // The constants have it.
                case Member.PropertyRemoval(Name property) -> removedProperties.declare(property, property);
                case Member.Removal removal -> removals.declare(removal.instance(), removal);
                case Member.InvariantRemoval(Name invariant) -> removedInvariants.declare(invariant, invariant);
                case Member.Disconnection disconnection -> disconnections.add(disconnection.connection());
                case Connection connection -> connections.putIfAbsent(connection.text(), connection);
            }
        }
    }

    private <T extends Member.Named> void declareLocal(Namespace<T> namespace, T member) {
        locals.declare(member.name(), member);
        namespace.declare(member.name(), member);
    }

    boolean hasConditionOutput(Name output) {
        return outputs.has(output) && outputs.get(output) instanceof Member.ConditionOutput;
    }

    /** Returns the value of a number in an instance, given its configuration's constants. A parameter hides a constant of its name. */
    int value(Operand number, List<Integer> arguments, Constants constants) {
        return number instanceof Numeral literal
                ? literal.value()
                : Arithmetic.evaluate(
                        number,
                        term -> parameters.has(term) ? arguments.get(parameters.indexOf(term)) : constants.value(term));
    }

    /** Whether a name means a transition or an event output. A place comes first, and an output last. */
    boolean hasStep(Name step) {
        return !places.has(step) && (transitions.has(step) || (outputs.has(step) && !hasConditionOutput(step)));
    }

    /** Returns a writer of its members, which puts some values for their parameters. */
    MemberText text(Map<String, String> values) {
        return text(values, constants);
    }

    MemberText text(Map<String, String> values, Constants constants) {
        return new MemberText(List.copyOf(locals.values()), constants, values);
    }

    long guardHash() {
        MemberText text = text(Map.of());
        return transitions.values().stream()
                .filter(transition -> transition.guard().tests().findAny().isPresent())
                .mapToLong(transition -> Hashing.murmur3_128()
                        .hashUnencodedChars(text.of(transition).getValue())
                        .asLong())
                .sum();
    }

    List<Integer> values(List<Operand> numbers, List<Integer> arguments, Constants constants) {
        return numbers.stream()
                .map(number -> value(number, arguments, constants))
                .toList();
    }

    /** Counts the elements that one instance adds to a flattened model, not counting the instances inside it. */
    long ownElements() {
        if (ownElements == 0) {
            ownElements = countElements();
        }
        return ownElements;
    }

    private long countElements() {
        long elements = 1L + locals.size() + outputs.size() + connections.size();
        for (Member.Transition transition : transitions.values()) {
            elements += elementsIn(transition.takes())
                    + elementsIn(transition.puts())
                    + transition.triggers().size();
            elements += elementsIn(transition.guard());
        }
        for (Member.Place place : places.values()) {
            elements += termsIn(place.tokens());
        }
        for (Member.Output output : outputs.values()) {
            elements += switch (output) {
                case Member.EventOutput event -> event.sources().size();
                case Member.ConditionOutput condition -> elementsIn(condition.value()) - 1;
            };
        }
        for (Member.Instance instance : instances.values()) {
            for (Operand argument : instance.arguments()) {
                elements += 1 + termsIn(argument);
            }
        }
        for (Member.Invariant invariant : invariants.values()) {
            elements += invariant.formula().operands().count();
        }
        for (Member.LocalProperty property : properties.values()) {
            elements += 1 + property.declared().operands().count();
        }
        elements += fairness.size() + mayNeverFire.size();
        for (Set<String> names :
                List.of(locals.names(), invariants.names(), properties.names(), connections.keySet())) {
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

    private static long elementsIn(List<Member.Arc> arcs) {
        long elements = 0;
        for (Member.Arc arc : arcs) {
            elements += 1 + termsIn(arc.weight()) + termsIn(arc.earliest()) + termsIn(arc.latest());
        }
        return elements;
    }

    private static long elementsIn(Member.Condition condition) {
        return condition
                .tests()
                .mapToLong(test -> 1 + termsIn(test.threshold()))
                .sum();
    }

    private static long termsIn(@Nullable Operand number) {
        return number instanceof Arithmetic ? number.terms().count() : 0;
    }
}
