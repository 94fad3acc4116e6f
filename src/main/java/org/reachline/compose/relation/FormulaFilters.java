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
import org.reachline.markings.PartialFormulas;
import org.reachline.model.Formula;

/**
 * Makes filters that keep the states in which a formula holds. Each level fills in its places and passes on the rest.
 */
public final class FormulaFilters {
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
            if (locals.length == 0 && !mentioned.isEmpty()) {
                return relations.of(value -> Arc.to(value, at(level + 1, formula)));
            }
            Map<Map<Integer, Integer>, Optional<Relation>> byTokens = new HashMap<>();
            return relations.of(value -> {
                Map<Integer, Integer> tokens = new HashMap<>();
                for (int local : locals) {
                    tokens.put(owner.places().get(local), owner.state(value).marking()[local]);
                }
                return byTokens.computeIfAbsent(
                                tokens,
                                _ -> Optional.of(PartialFormulas.fill(formula, tokens, _ -> false))
                                        .filter(rest -> !rest.equals(PartialFormulas.NEVER))
                                        .map(rest -> at(level + 1, rest)))
                        .map(below -> Arc.to(value, below))
                        .orElse(Arc.END);
            });
        });
    }
}
