package org.reachline.proof.bottom;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition.Test;

/** Gives each condition a solver's literal, given one for each test. Not thread-safe. */
final class ConditionLiterals {
    private final Solver solver;
    private final ToIntFunction<Test> ofTest;
    private final Map<TokenCondition, Integer> known = new HashMap<>();

    ConditionLiterals(Solver solver, ToIntFunction<Test> ofTest) {
        this.solver = solver;
        this.ofTest = ofTest;
    }

    /** Adds the variables of one marking to a solver. */
    static ConditionLiterals ofMarking(Solver solver, Literals literals) {
        int[] levels = solver.newVariables(literals.size() / 2);
        for (int level = 1; level < levels.length; level++) {
            if (literals.test(2 * level).place() == literals.test(2 * level - 2).place()) {
                solver.add(-levels[level], levels[level - 1]);
            }
        }
        return new ConditionLiterals(solver, test -> (test.atLeast() ? 1 : -1) * levels[literals.of(test) / 2]);
    }

    int of(TokenCondition condition) {
        return switch (condition) {
            case Test test -> ofTest.applyAsInt(test);
            case TokenCondition.Junction(boolean needsAll, List<TokenCondition> operands) -> {
                Integer literal = known.get(condition);
                if (literal == null) {
                    literal = solver.join(
                            needsAll, operands.stream().mapToInt(this::of).toArray());
                    known.put(condition, literal);
                }
                yield literal;
            }
        };
    }
}
