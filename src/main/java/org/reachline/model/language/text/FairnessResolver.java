package org.reachline.model.language.text;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.ClaimScope.Presence;
import org.reachline.model.Fairness;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Reference;

/** Resolves the {@code fair} and {@code rare} lines of a model. Those with the same full path count as one. */
final class FairnessResolver {
    private static final StateFormula HAS_PATH = StateFormula.existsGlobally(StateFormula.truth());

    private final Model model;
    private final LimitedTotal budget = new LimitedTotal(Limit.ELEMENTS);
    private final Fairness fairness;
    private final Map<String, Line> lines = new LinkedHashMap<>();
    private final List<Assumption> assumptions = new ArrayList<>();

    /** {@code transitions} has a list for each configuration. */
    private record Line(boolean rare, Location location, List<List<Integer>> transitions) {}

    FairnessResolver(Model model, List<Signals> wirings, List<Declaration.Fairness> topLevel, PropertyResolver names) {
        this.model = model;
        for (Declaration.Fairness declared : topLevel) {
            List<List<Integer>> transitions =
                    names.transition(declared.transition()).transitions();
            for (int index = 0; index < transitions.size(); index++) {
                if (!transitions.get(index).isEmpty()) {
                    line(declared, "").transitions().set(index, transitions.get(index));
                }
            }
            assumptions.add(new Assumption(declared.text(""), null));
        }
        for (int index = 0; index < wirings.size(); index++) {
            int configuration = index;
            wirings.get(index)
                    .root()
                    .forEach(scope -> scope.block.fairness.forEach(declared -> {
                        line(declared, scope.prefix)
                                .transitions()
                                .set(configuration, scope.transitionsAt(declared.transition()));
                        assumptions.add(new Assumption(
                                declared.text(scope.prefix),
                                model.configurations().get(configuration).name()));
                    }));
        }
        fairness = Fairness.of(steps(false), steps(true));
    }

    private Line line(Declaration.Fairness declared, String prefix) {
        Reference path = declared.transition();
        return lines.computeIfAbsent(declared.text(prefix), _ -> {
            int configurations = model.configurations().size();
            budget.spend(configurations, path.location());
            return new Line(
                    declared.rare(), path.location(), new ArrayList<>(Collections.nCopies(configurations, List.of())));
        });
    }

    List<Assumption> assumptions() {
        return assumptions;
    }

    /** Returns the scope of a property of the whole graph. */
    ClaimScope scope() {
        return new ClaimScope(List.of(), fairness);
    }

    /**
     * Returns the claims of the built-in property that each state has a fair path, if the model has any such line. The first is about
     * the whole graph. They ask for the kinds of path that some other properties count, so that none of those holds for lack of any.
     */
    List<Property> fairPathExists(FindingRules rules, List<Property> others) {
        if (lines.isEmpty() || rules.allows(Allowance.FAIR_PATH_EXISTS)) {
            return List.of();
        }
        IntPredicate waived = index -> rules.allows(
                Allowance.FAIR_PATH_EXISTS, model.configurations().get(index).name());
        List<Claim> claims = Lists.transform(others, Property::claim);
        List<Property> all = new ArrayList<>();
        all.add(new Property(Allowance.FAIR_PATH_EXISTS.word(), inWholeGraph(waived, claims), blamed(_ -> true)));
        all.addAll(byStepsAlone(waived, claims));
        return all;
    }

    /** For a {@code leads to}, switching for ever in no time is a path only where no step can follow. */
    private Claim inWholeGraph(IntPredicate waived, List<Claim> others) {
        int configurations = model.configurations().size();
        boolean progressing = !model.switches().isEmpty() && others.stream().anyMatch(Claim.LeadsTo.class::isInstance);
        if (IntStream.range(0, configurations).allMatch(this::surelyLeavesAPath)
                && !(progressing && mayNeedRareStepsToProgress())) {
            return Claim.Holds.ALWAYS;
        }
        List<StateFormula> ways = new ArrayList<>(List.of(StateFormula.in(configurations, waived), HAS_PATH));
        if (progressing) {
            Fires anyStep = Fires.where(model, _ -> true);
            ways.add(StateFormula.existsFinally(StateFormula.allGlobally(StateFormula.not(anyStep))));
        }
        return new Claim.Holds(
                StateFormula.allGlobally(StateFormula.or(ways)), new ClaimScope(List.of(), fairness, progressing));
    }

    /** A loop of urgent switches lets no path end at rest, so even an {@code anytime} step may be all that is left. */
    private boolean mayNeedRareStepsToProgress() {
        ListMultimap<Integer, Integer> targets = ArrayListMultimap.create();
        model.switches().stream()
                .filter(Switch::urgent)
                .forEach(change -> targets.put(change.source(), change.target()));
        return lines.values().stream().anyMatch(Line::rare)
                && DependencyOrder.findCycle(List.copyOf(targets.keySet()), targets::get)
                        .isPresent();
    }

    /** A local property sees no switch, but a wait is sure to leave by an urgent one. */
    private List<Property> byStepsAlone(IntPredicate waived, List<Claim> others) {
        Set<Integer> doubtful = new TreeSet<>();
        Set<Integer> withUntil = new HashSet<>();
        for (Claim claim : others) {
            if (claim.scope().isLocal() && claim.scope().hasFairness()) {
                int judged = claim.scope().presence().indexOf(Presence.JUDGED);
                doubtful.add(judged);
                if (!(claim instanceof Claim.LeadsTo leads)
                        || Stream.of(leads.trigger(), leads.response())
                                .anyMatch(side -> claim.scope().bearingOn(side).hasFairness())) {
                    withUntil.add(judged);
                }
            }
        }
        // No path ends at rest while an urgent switch is open, so a rare step may be all that is left there.
        Set<Integer> hurried = model.switches().stream()
                .filter(Switch::urgent)
                .map(Switch::source)
                .filter(withUntil::contains)
                .collect(Collectors.toSet());
        doubtful.removeIf(index -> waived.test(index)
                || (hurried.contains(index) ? indexes(true, index).isEmpty() : surelyLeavesAPath(index)));
        Predicate<Switch> endsWaits =
                change -> change.urgent() && doubtful.contains(change.source()) && !withUntil.contains(change.source());
        List<Presence> presence =
                new ArrayList<>(Collections.nCopies(model.configurations().size(), Presence.ABSENT));
        doubtful.forEach(index -> presence.set(index, Presence.SHARED));
        ClaimScope shared = new ClaimScope(presence, fairness);
        StateFormula leaving = StateFormula.existsFinally(StateFormula.opening(
                model, index -> endsWaits.test(model.switches().get(index))));
        StateFormula formula = StateFormula.allGlobally(
                model.switches().stream().anyMatch(endsWaits) ? StateFormula.or(List.of(leaving, HAS_PATH)) : HAS_PATH);
        return doubtful.stream()
                .map(index -> new Property(
                        Allowance.FAIR_PATH_EXISTS.word(),
                        new Claim.Holds(formula, shared.judging(index)),
                        blamed(line -> !line.transitions().get(index).isEmpty()),
                        "",
                        model.configurations().get(index).name()))
                .toList();
    }

    /** Returns where the first {@code rare} among some lines stands, or else the first of them. */
    private Location blamed(Predicate<Line> among) {
        return lines.values().stream()
                .filter(among)
                .min(Comparator.comparing(line -> !line.rare()))
                .orElseThrow()
                .location();
    }

    /**
     * In a finite graph, some path takes every step that it meets again and again. It can also do without the rare transitions
     * if they never have to fire, and no fair one needs them. That spares the search, which would join all tasks.
     */
    private boolean surelyLeavesAPath(int configuration) {
        List<Transition> transitions = model.configurations().get(configuration).transitions();
        Set<Integer> rare = indexes(true, configuration);
        return rare.isEmpty()
                || (rare.stream()
                                .allMatch(index -> transitions
                                        .get(index)
                                        .canBeAvoidedBy(IntStream.range(0, transitions.size())
                                                .filter(other -> !rare.contains(other))
                                                .mapToObj(transitions::get)))
                        && indexes(false, configuration).stream()
                                .allMatch(index -> transitions.get(index).spontaneous() && !rare.contains(index)));
    }

    private Set<Integer> indexes(boolean rare, int configuration) {
        return lines.values().stream()
                .filter(line -> line.rare() == rare)
                .flatMap(line -> line.transitions().get(configuration).stream())
                .collect(Collectors.toSet());
    }

    private List<Fires> steps(boolean rare) {
        return lines.values().stream()
                .filter(line -> line.rare() == rare)
                .map(line -> new Fires(List.copyOf(line.transitions())))
                .toList();
    }
}
