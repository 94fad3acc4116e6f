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
    private static final int MOST_CHEAP_PLACES = 256;
    private static final int MOST_CHEAP_RESTS = 512;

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

    /** Whether a formula's filter is sure to have few relations on each level, and each of them a small formula. */
    public static boolean isCheap(Formula formula) {
        return formula.places().limit(MOST_CHEAP_PLACES + 1).count() <= MOST_CHEAP_PLACES
                && mostRests(formula) <= MOST_CHEAP_RESTS;
    }

    /** Returns a bound on the different formulas that are left open once some places are filled in. */
    private static double mostRests(Formula formula) {
        return switch (formula) {
            case Formula.Comparison comparison -> comparison.places().count() <= 1 ? 1 : Double.POSITIVE_INFINITY;
            case Formula.Not not -> mostRests(not.operand());
            case Formula.And and -> mostRests(and.operands());
            case Formula.Or or -> mostRests(or.operands());
        };
    }

    /** An operand with several places may also be settled before all of them are filled in. */
    private static double mostRests(List<Formula> operands) {
        return operands.stream()
                .mapToDouble(operand -> mostRests(operand) + (operand.places().count() > 1 ? 1 : 0))
                .reduce(1, (left, right) -> left * right);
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
