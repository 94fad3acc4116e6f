package org.reachline.check.comparison;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Property;
import org.reachline.model.language.text.Allowance;
import org.reachline.semantics.warning.PropertyPlaces;

/**
 * Lists the obligations of one model, a method for each kind. Each list comes from this model alone, so nothing is
 * matched with the other but by its exact names. Not thread-safe.
 */
final class Obligations {
    private final CheckedModel side;
    private final List<String> configurations;
    private final List<String> editedModules;
    private final Map<String, Map<Invariant, String>> meanings = new HashMap<>();

    /**
     * @param configurations those of the revision, so that a rule for the whole model covers the new ones on both sides
     * @param editedModules no other module can have lost anything, unless one inside it has
     */
    Obligations(CheckedModel side, List<String> configurations, List<String> editedModules) {
        this.side = side;
        this.configurations = configurations;
        this.editedModules = editedModules;
    }

    Stream<Obligation> entered() {
        Set<String> entered = side.perhapsEntered();
        String loss = side.isComplete() ? "nothing is checked any more" : "nothing is checked, unlike perhaps before,";
        return side.nets().stream()
                .map(Configuration::name)
                .filter(entered::contains)
                .map(name -> new Obligation(loss, "", name, null));
    }

    Stream<Obligation> properties() {
        return ownProperties()
                .map(property -> new Obligation(
                        property.name(),
                        property.spelling(),
                        Objects.requireNonNullElse(property.configuration(), Obligation.EVERYWHERE),
                        failure(property)));
    }

    /** The {@code fair} and {@code rare} lines, and the waivers of local properties. */
    Stream<Obligation> assumptions() {
        return side.parsed.assumptions().stream()
                .map(line -> new Obligation(
                        line.line(), Objects.requireNonNullElse(line.configuration(), Obligation.EVERYWHERE)));
    }

    private Stream<Property> ownProperties() {
        return side.parsed.properties().stream()
                .filter(property -> Allowance.named(property.name()).isEmpty());
    }

    /** A path reads 0 where its place is missing, and a missing transition never fires, so a property goes blind without any change to its text. */
    Stream<Obligation> placesOfProperties() {
        return ownProperties().flatMap(property -> {
            PropertyPlaces places = new PropertyPlaces(side.model(), property);
            return side.nets().stream()
                    .filter(net -> property.claim().scope().judges(side.indexOf(net.name())))
                    .flatMap(net -> places.in(side.indexOf(net.name())).stream()
                            .map(place -> new Obligation(
                                    property.name() + " no longer reads " + place,
                                    place + " by " + property.spelling(),
                                    net.name(),
                                    failure(property))));
        });
    }

    /** Those of each configuration, entered or not: its own, the inherited ones and those of its instances. */
    Stream<Obligation> invariants() {
        return side.nets().stream()
                .flatMap(net -> meaningsIn(net).entrySet().stream().map(entry -> {
                    String name = entry.getKey().name();
                    return new Obligation(
                            name,
                            entry.getValue(),
                            net.name(),
                            new Finding(Counterexample.Kind.INVARIANT, name, null, net.name()));
                }));
    }

    /** One for each instance that must act on an event. */
    Stream<Obligation> requiredEvents() {
        return side.parsed.requiredEvents().stream().map(event -> {
            String net = side.nets().get(event.configuration()).name();
            return new Obligation(
                    event.input(),
                    event.input() + " at " + event.receiver(),
                    net,
                    new Finding(Counterexample.Kind.PROPERTY, Allowance.NO_EVENT_LOST.word(), null, net));
        });
    }

    /** What each module, used or not, demands of its instances. It is all that a new instance is held to. */
    Stream<Obligation> ofModules() {
        return editedModules.stream()
                .flatMap(module -> side.text.demands().of(module).stream()
                        .map(demand -> new Obligation(demand.title(), demand.meaning(), "module " + module, null)));
    }

    Stream<Obligation> gaps() {
        return new InvariantGaps(side, this::meaningsIn).inEntered();
    }

    Stream<Obligation> denied() {
        return rules((what, _) -> side.parsed.findingRules().denied().contains(what));
    }

    Stream<Obligation> allowed() {
        return rules(side.parsed.findingRules()::allows);
    }

    private Stream<Obligation> rules(BiPredicate<Allowance, String> applies) {
        return configurations.stream()
                .flatMap(name -> Stream.of(Allowance.values())
                        .filter(what -> applies.test(what, name))
                        .map(what -> new Obligation(what.word(), name)));
    }

    private static Finding failure(Property property) {
        return new Finding(Counterexample.Kind.PROPERTY, property.name(), null, property.configuration());
    }

    private Map<Invariant, String> meaningsIn(Configuration net) {
        return meanings.computeIfAbsent(
                net.name(), _ -> Maps.toMap(net.invariants(), invariant -> spell(invariant.formula(), net)));
    }

    /** The order of operands does not show. */
    private static String spell(Formula formula, Configuration net) {
        return switch (formula) {
            case Formula.Not(Formula operand) -> "not " + spell(operand, net);
            case Formula.And(List<Formula> operands) -> sorted(operands.stream().map(one -> spell(one, net)), " and ");
            case Formula.Or(List<Formula> operands) -> sorted(operands.stream().map(one -> spell(one, net)), " or ");
            case Formula.Comparison(Formula.Sum left, Formula.Relation relation, Formula.Sum right) ->
                spell(left, net) + relation + spell(right, net);
        };
    }

    private static String spell(Formula.Sum sum, Configuration net) {
        return sorted(sum.places().stream().map(place -> net.places().get(place).name()), " + ") + sum.constant();
    }

    private static String sorted(Stream<String> operands, String operator) {
        return operands.sorted().collect(Collectors.joining(operator, "(", ")"));
    }
}
