package org.reachline.encoding.step;

import java.util.function.Consumer;
import org.reachline.model.Formula;

/** Finds the comparisons that a formula is made of. */
public final class Comparisons {
    private Comparisons() {}

    public static void forEach(Formula formula, Consumer<Formula.Comparison> action) {
        switch (formula) {
            case Formula.Not not -> forEach(not.operand(), action);
            case Formula.And and -> and.operands().forEach(operand -> forEach(operand, action));
            case Formula.Or or -> or.operands().forEach(operand -> forEach(operand, action));
            case Formula.Comparison comparison -> action.accept(comparison);
        }
    }
}
