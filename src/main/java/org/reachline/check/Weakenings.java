package org.reachline.check;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.language.ParsedModel;
import org.reachline.language.text.Allowance;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Place;
import org.reachline.model.Property;
import org.reachline.warning.Phrases;

/**
 * Says in words where a revision asks less of itself than an old model did. It may then have no new finding only because
 * nothing looks for it.
 */
final class Weakenings {
    private static final int MOST_LINES = 40;

    private final ParsedModel old;
    private final ParsedModel revised;

    /** The configurations of each statement. */
    private final SetMultimap<String, String> found = LinkedHashMultimap.create();

    private final Set<Finding> lostInvariants = new HashSet<>();

    private Weakenings(ParsedModel old, ParsedModel revised) {
        this.old = old;
        this.revised = revised;
    }

    /**
     * Invariants count in the configurations that the revision enters, and in the bases of new ones. A model without a
     * verdict may enter any. Rules count in all that are not told as lost, since some are about not being entered.
     */
    static Weakenings between(ParsedModel old, Result oldResult, ParsedModel revised, Result result) {
        Weakenings weakenings = new Weakenings(old, revised);
        Map<String, Configuration> nets = Maps.uniqueIndex(revised.model().configurations(), Configuration::name);
        Set<String> oldEntered = mayEnter(old, oldResult);
        Set<String> entered = mayEnter(revised, result);
        Set<String> oldNames = names(old);
        Set<String> inForce = new HashSet<>(entered);
        for (Configuration added : revised.model().configurations()) {
            if (entered.contains(added.name())) {
                for (String base : weakenings.basesOfNew(added.name(), oldNames)) {
                    weakenings.compareWithBase(requireNonNull(nets.get(base)), added);
                    inForce.add(base);
                }
            }
        }
        for (Configuration before : old.model().configurations()) {
            if (oldEntered.contains(before.name()) && !entered.contains(before.name())) {
                weakenings.found.put(
                        oldResult instanceof Result.Complete
                                ? "nothing is checked any more"
                                : "nothing is checked, unlike perhaps before,",
                        before.name());
            } else if (inForce.contains(before.name())) {
                weakenings.compareInvariants(before, before.invariants(), requireNonNull(nets.get(before.name())));
            }
        }
        Sets.difference(nets.keySet(), Sets.difference(oldEntered, entered)).forEach(weakenings::compareRules);
        return weakenings;
    }

    private static Set<String> mayEnter(ParsedModel parsed, Result result) {
        return result instanceof Result.Complete complete ? complete.entered() : names(parsed);
    }

    private static Set<String> names(ParsedModel parsed) {
        return parsed.model().configurations().stream().map(Configuration::name).collect(Collectors.toSet());
    }

    /** Returns the bases of a new configuration, up to the first that is not new. What that one had waived is no news. */
    private List<String> basesOfNew(String configuration, Set<String> oldNames) {
        return Stream.iterate(configuration, name -> name != null && !oldNames.contains(name), revised.bases()::get)
                .flatMap(name -> Stream.ofNullable(revised.bases().get(name)))
                .toList();
    }

    /** A new configuration is held to those invariants of its base whose places it has. */
    private void compareWithBase(Configuration base, Configuration added) {
        Set<String> places = added.places().stream().map(Place::name).collect(Collectors.toSet());
        List<Invariant> meaningful = base.invariants().stream()
                .filter(invariant -> invariant
                        .formula()
                        .places()
                        .allMatch(place ->
                                places.contains(base.places().get(place).name())))
                .toList();
        compareInvariants(base, meaningful, added);
    }

    /** An invariant stays if another says the same of places with the same names, or of renamed ones. */
    private void compareInvariants(Configuration before, List<Invariant> invariants, Configuration after) {
        Set<String> names = new HashSet<>();
        Set<Formula> formulas = new HashSet<>();
        Set<String> spelled = new HashSet<>();
        for (Invariant invariant : after.invariants()) {
            names.add(invariant.name());
            formulas.add(invariant.formula());
            spelled.add(spell(invariant.formula(), after));
        }
        Supplier<Boolean> onlyRenamed = Suppliers.memoize(() -> PlaceRenaming.keepsPositions(before, after));
        for (Invariant invariant : invariants) {
            if (!spelled.contains(spell(invariant.formula(), before))
                    && !(formulas.contains(invariant.formula()) && onlyRenamed.get())) {
                lostInvariants.add(new Finding(Counterexample.Kind.INVARIANT, invariant.name(), null, after.name()));
                found.put(
                        "invariant " + invariant.name()
                                + (names.contains(invariant.name()) ? " is changed" : " is gone"),
                        after.name());
            }
        }
    }

    private void compareRules(String configuration) {
        for (Allowance what : Allowance.values()) {
            if (!old.findingRules().allows(what, configuration)) {
                if (revised.findingRules().allows(what, configuration)) {
                    found.put(what.word() + " is now allowed", configuration);
                } else if (old.findingRules().denied().contains(what)
                        && !revised.findingRules().denied().contains(what)) {
                    found.put(what.word() + " is no longer denied", configuration);
                }
            }
        }
    }

    /** A property stays if another is spelled the same. */
    private Stream<String> lostProperties() {
        Set<String> spellings =
                revised.properties().stream().map(Property::spelling).collect(Collectors.toSet());
        return old.properties().stream()
                .filter(property -> !spellings.contains(property.spelling()))
                .map(Property::name);
    }

    /** Returns the failures of the old model's invariants and properties that the revision does not ask about. */
    Set<Finding> unasked() {
        return Stream.concat(
                        lostInvariants.stream(),
                        lostProperties().map(name -> new Finding(Counterexample.Kind.PROPERTY, name, null, null)))
                .collect(Collectors.toSet());
    }

    List<String> lines() {
        Set<String> names = revised.properties().stream().map(Property::name).collect(Collectors.toSet());
        List<String> lines = Stream.concat(
                        lostProperties()
                                .map(name -> "property " + name + (names.contains(name) ? " is changed" : " is gone")),
                        found.asMap().entrySet().stream()
                                .map(entry -> entry.getKey() + " in " + Phrases.list(entry.getValue(), "and")))
                .toList();
        int rest = lines.size() - MOST_LINES;
        return Stream.concat(
                        lines.stream().limit(MOST_LINES),
                        rest > 0 ? Stream.of("and " + rest + " more") : Stream.empty())
                .toList();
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
