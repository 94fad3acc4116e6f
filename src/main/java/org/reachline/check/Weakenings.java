package org.reachline.check;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.Invariant;
import org.reachline.model.Place;
import org.reachline.model.Property;
import org.reachline.model.language.Edits;
import org.reachline.model.language.ModuleInvariants;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.semantics.warning.Phrases;

/**
 * Says in words where a revision asks less of itself than an old model did. It may then have no new finding only because
 * nothing looks for it.
 */
final class Weakenings {
    private static final int MOST_LINES = 40;

    private final ParsedModel old;
    private final ParsedModel revised;
    private final Map<String, Configuration> oldNets;
    private final Map<String, Configuration> nets;

    /** The configurations of each statement. */
    private final SetMultimap<String, String> found = LinkedHashMultimap.create();

    private final Set<Finding> lostInvariants = new HashSet<>();

    private final Set<String> lostProperties;
    private final Set<String> blindedProperties = new HashSet<>();

    private Weakenings(ParsedModel old, ParsedModel revised) {
        this.old = old;
        this.revised = revised;
        oldNets = Maps.uniqueIndex(old.model().configurations(), Configuration::name);
        nets = Maps.uniqueIndex(revised.model().configurations(), Configuration::name);
        lostProperties = lostProperties(old, revised);
    }

    /**
     * Invariants count in the configurations that the revision enters, and in the bases of new ones. A model without a
     * verdict may enter any. Rules count in all that are not told as lost, since some are about not being entered.
     */
    static Weakenings between(ParsedModel old, Result oldResult, ParsedModel revised, Result result, Edits edits) {
        Weakenings weakenings = new Weakenings(old, revised);
        Map<String, Configuration> nets = weakenings.nets;
        Set<String> oldEntered = mayEnter(old, oldResult);
        Set<String> entered = mayEnter(revised, result);
        Templates templates = new Templates(old.bases(), names(old), revised.bases(), names(revised));
        for (Configuration net : revised.model().configurations()) {
            if (entered.contains(net.name())) {
                weakenings.compareWithBases(net, templates);
                weakenings.compareNewInstances(net, templates, edits.invariants());
            }
        }
        weakenings.comparePlacesOfProperties(entered);
        for (Configuration before : old.model().configurations()) {
            if (oldEntered.contains(before.name()) && !entered.contains(before.name())) {
                weakenings.found.put(
                        oldResult instanceof Result.Complete
                                ? "nothing is checked any more"
                                : "nothing is checked, unlike perhaps before,",
                        before.name());
            } else if (entered.contains(before.name())) {
                Configuration after = requireNonNull(nets.get(before.name()));
                weakenings.report(missing(before, before.invariants(), after), after);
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

    private static Set<String> places(Configuration net) {
        return net.places().stream().map(Place::name).collect(Collectors.toSet());
    }

    /**
     * A new configuration is held to those invariants of its bases whose places it has, and to those that they had before.
     * Where it or a base has places that are new, the ones that it lacks may have been renamed.
     */
    private void compareWithBases(Configuration added, Templates templates) {
        Set<String> places = places(added);
        for (String name : templates.basesOfNew(added.name())) {
            Configuration base = requireNonNull(nets.get(name));
            report(missing(base, invariantsOver(base, places), added), added);
            for (String former : templates.formerNames(name)) {
                Configuration before = requireNonNull(oldNets.get(former));
                List<Invariant> meaningful = places(before).containsAll(Sets.union(places, places(base)))
                        ? invariantsOver(before, places)
                        : before.invariants();
                report(missing(before, missing(before, meaningful, base), added), base);
            }
        }
    }

    private static List<Invariant> invariantsOver(Configuration net, Set<String> places) {
        return net.invariants().stream()
                .filter(invariant -> invariant
                        .formula()
                        .places()
                        .allMatch(
                                place -> places.contains(net.places().get(place).name())))
                .toList();
    }

    /** A new instance is held to the invariants that its module had before. One that is inherited is not new. */
    private void compareNewInstances(Configuration net, Templates templates, ModuleInvariants invariants) {
        if (invariants.lost().isEmpty()) {
            return;
        }
        SetMultimap<String, String> oldModules = LinkedHashMultimap.create();
        Stream.concat(
                        Stream.of(net.name()),
                        templates.basesOfNew(net.name()).stream().flatMap(base -> templates.formerNames(base).stream()))
                .flatMap(name -> Stream.ofNullable(oldNets.get(name)))
                .forEach(before -> modulesByPath(before).forEach(oldModules::put));
        modulesByPath(net).forEach((path, module) -> {
            if (Collections.disjoint(invariants.formerNames().get(module), oldModules.get(path))) {
                for (String invariant : invariants.lost().get(module)) {
                    found.put("invariant " + invariant + " of " + module + " is gone or changed", net.name());
                }
            }
        });
    }

    private static Map<String, String> modulesByPath(Configuration net) {
        Map<String, String> modules = new LinkedHashMap<>();
        Traverser.forTree(Instance::children)
                .breadthFirst(net.instances())
                .forEach(instance -> modules.put(instance.path(), instance.module()));
        return modules;
    }

    /** A property goes blind where a place that it read may live on under a new name. A place that only went is no loss. */
    private void comparePlacesOfProperties(Set<String> entered) {
        List<PropertyPlaces> properties = old.properties().stream()
                .filter(property -> !lostProperties.contains(property.name()))
                .map(property -> new PropertyPlaces(old.model(), property))
                .toList();
        for (int index = 0; index < old.model().configurations().size(); index++) {
            Configuration before = old.model().configurations().get(index);
            if (!entered.contains(before.name())) {
                continue;
            }
            Set<String> places = places(requireNonNull(nets.get(before.name())));
            if (places(before).containsAll(places)) {
                continue;
            }
            for (PropertyPlaces property : properties) {
                for (String place : Sets.difference(property.in(index), places)) {
                    blindedProperties.add(property.name());
                    found.put("property " + property.name() + " no longer reads " + place, before.name());
                }
            }
        }
    }

    /** An invariant stays if another says the same of places with the same names, or of renamed ones. */
    private static List<Invariant> missing(Configuration before, List<Invariant> invariants, Configuration after) {
        Set<Formula> formulas = new HashSet<>();
        Set<String> spelled = new HashSet<>();
        for (Invariant invariant : after.invariants()) {
            formulas.add(invariant.formula());
            spelled.add(spell(invariant.formula(), after));
        }
        Supplier<Boolean> onlyRenamed = Suppliers.memoize(() -> PlaceRenaming.keepsPositions(before, after));
        return invariants.stream()
                .filter(invariant -> !spelled.contains(spell(invariant.formula(), before))
                        && !(formulas.contains(invariant.formula()) && onlyRenamed.get()))
                .toList();
    }

    private void report(List<Invariant> missing, Configuration net) {
        Set<String> names = net.invariants().stream().map(Invariant::name).collect(Collectors.toSet());
        for (Invariant invariant : missing) {
            lostInvariants.add(new Finding(Counterexample.Kind.INVARIANT, invariant.name(), null, net.name()));
            found.put(
                    "invariant " + invariant.name() + (names.contains(invariant.name()) ? " is changed" : " is gone"),
                    net.name());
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
    private static Set<String> lostProperties(ParsedModel old, ParsedModel revised) {
        Set<String> spellings =
                revised.properties().stream().map(Property::spelling).collect(Collectors.toSet());
        return old.properties().stream()
                .filter(property -> !spellings.contains(property.spelling()))
                .map(Property::name)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Returns the failures of the old model's invariants and properties that the revision does not ask about. */
    Set<Finding> unasked() {
        return Stream.concat(
                        lostInvariants.stream(),
                        Sets.union(lostProperties, blindedProperties).stream()
                                .map(name -> new Finding(Counterexample.Kind.PROPERTY, name, null, null)))
                .collect(Collectors.toSet());
    }

    List<String> lines() {
        Set<String> names = revised.properties().stream().map(Property::name).collect(Collectors.toSet());
        List<String> lines = Stream.concat(
                        lostProperties.stream()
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
