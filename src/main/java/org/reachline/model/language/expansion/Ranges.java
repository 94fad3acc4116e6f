package org.reachline.model.language.expansion;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import java.util.List;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Index;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Reference;
import org.reachline.model.language.syntax.Scope;
import org.reachline.model.language.text.IdleLine;

/**
 * Works out ranges of numbers. One whose end is below its start is empty, which is how a size leaves lines out. If it is written as if
 * it counted down, its lines would be lost unnoticed, so it is refused, or warned of where it could be meant.
 */
record Ranges(IdleLines idleLines) {
    List<Index> valuesOf(Operand from, Operand to, Scope scope, Location dots) {
        int first = end(from, scope);
        int last = end(to, scope);
        Limit.EXPANSION.check(last + 1L - first, dots);
        boolean fallsFar = first > last + 1L;
        boolean startsAtConstant = from.terms()
                .anyMatch(term -> term instanceof Reference name
                        && scope.variable(name.text()).isEmpty());
        if (fallsFar && isLiteral(to) && (isLiteral(from) || (last <= 1 && (startsAtConstant || !adds(from))))) {
            throw new ModelException(
                    dots, "a range cannot count down from %1$s to %2$s; write it rising".formatted(first, last));
        }
        String range = first + ".." + last;
        idleLines.note(
                dots,
                first <= last || (canBeEmptiedBySize(from, to) && !(fallsFar && startsAtConstant)),
                () -> new IdleLine(
                        "range " + range, dots, "the range %s is empty, since no range counts down".formatted(range)));
        return last < first
                ? List.of()
                : Lists.transform(ContiguousSet.closed(first, last).asList(), Index::of);
    }

    private static int end(Operand number, Scope scope) {
        int value = scope.number(number);
        if (scope.dimension(number) == Numeral.Dimension.TIME) {
            throw new ModelException(number.location(), "this is a time, but a range runs over plain numbers");
        }
        return value;
    }

    /** Those are the ranges such as {@code 2..N}, {@code k + 2..4} and {@code k..N - 1}. */
    private static boolean canBeEmptiedBySize(Operand from, Operand to) {
        return (isLiteral(from) && !isLiteral(to)) || adds(from) || to instanceof Arithmetic;
    }

    private static boolean isLiteral(Operand number) {
        return number instanceof Numeral;
    }

    private static boolean adds(Operand number) {
        return number instanceof Arithmetic(Operand first, List<Arithmetic.Operation> rest)
                && (adds(first) || rest.stream().anyMatch(next -> next.operator() == Arithmetic.Operator.PLUS));
    }
}
