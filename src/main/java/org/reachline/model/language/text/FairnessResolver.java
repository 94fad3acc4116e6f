package org.reachline.model.language.text;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Reference;

/** Resolves the {@code fair} and {@code rare} lines of a model. Those with the same full path count as one. */
final class FairnessResolver {
    private final Model model;
    private final LimitedTotal budget = new LimitedTotal(Limit.ELEMENTS);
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
        return new ClaimScope(List.of(), steps(false), steps(true));
    }

    /** Returns the built-in property that each state has a fair path, if the model has any such line. */
    Optional<Property> fairPathExists(FindingRules rules) {
        if (lines.isEmpty() || rules.allows(Allowance.FAIR_PATH_EXISTS)) {
            return Optional.empty();
        }
        StateFormula waived = StateFormula.in(
                model.configurations().size(),
                index -> rules.allows(
                        Allowance.FAIR_PATH_EXISTS,
                        model.configurations().get(index).name()));
        StateFormula goesOn = StateFormula.or(List.of(waived, StateFormula.existsGlobally(StateFormula.truth())));
        Claim claim = IntStream.range(0, model.configurations().size()).allMatch(this::surelyLeavesAPath)
                ? Claim.Holds.ALWAYS
                : new Claim.Holds(StateFormula.allGlobally(goesOn), scope());
        Line blamed = lines.values().stream()
                .filter(Line::rare)
                .findFirst()
                .orElse(lines.values().iterator().next());
        return Optional.of(new Property(Allowance.FAIR_PATH_EXISTS.word(), claim, blamed.location()));
    }

    /**
     * In a finite graph, some path takes every step that it meets again and again. It can also do without the rare transitions
     * if they never have to fire, and no fair one needs them. That spares the search, which would join all tasks.
     */
    private boolean surelyLeavesAPath(int configuration) {
        List<Transition> transitions = model.configurations().get(configuration).transitions();
        Set<Integer> rare = indexes(true, configuration);
        return rare.isEmpty()
                || (rare.stream().allMatch(index -> transitions.get(index).anytime())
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
