package org.reachline.proof;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.model.Formula;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.StationLine;

/**
 * Cuts a condition over many stations into clauses that few stations can show. It uses only the distributive law, so the clauses together hold in
 * just the markings in which the condition does.
 *
 * <p>A clause may still read many stations, as "if all are idle, this one is as declared" does. A slice takes the parts of the stations that it
 * lacks to be false, which only makes the clause harder to keep. So its proof may begin anywhere, and does so at its conclusion.
 */
final class Clauses {
    /** A condition that reads no more stations is left whole. */
    static final int FEW_STATIONS = 2;

    /** Limits the product of several conjunctions. A single one is cut however long it is. */
    private static final int MOST_CLAUSES = 512;

    private Clauses() {}

    static List<SafetyDuty.Always> of(StationLine line, int mode, Formula formula) {
        BitSet context = line.condition(mode, formula).readStations();
        return clausesOf(line, mode, formula, context).toList();
    }

    private static Stream<SafetyDuty.Always> clausesOf(StationLine line, int mode, Formula formula, BitSet context) {
        LineCondition whole = line.condition(mode, formula);
        if (!isWide(whole)) {
            return Stream.of(clause(whole, whole, context));
        }
        return switch (formula) {
            case Formula.And(List<Formula> operands) ->
                operands.stream().flatMap(operand -> clausesOf(line, mode, operand, context));
            case Formula.Or(List<Formula> operands) ->
                product(List.of(
                                line.condition(mode, new Formula.Or(operands.subList(0, operands.size() - 1))),
                                line.condition(mode, operands.getLast())))
                        .stream()
                        .map(sides -> clause(anyOf(sides), sides.getLast(), context));
            default ->
                cut(whole).stream()
                        .flatMap(part -> SumShares.of(part, line)
                                .map(shares -> shares.stream()
                                        .map(share ->
                                                new SafetyDuty.Always(share, share.readStations(), context, true)))
                                .orElseGet(() -> Stream.of(clause(part, part, context))));
        };
    }

    private static SafetyDuty.Always clause(LineCondition condition, LineCondition conclusion, BitSet context) {
        BitSet home = conclusion.readStations();
        return new SafetyDuty.Always(
                condition, isWide(condition) && !home.isEmpty() ? home : condition.readStations(), context, false);
    }

    private static boolean isWide(LineCondition condition) {
        return condition.readStations().cardinality() > FEW_STATIONS;
    }

    private static List<LineCondition> cut(LineCondition condition) {
        if (!(condition instanceof LineCondition.Junction(boolean needsAll, List<LineCondition> operands))
                || operands.isEmpty()) {
            return List.of(condition);
        }
        return needsAll
                ? operands.stream().flatMap(operand -> cut(operand).stream()).toList()
                : product(operands).stream().map(Clauses::anyOf).toList();
    }

    /** Returns each way to take one clause of each operand. The last is cut first, and another only if it is wide. */
    private static List<List<LineCondition>> product(List<LineCondition> operands) {
        List<List<LineCondition>> choices = new ArrayList<>();
        long count = 1;
        for (LineCondition operand : operands.reversed()) {
            List<LineCondition> own = choices.isEmpty() || isWide(operand) ? cut(operand) : List.of(operand);
            choices.add(count == 1 || count * own.size() <= MOST_CLAUSES ? own : List.of(operand));
            count *= choices.getLast().size();
        }
        return Lists.cartesianProduct(choices.reversed());
    }

    private static LineCondition anyOf(List<LineCondition> operands) {
        return new LineCondition.Junction(
                false,
                operands.stream()
                        .flatMap(operand ->
                                operand instanceof LineCondition.Junction(boolean needsAll, List<LineCondition> inner)
                                                && !needsAll
                                        ? inner.stream()
                                        : Stream.of(operand))
                        .toList());
    }
}
