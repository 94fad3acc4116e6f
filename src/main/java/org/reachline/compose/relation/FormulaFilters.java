package org.reachline.compose.relation;

import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.Arc;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.compose.layout.Level;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.Formula;
import org.reachline.states.markings.AlikeValues;
import org.reachline.states.markings.PartialFormulas;

/**
 * Makes filters that keep the states in which a formula holds. Each level fills in its places and passes on the rest.
 */
public final class FormulaFilters {
    private static final int BYTES_PER_FILTER = 128;

    private final List<? extends Level> levels;
    private final Relations relations;
    private final Map<Rest, Relation> filters = new HashMap<>();
    private final Map<Reading, AlikeValues> alikeValues = new HashMap<>();

    private record Rest(int level, Formula formula) {}

    private record Reading(int level, List<Integer> locals) {}

    public FormulaFilters(LevelLayout layout, Relations relations) {
        this.levels = layout.levels();
        this.relations = relations;
    }

    public Relation of(Formula formula) {
        return at(0, formula, 0);
    }

    /** {@code newBytes} is the size of what the formula does not share with one that is kept already. */
    private Relation at(int level, Formula formula, long newBytes) {
        if (formula.equals(Formula.always())) {
            return Relation.IDENTITY;
        }
        return filters.computeIfAbsent(new Rest(level, formula), _ -> {
            Level owner = levels.get(level);
            Set<Integer> mentioned = formula.places().collect(Collectors.toSet());
            int[] locals = IntStream.range(0, owner.places().size())
                    .filter(local -> mentioned.contains(owner.places().get(local)))
                    .toArray();
            relations.charge(BYTES_PER_FILTER + newBytes + (long) Integer.BYTES * locals.length);
            if (locals.length == 0 && !mentioned.isEmpty()) {
                int work = Math.toIntExact(formula.places().count());
                return relations.of(value -> {
                    relations.spend(work);
                    return Arc.to(value, at(level + 1, formula, 0));
                });
            }
            AlikeValues alike = alikeValues.computeIfAbsent(
                    new Reading(level, Ints.asList(locals)), _ -> new AlikeValues(relations::charge));
            return relations.filter(
                    value -> {
                        int[] marking = owner.state(value).marking();
                        return alike.firstLike(
                                value,
                                IntStream.of(locals)
                                        .mapToLong(local -> marking[local])
                                        .toArray());
                    },
                    value -> {
                        int[] marking = owner.state(value).marking();
                        Map<Integer, Integer> tokens = new HashMap<>();
                        for (int local : locals) {
                            tokens.put(owner.places().get(local), marking[local]);
                        }
                        PartialFormulas.Filled rest = PartialFormulas.fill(formula, tokens, _ -> false);
                        relations.spend(rest.work());
                        return rest.formula().equals(PartialFormulas.NEVER)
                                ? Arc.END
                                : Arc.to(value, at(level + 1, rest.formula(), rest.newBytes()));
                    });
        });
    }
}
