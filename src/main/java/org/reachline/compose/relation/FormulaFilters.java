package org.reachline.compose.relation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.Arc;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.compose.layout.Level;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.Formula;

/**
 * Makes filters that keep the states in which a formula holds. Each level fills in its places and passes on the rest.
 */
public final class FormulaFilters {
    private static final Formula FALSE = new Formula.Or(List.of());

    private final List<? extends Level> levels;
    private final Relations relations;
    private final Map<Rest, Relation> filters = new HashMap<>();

    private record Rest(int level, Formula formula) {}

    public FormulaFilters(LevelLayout layout, Relations relations) {
        this.levels = layout.levels();
        this.relations = relations;
    }

    public Relation of(Formula formula) {
        return at(0, formula);
    }

    private Relation at(int level, Formula formula) {
        if (formula.equals(Formula.always())) {
            return Relation.IDENTITY;
        }
        return filters.computeIfAbsent(new Rest(level, formula), _ -> {
            Level owner = levels.get(level);
            Set<Integer> mentioned = formula.places().collect(Collectors.toSet());
            int[] locals = IntStream.range(0, owner.places().size())
                    .filter(local -> mentioned.contains(owner.places().get(local)))
                    .toArray();
            Map<Map<Integer, Integer>, Optional<Relation>> byTokens = new HashMap<>();
            return relations.of(value -> {
                Map<Integer, Integer> tokens = new HashMap<>();
                for (int local : locals) {
                    tokens.put(owner.places().get(local), owner.state(value).marking()[local]);
                }
                return byTokens.computeIfAbsent(
                                tokens,
                                _ -> Optional.of(fill(formula, tokens))
                                        .filter(rest -> !rest.equals(FALSE))
                                        .map(rest -> at(level + 1, rest)))
                        .map(below -> Arc.to(value, below))
                        .orElse(Arc.END);
            });
        });
    }

    /** Replaces places by their tokens. A formula that mentions no other place becomes always true or always false. */
    private static Formula fill(Formula formula, Map<Integer, Integer> tokens) {
        return switch (formula) {
            case Formula.Not not -> {
                Formula operand = fill(not.operand(), tokens);
                yield operand.equals(FALSE)
                        ? Formula.always()
                        : operand.equals(Formula.always()) ? FALSE : new Formula.Not(operand);
            }
            case Formula.And and -> {
                List<Formula> open = fillAll(and.operands(), tokens, Formula.always());
                yield open.contains(FALSE) ? FALSE : new Formula.And(open);
            }
            case Formula.Or or -> {
                List<Formula> open = fillAll(or.operands(), tokens, FALSE);
                yield open.contains(Formula.always()) ? Formula.always() : new Formula.Or(open);
            }
            case Formula.Comparison comparison -> fill(comparison, tokens);
        };
    }

    private static List<Formula> fillAll(List<Formula> operands, Map<Integer, Integer> tokens, Formula neutral) {
        return operands.stream()
                .map(operand -> fill(operand, tokens))
                .filter(operand -> !operand.equals(neutral))
                .toList();
    }

    private static Formula fill(Formula.Comparison comparison, Map<Integer, Integer> tokens) {
        Formula.Sum left = fill(comparison.left(), tokens);
        Formula.Sum right = fill(comparison.right(), tokens);
        if (left.places().isEmpty() && right.places().isEmpty()) {
            return comparison.relation().holds(left.constant(), right.constant()) ? Formula.always() : FALSE;
        }
        return new Formula.Comparison(
                new Formula.Sum(left.places(), left.constant() - right.constant()),
                comparison.relation(),
                new Formula.Sum(right.places(), 0));
    }

    private static Formula.Sum fill(Formula.Sum sum, Map<Integer, Integer> tokens) {
        return new Formula.Sum(
                sum.places().stream()
                        .filter(place -> !tokens.containsKey(place))
                        .toList(),
                sum.constant()
                        + sum.places().stream()
                                .mapToLong(place -> tokens.getOrDefault(place, 0))
                                .sum());
    }
}
