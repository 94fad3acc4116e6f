package org.reachline.model.language.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.reachline.model.ClaimScope;
import org.reachline.model.ClaimScope.Presence;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Reference;

/**
 * Resolves the checked properties of modules and configurations. Those with the same full name and the same text are one
 * <i>family</i>: a wait can carry over from one to the other, and their claims share their formulas. Use once.
 *
 * <p>The text is that of their {@link PlainSyntax}. So it is the text of every member, and each of its names
 * is resolved where that member stands.
 */
final class LocalProperties {
    /** A claim notes for each configuration whether that has the property. So many notes count as one element. */
    static final int PRESENCES_PER_ELEMENT = 16;

    private final Model model;
    private final List<Signals> wirings;
    private final LimitedTotal budget = new LimitedTotal(Limit.ELEMENTS);

    /** By their full name and the text of their formulas. */
    private final Map<List<String>, Family> families = new LinkedHashMap<>();

    private final MemberText asWritten = new MemberText(List.of(), new Constants(), Map.of());
    private final IdentityHashMap<Declaration.Property, String> formulaTexts = new IdentityHashMap<>();

    /** By the configurations that have a family. */
    private final Map<List<Integer>, ClaimScope> scopes = new HashMap<>();

    /** A property where it stands in one configuration. */
    private record Site(InstanceScope scope, Declaration.Property declared) {
        String name() {
            return scope.prefix + declared.name().text();
        }

        /** Has the instance's path and the values of its arguments. */
        String spelling() {
            Map<String, String> values = new HashMap<>();
            scope.block
                    .parameters
                    .names()
                    .forEach(name ->
                            values.put(name, scope.arguments.get(values.size()).toString()));
            return scope.prefix + " "
                    + scope.block.text(values, scope.constants).property(declared);
        }
    }

    /** Throws {@link org.reachline.model.language.diagnostic.ModelException} if a waiver names no property of its configuration. */
    LocalProperties(Model model, List<Signals> wirings, List<Declaration.Allow> waivers) {
        this.model = model;
        this.wirings = wirings;
        IdentityHashMap<Declaration.Property, Declaration.Property> plain = new IdentityHashMap<>();
        for (int index = 0; index < wirings.size(); index++) {
            Map<String, Site> sites = new LinkedHashMap<>();
            if (index > 0
                    && !wirings.get(index)
                            .root()
                            .constants
                            .equals(wirings.get(index - 1).root().constants)) {
                plain.clear();
            }
            // An inherited property may name an instance that has been replaced.
            wirings.get(index).root().block.properties.values().forEach(member -> plain.remove(member.declared()));
            wirings.get(index)
                    .root()
                    .forEach(scope -> scope.block.properties.values().stream()
                            .map(member -> new Site(
                                    scope, plain.computeIfAbsent(member.declared(), new PlainSyntax(scope)::of)))
                            .forEach(site -> sites.put(site.name(), site)));
            Set<String> waived = waivedIn(model.configurations().get(index).name(), waivers, sites.keySet());
            for (Site site : sites.values()) {
                if (!waived.contains(site.name())) {
                    String formulas = formulaTexts.computeIfAbsent(site.declared(), asWritten::formulas);
                    families.computeIfAbsent(List.of(site.name(), formulas), _ -> new Family(formulas))
                            .sites
                            .put(index, site);
                }
            }
        }
    }

    private static Set<String> waivedIn(String configuration, List<Declaration.Allow> waivers, Set<String> known) {
        Set<String> waived = new HashSet<>();
        for (Declaration.Allow waiver : waivers) {
            if (waiver.configuration() != null && waiver.configuration().text().equals(configuration)) {
                if (!known.contains(waiver.name().text())) {
                    throw FindingRules.unknown(waiver, known);
                }
                waived.add(waiver.name().text());
            }
        }
        return waived;
    }

    /** Returns each property once for each configuration that has it and does not waive it. */
    List<Property> resolve(ClaimScope fairness) {
        List<Property> properties = new ArrayList<>();
        families.values().forEach(family -> family.addTo(properties, fairness));
        return properties;
    }

    private final class Family implements PropertyNames {
        /** By their configurations. */
        private final TreeMap<Integer, Site> sites = new TreeMap<>();

        private final String text;

        Family(String text) {
            this.text = text;
        }

        void addTo(List<Property> properties, ClaimScope fairness) {
            Declaration.Property first = sites.firstEntry().getValue().declared();
            Sides sides = sides(first);
            ClaimScope shared = scopes.computeIfAbsent(List.copyOf(sites.keySet()), _ -> {
                spend(fairness.fair().size() + fairness.rare().size(), first.name());
                return new ClaimScope(forEach((_, _) -> Presence.SHARED, Presence.ABSENT), fairness.fairness());
            });
            sites.forEach((index, site) -> {
                Name name = site.declared().name();
                budget.spend(1 + wirings.size() / PRESENCES_PER_ELEMENT, name.location());
                properties.add(new Property(
                        site.name(),
                        sides.claim(site.declared(), site.scope()::value, shared.judging(index)),
                        name.location(),
                        site.spelling(),
                        model.configurations().get(index).name(),
                        text,
                        sides.excused()));
            });
        }

        @Override
        public StateFormula atom(Expression test) {
            spend(
                    test.operands().count(),
                    sites.firstEntry().getValue().declared().name());
            return new StateFormula.Marking(forEach(
                    (scope, signals) -> new Formulas(scope, signals::output).flatten(test),
                    new Formula.Not(Formula.always())));
        }

        @Override
        public StateFormula in(Name configuration) {
            throw new IllegalStateException("a local property has been checked, and has no 'in'");
        }

        /** An urgent switch ends the configuration's turn, so nothing more is asked where one is open. */
        @Override
        public StateFormula live(Reference path) {
            StateFormula fires = new StateFormula.Fires(forEach((scope, _) -> scope.transitionsAt(path), List.of()));
            sites.values()
                    .forEach(site ->
                            budget.spend(site.scope().transitionsAt(path).size(), path.location()));
            spend(1, path.first());
            List<Switch> switches = model.switches();
            StateFormula again = StateFormula.existsFinally(fires);
            if (switches.stream().noneMatch(this::endsTurn)) {
                return StateFormula.allGlobally(again);
            }
            StateFormula leaving = StateFormula.opening(model, index -> endsTurn(switches.get(index)));
            budget.spend(switches.size(), path.location());
            return StateFormula.allGlobally(StateFormula.or(List.of(leaving, again)));
        }

        private boolean endsTurn(Switch change) {
            return change.urgent() && sites.containsKey(change.source());
        }

        @Override
        public Optional<StateFormula.Fires> steps(Reference path) {
            spend(1, path.first());
            List<Optional<List<Integer>>> found =
                    forEach((scope, signals) -> signals.steps(scope, path), Optional.of(List.of()));
            if (found.stream().allMatch(Optional::isPresent)) {
                return Optional.of(new StateFormula.Fires(
                        found.stream().map(Optional::orElseThrow).toList()));
            }
            if (sites.keySet().stream().anyMatch(index -> found.get(index).isPresent())) {
                throw path.first()
                        .error(
                                "'%s' is a step in one configuration with this property and a state in another; give the property another name in one of them"
                                        .formatted(path.text()));
            }
            return Optional.empty();
        }

        /** Returns an item for each configuration of the model. */
        private <T> List<T> forEach(BiFunction<InstanceScope, Signals, T> present, T absent) {
            return IntStream.range(0, wirings.size())
                    .mapToObj(index -> sites.containsKey(index)
                            ? present.apply(sites.get(index).scope(), wirings.get(index))
                            : absent)
                    .toList();
        }

        private void spend(long elementsOfEach, Name where) {
            budget.spend(elementsOfEach * (sites.size() + wirings.size() / PRESENCES_PER_ELEMENT), where.location());
        }
    }
}
